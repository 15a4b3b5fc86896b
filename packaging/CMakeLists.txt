# Installation rules and the Debian package. The lab installs itself.
install(TARGETS ventod ventoctl vento-sim vento-check)
install(FILES man/ventod.8 man/ventoctl.8 DESTINATION ${CMAKE_INSTALL_MANDIR}/man8)
install(FILES man/vento-lab.1 man/vento-sim.1 man/vento-check.1 DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC)
install(FILES ventod.toml DESTINATION share/vento)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME vento.conf)

# These files name the prefix, which `cmake --install --prefix` and CPack choose only when they run.
foreach(service_file ventod.service tmpfiles.conf)
  install(CODE "configure_file([[${CMAKE_CURRENT_SOURCE_DIR}/systemd/${service_file}.in]]
                               [[${CMAKE_CURRENT_BINARY_DIR}/${service_file}]] @ONLY)")
endforeach()
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/ventod.service DESTINATION lib/systemd/system)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME vento.conf)

# Only the package writes outside the prefix, so that dpkg can preserve local changes to the configuration.
install(FILES ventod.toml DESTINATION /etc/vento COMPONENT debian EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_COMPONENTS_ALL Unspecified debian)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_PRE_BUILD_SCRIPTS ${CMAKE_CURRENT_SOURCE_DIR}/debian/CompressManPages.cmake)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "Vento maintainers <maintainers@vento.invalid>" CACHE STRING "Package maintainer")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "hierarchical mesh addressing and routing daemon")
set(CPACK_PACKAGE_DESCRIPTION "Vento gives the routers of an IPv6 mesh unique addresses and routes without
any central server. This package has the daemon, its control tool, a
simulator, and a lab that runs daemons in network namespaces.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_COMPRESSION_TYPE xz)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "python3 (>= 3.11), iproute2, nftables, \
systemd-standalone-sysusers | systemd-sysusers, systemd-standalone-tmpfiles | systemd-tmpfiles")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
foreach(control_file conffiles postinst prerm postrm)
  list(APPEND CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/${control_file})
endforeach()
include(CPack)
