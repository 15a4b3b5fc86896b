vento_add_module(drivers vento_gateway vento_log vento_state)
if(CMAKE_BUILD_TYPE STREQUAL MinSizeRel)
  set_source_files_properties(gateway_driver.cpp name_conflict_file.cpp name_conflict_table.cpp PROPERTIES COMPILE_OPTIONS -Oz)
endif()
