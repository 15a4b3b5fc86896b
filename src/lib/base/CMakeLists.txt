find_package(fmt REQUIRED)
vento_add_module(base fmt::fmt-header-only :libsodium.a)
