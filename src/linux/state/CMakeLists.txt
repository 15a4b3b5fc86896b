vento_add_module(state vento_config)
