vento_add_module(sessions vento_node)
