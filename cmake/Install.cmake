# What `cmake --install` and CPack deliver. The tree can be moved: every path in it is relative.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set(packaging ${PROJECT_SOURCE_DIR}/packaging)
set(generated ${PROJECT_BINARY_DIR}/packaging)
set(bundled_dir ${CMAKE_INSTALL_LIBDIR}/sluice)
set(vendor_dir ${CMAKE_INSTALL_INCLUDEDIR}/sluice/vendor)
set(fortran_dir ${CMAKE_INSTALL_DATADIR}/sluice)
set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/Sluice)
set(doc_dir ${CMAKE_INSTALL_DATADIR}/doc/sluice)
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME sluice)

# RPATH rather than RUNPATH, so that it also serves the bundled libraries' own dependencies.
set_target_properties(sluice PROPERTIES INSTALL_RPATH $ORIGIN/../${bundled_dir})
set_target_properties(sluice_shared PROPERTIES INSTALL_RPATH $ORIGIN/sluice)
target_link_options(sluice PRIVATE LINKER:--disable-new-dtags)
target_link_options(sluice_shared PRIVATE LINKER:--disable-new-dtags)

install(TARGETS sluice RUNTIME_DEPENDENCY_SET needed)
install(TARGETS sluice_shared EXPORT Sluice RUNTIME_DEPENDENCY_SET needed
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR} ${vendor_dir})
if(TARGET sluice_netcdf)
  set_target_properties(sluice_netcdf_layer PROPERTIES INSTALL_RPATH $ORIGIN)
  target_link_options(sluice_netcdf_layer PRIVATE LINKER:--disable-new-dtags)
  install(TARGETS sluice_netcdf)
  install(TARGETS sluice_netcdf_layer RUNTIME_DEPENDENCY_SET needed LIBRARY DESTINATION ${bundled_dir})
endif()
install(DIRECTORY include/sluice TYPE INCLUDE)
install(FILES ${PROJECT_BINARY_DIR}/fortran/sluice.f90 bindings/fortran/sluice_mpi.f90
        DESTINATION ${fortran_dir})

# tl::expected is part of the C++ ABI, so users get the very header that the library was built with.
find_file(SLUICE_EXPECTED_HEADER tl/expected.hpp REQUIRED)
install(FILES ${SLUICE_EXPECTED_HEADER} DESTINATION ${vendor_dir}/tl)

# Compute nodes seldom have more than the C and C++ run-time libraries, so the rest come along.
install(RUNTIME_DEPENDENCY_SET needed DESTINATION ${bundled_dir} COMPONENT bundled
        PRE_EXCLUDE_REGEXES ${sluice_system_libraries})

install(EXPORT Sluice NAMESPACE Sluice:: FILE SluiceTargets.cmake DESTINATION ${package_dir})
configure_package_config_file(${packaging}/SluiceConfig.cmake.in ${generated}/SluiceConfig.cmake
                              INSTALL_DESTINATION ${package_dir} PATH_VARS fortran_dir)
write_basic_package_version_file(${generated}/SluiceConfigVersion.cmake
                                 COMPATIBILITY SameMinorVersion)
install(FILES ${generated}/SluiceConfig.cmake ${generated}/SluiceConfigVersion.cmake
        DESTINATION ${package_dir})

file(RELATIVE_PATH pc_to_prefix /${CMAKE_INSTALL_LIBDIR}/pkgconfig /)
string(REGEX REPLACE "/$" "" pc_to_prefix ${pc_to_prefix})
configure_file(${packaging}/sluice.pc.in ${generated}/sluice.pc @ONLY)
install(FILES ${generated}/sluice.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

install(FILES LICENSE README.md CHANGELOG.md ${packaging}/THIRD_PARTY.md DESTINATION ${doc_dir})
install(DIRECTORY docs examples DESTINATION ${doc_dir} USE_SOURCE_PERMISSIONS
        PATTERN __pycache__ EXCLUDE)
install(FILES /usr/share/common-licenses/GPL-3 /usr/share/common-licenses/LGPL-3
              /usr/share/common-licenses/Apache-2.0 DESTINATION ${doc_dir}/licenses OPTIONAL)
install(FILES ${raft_INCLUDE_DIR}/../share/doc/libraft-dev/copyright
        DESTINATION ${doc_dir}/licenses RENAME libraft.txt OPTIONAL)
sluice_install_notices(${doc_dir}/licenses sluice ${sluice_client_packages} libcivetweb1
                       libcli11-dev libprometheus-cpp-core1.0 libspdlog-dev zlib1g
                       libblosc1 liblz4-1 libsnappy1v5 libzstd1)

set(CPACK_GENERATOR TGZ DEB)
set(CPACK_PACKAGE_NAME sluice)
set(CPACK_PACKAGE_CONTACT "The Sluice developers")
set(CPACK_PACKAGE_FILE_NAME sluice-${PROJECT_VERSION}-linux-${CMAKE_SYSTEM_PROCESSOR})
set(CPACK_STRIP_FILES ON)
set(CPACK_PROJECT_CONFIG_FILE ${packaging}/PerFormat.cmake)
include(CPack)
