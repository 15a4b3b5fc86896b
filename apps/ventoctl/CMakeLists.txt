vento_add_module(ventoctl vento_config vento_control vento_dns vento_viewer)

add_executable(ventoctl main.cpp)
target_compile_definitions(ventoctl PRIVATE VENTO_VERSION="${PROJECT_VERSION}")
target_link_libraries(ventoctl PRIVATE vento_ventoctl)
