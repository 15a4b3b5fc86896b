if(NOT EXISTS ${PROJECT_SOURCE_DIR}/src/node/CMakeLists.txt)
  return()
endif()
vento_add_module(campaign vento_sim)
