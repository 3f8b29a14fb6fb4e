foreach(role publish watch)
  add_executable(${role}_c ${role}.c)
  target_link_libraries(${role}_c PRIVATE Sluice::sluice)

  add_executable(${role}_cpp ${role}.cpp)
  target_link_libraries(${role}_cpp PRIVATE Sluice::sluice)

  if(TARGET Sluice::fortran)
    add_executable(${role}_fortran ${role}.f90)
    target_link_libraries(${role}_fortran PRIVATE Sluice::fortran)
  endif()
endforeach()
