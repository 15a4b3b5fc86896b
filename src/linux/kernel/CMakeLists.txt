vento_add_module(kernel vento_os)
