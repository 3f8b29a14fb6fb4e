find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
add_executable(sluice ${sources})
sluice_unity(sluice)
target_link_libraries(sluice PRIVATE sluice_convert sluice_launch sluice_bench sluice_netcdf_settings
                      CLI11::CLI11)
include(GNUInstallDirs)
target_compile_definitions(sluice PRIVATE SLUICE_LIBDIR="${CMAKE_INSTALL_LIBDIR}")
