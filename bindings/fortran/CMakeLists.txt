include(Assemble.cmake)
set(source ${PROJECT_BINARY_DIR}/fortran/sluice.f90)
sluice_assemble(${source} c_api.f90 status.f90 arguments.f90.in lists.f90 pieces.f90.in
                attributes.f90 arrays.f90.in handles.f90.in sluice.f90)

set(Sluice_FORTRAN_MPI_SOURCE ${CMAKE_CURRENT_SOURCE_DIR}/sluice_mpi.f90 CACHE INTERNAL "")

if(CMAKE_Fortran_COMPILER)
  add_library(sluice_fortran STATIC ${source})
  add_library(Sluice::fortran ALIAS sluice_fortran)
  set_target_properties(sluice_fortran PROPERTIES Fortran_MODULE_DIRECTORY modules)
  target_include_directories(sluice_fortran INTERFACE ${CMAKE_CURRENT_BINARY_DIR}/modules)
  target_link_libraries(sluice_fortran PUBLIC Sluice::sluice)
endif()
