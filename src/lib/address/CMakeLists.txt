vento_add_module(address vento_base)
