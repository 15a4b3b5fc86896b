vento_add_module(device vento_os)
