vento_add_module(daemon vento_config vento_control vento_gateway vento_kernel vento_node vento_state vento_tunnel)
target_compile_definitions(vento_daemon PUBLIC VENTO_VERSION="${PROJECT_VERSION}")

add_executable(ventod main.cpp)
target_link_libraries(ventod PRIVATE vento_daemon)

# Saves about 0.7 MiB of resident memory. It is off because Debian ships no libmnl.a; turn it on where one exists.
# See journal/daemon-footprint.md.
option(VENTO_STATIC_DAEMON "Link ventod as a static position-independent executable" OFF)
if(VENTO_STATIC_DAEMON)
  target_link_options(ventod PRIVATE -static-pie)
elseif(NOT VENTO_SANITIZE AND NOT CMAKE_CROSSCOMPILING)
  target_link_options(ventod PRIVATE -static-libstdc++ -static-libgcc LINKER:-z,pack-relative-relocs)
endif()

# Resident memory is mostly mapped code. These modules wait for the kernel and gain nothing from -O3.
if(NOT VENTO_SANITIZE AND NOT CMAKE_CROSSCOMPILING)
  cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR} CALL set_property
    TARGET vento_config vento_control vento_daemon vento_gateway vento_kernel vento_linux vento_state
      vento_directory vento_tunnel
    APPEND PROPERTY COMPILE_OPTIONS $<$<CONFIG:Release>:-Os>)
endif()
