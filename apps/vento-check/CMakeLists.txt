find_package(CLI11 REQUIRED)
add_executable(vento-check main.cpp)
target_link_libraries(vento-check PRIVATE vento_check vento_viewer CLI11::CLI11)
