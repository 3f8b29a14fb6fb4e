# Shared, so that the Python driver can load it too.
add_library(mesh_rank SHARED rank.c)

add_executable(mesh_driver_cpp driver.cpp)
target_link_libraries(mesh_driver_cpp PRIVATE mesh_rank Sluice::sluice)

add_executable(mesh_driver_c driver.c)
target_link_libraries(mesh_driver_c PRIVATE mesh_rank Sluice::sluice)

if(TARGET Sluice::fortran)
  add_executable(mesh_driver_fortran driver.f90)
  target_link_libraries(mesh_driver_fortran PRIVATE mesh_rank Sluice::fortran)
endif()
