find_package(Threads REQUIRED)
# jemalloc is faster than glibc when threads free each other's memory. A sanitizer must override it.
if(VENTO_SANITIZE)
  set(allocator jemalloc)
else()
  set(allocator :libjemalloc_pic.a)
endif()
vento_add_module(sim vento_node vento_link vento_check vento_generate Threads::Threads ${allocator})

add_executable(topology_bench EXCLUDE_FROM_ALL bench/topology.cpp)
target_link_libraries(topology_bench PRIVATE vento_sim)
