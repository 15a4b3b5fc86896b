vento_add_module(control vento_os)
