vento_add_module(daemon vento_dns vento_reports)

add_executable(ventod main.cpp)
target_link_libraries(ventod PRIVATE vento_daemon)

# Saves about 0.7 MiB of resident memory. It is off because Debian ships no libmnl.a; turn it on where one exists.
# See journal/daemon-footprint.md.
option(VENTO_STATIC_DAEMON "Link ventod as a static position-independent executable" OFF)
if(VENTO_STATIC_DAEMON)
  target_link_options(ventod PRIVATE -static-pie)
elseif(NOT VENTO_SANITIZE AND NOT CMAKE_CROSSCOMPILING)
  target_link_options(ventod PRIVATE -static-libstdc++ -static-libgcc LINKER:-z,pack-relative-relocs)
  # Link-time optimization generates the code, so the link needs the section flags too.
  target_link_options(ventod PRIVATE -ffunction-sections -fdata-sections
    LINKER:-T,${CMAKE_CURRENT_SOURCE_DIR}/cold_text.ld)
  set_property(TARGET ventod PROPERTY LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/cold_text.ld)
endif()

# Resident memory is mostly mapped code. These modules wait for the kernel, or do little outside moves and committees.
if(NOT VENTO_SANITIZE AND NOT CMAKE_CROSSCOMPILING)
  cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR} CALL set_property
    TARGET vento_config vento_control vento_daemon vento_device vento_gateway vento_sessions vento_kernel vento_links vento_log vento_os vento_state
      vento_dns vento_names vento_topology vento_drivers vento_reports
      vento_directory vento_tunnel vento_consensus vento_coordinator vento_placement vento_migration vento_node
    APPEND PROPERTY COMPILE_OPTIONS $<$<CONFIG:Release>:-Os>)
endif()

# The router builds use -Os. These modules are large and run rarely. See journal/router-toolchain.md.
cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR} CALL set_property
  TARGET vento_config vento_control vento_gateway vento_sessions vento_state vento_topology vento_tunnel vento_ventoctl
    vento_dns vento_names vento_consensus vento_placement vento_migration vento_reports
  APPEND PROPERTY COMPILE_OPTIONS $<$<CONFIG:MinSizeRel>:-Oz>)
if(CMAKE_BUILD_TYPE STREQUAL MinSizeRel)
  set_source_files_properties(main.cpp PROPERTIES COMPILE_OPTIONS -Oz)
endif()
