vento_add_module(link vento_trust :libz.a)
target_compile_definitions(vento_link PRIVATE ZLIB_CONST)

add_executable(link_bench EXCLUDE_FROM_ALL bench/main.cpp)
target_link_libraries(link_bench PRIVATE vento_link)
