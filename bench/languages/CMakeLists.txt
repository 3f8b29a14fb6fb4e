add_library(driver_field STATIC field.c)

add_executable(driver_cpp driver.cpp)
target_link_libraries(driver_cpp PRIVATE driver_field Sluice::sluice)

add_executable(driver_c driver.c)
target_link_libraries(driver_c PRIVATE driver_field Sluice::sluice)

if(TARGET Sluice::fortran)
  add_executable(driver_fortran driver.f90)
  target_link_libraries(driver_fortran PRIVATE Sluice::fortran)
endif()
