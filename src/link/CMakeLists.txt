vento_add_module(link vento_address)

add_executable(link_bench EXCLUDE_FROM_ALL bench/main.cpp)
target_link_libraries(link_bench PRIVATE vento_link)
