vento_add_module(trust vento_address)
