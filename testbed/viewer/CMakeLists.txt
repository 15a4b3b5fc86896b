# The files in page/ become one HTML template, compiled in as a string.
file(GLOB page_files page/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_files})

foreach(script_name timeline layout mesh_view plot panels fleet main)
  file(READ page/${script_name}.js script)
  string(APPEND page_script "${script}")
endforeach()
file(READ page/style.css page_style)
file(READ page/index.html page_template)
string(CONFIGURE "${page_template}" page_template @ONLY)
configure_file(page_template.hpp.in generated/viewer/page_template.hpp @ONLY)

# It needs only the types of the record, so ventoctl can link it on a router.
vento_add_module(viewer vento_scenario vento_address)
target_include_directories(vento_viewer PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
