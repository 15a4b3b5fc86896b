if(NOT EXISTS ${PROJECT_SOURCE_DIR}/src/node/CMakeLists.txt)
  return()
endif()
vento_add_module(sim vento_node vento_link vento_check vento_generate)
