vento_add_module(link vento_address)
