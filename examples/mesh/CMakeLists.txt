add_executable(mesh_cpp model.cpp)
target_link_libraries(mesh_cpp PRIVATE Sluice::sluice)

add_executable(mesh_c model.c)
target_link_libraries(mesh_c PRIVATE Sluice::sluice)

if(TARGET Sluice::fortran)
  add_executable(mesh_fortran model.f90)
  target_link_libraries(mesh_fortran PRIVATE Sluice::fortran)
endif()
