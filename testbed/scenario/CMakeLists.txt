find_package(nlohmann_json REQUIRED)
vento_add_module(scenario vento_base nlohmann_json::nlohmann_json)
