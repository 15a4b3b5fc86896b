vento_add_module(group vento_routing)
