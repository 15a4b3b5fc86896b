vento_add_module(campaign vento_sim)
