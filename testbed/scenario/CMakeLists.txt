vento_add_module(scenario vento_base)
