vento_add_module(reports vento_drivers vento_links)
target_compile_definitions(vento_reports PUBLIC VENTO_VERSION="${PROJECT_VERSION}")
