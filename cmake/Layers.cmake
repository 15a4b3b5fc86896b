# The layers that the modules of each layer may link. Modules in apps/ may link any.
set(layer_dependencies_lib lib)
set(layer_dependencies_core lib core)
set(layer_dependencies_linux lib core linux)
set(layer_dependencies_testbed lib core testbed)

# Records the layer of `target`, which the current directory determines.
function(vento_register_layer target)
  file(RELATIVE_PATH directory ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  string(REGEX MATCH "^(src/)?([^/]+)" match ${directory})
  set_property(GLOBAL PROPERTY layer_of_${target} ${CMAKE_MATCH_2})
  set_property(GLOBAL APPEND PROPERTY vento_modules ${target})
endfunction()

# Fails the configuration if a module links a module of a layer that it may not depend on.
function(vento_check_layers)
  get_property(modules GLOBAL PROPERTY vento_modules)
  foreach(module ${modules})
    get_property(layer GLOBAL PROPERTY layer_of_${module})
    get_target_property(libraries ${module} LINK_LIBRARIES)
    foreach(library ${libraries})
      get_property(library_layer GLOBAL PROPERTY layer_of_${library})
      if(library_layer AND NOT layer STREQUAL apps AND NOT library_layer IN_LIST layer_dependencies_${layer})
        message(FATAL_ERROR "${module} in layer ${layer} must not link ${library} in layer ${library_layer}")
      endif()
    endforeach()
  endforeach()
endfunction()
