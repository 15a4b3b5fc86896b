# bin/ and libexec/ of the build directory form a relocatable installation of the lab.
file(GLOB python_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/testbed/lab/vento_lab/*.py)
set(package_directory ${CMAKE_BINARY_DIR}/libexec/vento/vento_lab)
add_custom_target(vento-lab-launcher ALL
  COMMAND ${CMAKE_COMMAND} -E make_directory ${package_directory}
  COMMAND ${CMAKE_COMMAND} -E copy_if_different ${python_files} ${package_directory}
  COMMAND ${CMAKE_COMMAND} -E copy_if_different ${CMAKE_CURRENT_SOURCE_DIR}/vento-lab
          ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/vento-lab
  COMMENT "Copying vento-lab")
add_dependencies(vento-lab-launcher vento-lab-cpu-limit vento-lab-recorder vento-lab-relay vento-lab-traffic)

install(PROGRAMS vento-lab DESTINATION bin)
install(FILES ${python_files} DESTINATION libexec/vento/vento_lab)
