find_package(CLI11 REQUIRED)
add_executable(vento-sim main.cpp commands.cpp signature_cache.cpp)
target_link_libraries(vento-sim PRIVATE vento_campaign vento_viewer CLI11::CLI11)
target_link_options(vento-sim PRIVATE LINKER:--wrap=crypto_sign_verify_detached)
