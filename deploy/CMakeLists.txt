# What is installed beside the program, and the Debian package of it all: ./dev package.
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY helm prometheus slurm DESTINATION ${CMAKE_INSTALL_DATADIR}/patchcensus
        PATTERN "*_test.yml" EXCLUDE)
install(FILES completion.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions
        RENAME patchcensus)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE TYPE DOC RENAME copyright)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/journal TYPE DOC)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The patchcensus authors <patchcensus@localhost>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "exact landscape metrics of land-cover maps of any size")
set(CPACK_PACKAGE_DESCRIPTION "Labels every patch of a map, on one machine or on a cluster.
This one program is the command line, the control node and the worker.")
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

# dpkg-shlibdeps finds the linked libraries. It cannot see GDAL, which is loaded on first use.
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
get_target_property(gdal_configuration GDAL::GDAL IMPORTED_CONFIGURATIONS)
list(GET gdal_configuration 0 gdal_configuration)
get_target_property(gdal_soname GDAL::GDAL IMPORTED_SONAME_${gdal_configuration})
string(REPLACE ".so." "" gdal_package ${gdal_soname})
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, ${gdal_package} (>= ${GDAL_VERSION})")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS ca-certificates)

# Only control nodes need these, and Debian would start its own copies on every worker.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, etcd-client, nats-server")

include(CPack)
