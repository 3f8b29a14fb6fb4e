add_library(tidewater_physics STATIC grid.f90 ocean.f90)
target_link_libraries(tidewater_physics PUBLIC MPI::MPI_Fortran)
target_include_directories(tidewater_physics INTERFACE ${CMAKE_CURRENT_BINARY_DIR}/modules)
set_target_properties(tidewater_physics PROPERTIES Fortran_MODULE_DIRECTORY modules)

add_executable(tidewater tidewater.f90 output.f90 ${Sluice_FORTRAN_MPI_SOURCE})
target_link_libraries(tidewater PRIVATE tidewater_physics Sluice::fortran)
