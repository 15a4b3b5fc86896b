vento_add_module(tunnel vento_kernel)
