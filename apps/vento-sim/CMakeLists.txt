find_package(CLI11 REQUIRED)
add_executable(vento-sim main.cpp commands.cpp)
target_link_libraries(vento-sim PRIVATE vento_campaign vento_viewer CLI11::CLI11)
