find_package(Threads REQUIRED)
# jemalloc is faster than glibc when threads free each other's memory. A sanitizer must override it.
if(VENTO_SANITIZE)
  set(allocator jemalloc)
else()
  set(allocator :libjemalloc_pic.a)
endif()
vento_add_module(sim vento_sessions_counted vento_check vento_generate Threads::Threads ${allocator})

target_compile_definitions(vento_sim PUBLIC VENTO_COUNTS_INSTRUCTIONS=${VENTO_COUNTS_INSTRUCTIONS})

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS library_calls.cpp)
file(READ library_calls.cpp library_calls)
string(REGEX MATCHALL "__wrap_[A-Za-z0-9_]+" wrappers "${library_calls}")
foreach(wrapper ${wrappers})
  string(REPLACE __wrap_ "" function ${wrapper})
  target_link_options(vento_sim INTERFACE LINKER:--wrap=${function},--undefined=${wrapper})
endforeach()

add_executable(topology_bench EXCLUDE_FROM_ALL bench/topology.cpp)
target_link_libraries(topology_bench PRIVATE vento_sim)
add_executable(revocation_bench EXCLUDE_FROM_ALL bench/revocation.cpp)
target_link_libraries(revocation_bench PRIVATE vento_sim)
