vento_add_module(dns vento_names vento_os resolv)
