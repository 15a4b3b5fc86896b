vento_add_module(os vento_link mnl)
