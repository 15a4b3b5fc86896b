# Builds the current directory as the library vento_NAME, linked to the remaining arguments, its
# *_test.cpp files as the test program tests/NAME_test, and each *_fuzz.cpp file as a program in fuzzers/.
function(vento_add_module name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "(_test|_fuzz|/main)\\.cpp$")
  add_library(vento_${name} STATIC ${sources})
  # A module sees the headers of its own layer and of the layers that it links.
  get_filename_component(layer_directory ${CMAKE_CURRENT_SOURCE_DIR} DIRECTORY)
  target_include_directories(vento_${name} PUBLIC ${layer_directory})
  vento_register_layer(vento_${name})
  target_link_libraries(vento_${name} PUBLIC ${ARGN})

  file(GLOB tests CONFIGURE_DEPENDS *_test.cpp)
  if(BUILD_TESTING AND tests)
    add_executable(${name}_test ${tests})
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
    # Test files reuse the names of their fixtures.
    set_target_properties(${name}_test PROPERTIES UNITY_BUILD OFF)
    target_link_libraries(${name}_test PRIVATE vento_${name} GTest::gmock_main)
    target_compile_definitions(${name}_test PRIVATE VENTO_SCHEMA_DIRECTORY="${PROJECT_SOURCE_DIR}/docs")
    add_test(NAME ${name}_test COMMAND ${name}_test)
  endif()

  if(VENTO_FUZZ)
    file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzz.cpp)
    foreach(fuzzer_source ${fuzzer_sources})
      get_filename_component(fuzzer ${fuzzer_source} NAME_WE)
      set(fuzzer ${name}_${fuzzer})
      add_executable(${fuzzer} ${fuzzer_source})
      set_target_properties(${fuzzer} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/fuzzers)
      target_link_libraries(${fuzzer} PRIVATE vento_${name})
      target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
      add_dependencies(fuzz-programs ${fuzzer})
    endforeach()
  endif()
endfunction()

add_custom_target(fuzz-programs)
