vento_add_module(linux vento_address mnl)
