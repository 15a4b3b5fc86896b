# The counter rewrites GCC's x86-64 code. A sanitizer's checks would distort the counts.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 AND NOT VENTO_SANITIZE)
  set(VENTO_COUNTS_INSTRUCTIONS true)
else()
  set(VENTO_COUNTS_INSTRUCTIONS false)
endif()

# Adds the library vento_NAME_counted: the same module for the simulator, in which each basic block counts its
# instructions. Without link-time optimization, the counts do not depend on the program around it.
function(vento_add_counted_module name sources libraries)
  set(target vento_${name}_counted)
  if(NOT VENTO_COUNTS_INSTRUCTIONS)
    add_library(${target} ALIAS vento_${name})
    return()
  endif()
  # The hash makes a change of the script recompile the module.
  set(counter_directory ${PROJECT_SOURCE_DIR}/cmake/instruction-counter)
  file(MD5 ${counter_directory}/as counter_hash)
  add_library(${target} STATIC EXCLUDE_FROM_ALL ${sources})
  set_target_properties(${target} PROPERTIES INTERPROCEDURAL_OPTIMIZATION_RELEASE OFF EXPORT_COMPILE_COMMANDS OFF)
  target_compile_options(${target} PRIVATE -pipe -B${counter_directory} -Wa,--defsym,counter_${counter_hash}=0)
  target_compile_definitions(${target} PRIVATE $<TARGET_PROPERTY:vento_${name},COMPILE_DEFINITIONS>)
  target_include_directories(${target} PUBLIC $<TARGET_PROPERTY:vento_${name},INCLUDE_DIRECTORIES>)
  list(TRANSFORM libraries REPLACE "^vento_.*" "\\0_counted")
  target_link_libraries(${target} PUBLIC ${libraries})
endfunction()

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
  if(layer_directory MATCHES "/src/(lib|core)$")
    vento_add_counted_module(${name} "${sources}" "${ARGN}")
  endif()

  file(GLOB tests CONFIGURE_DEPENDS *_test.cpp)
  if(BUILD_TESTING AND tests)
    add_executable(${name}_test ${tests})
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
    # Test files reuse the names of their fixtures.
    set_target_properties(${name}_test PROPERTIES UNITY_BUILD OFF)
    target_link_libraries(${name}_test PRIVATE vento_${name} GTest::gmock_main)
    target_compile_definitions(${name}_test PRIVATE VENTO_SCHEMA_DIRECTORY="${PROJECT_SOURCE_DIR}/docs")
    # These tests share no files or sockets, so CTest can run them in parallel.
    if(layer_directory MATCHES "/src/core$" OR name STREQUAL sim)
      gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES)
    else()
      add_test(NAME ${name}_test COMMAND ${name}_test)
    endif()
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
