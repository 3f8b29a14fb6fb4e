# Builds with Sluice, or by itself against an installed one: cmake -S . -B b -DCMAKE_PREFIX_PATH=...
cmake_minimum_required(VERSION 3.21)
if(NOT TARGET Sluice::sluice)
  project(Handoff LANGUAGES C CXX Fortran)
  find_package(Sluice REQUIRED)
endif()

foreach(role produce consume)
  add_executable(${role}_c ${role}.c)
  target_link_libraries(${role}_c PRIVATE Sluice::sluice)

  add_executable(${role}_cpp ${role}.cpp)
  target_link_libraries(${role}_cpp PRIVATE Sluice::sluice)
  target_compile_features(${role}_cpp PRIVATE cxx_std_20)

  if(TARGET Sluice::fortran)
    add_executable(${role}_fortran ${role}.f90)
    target_link_libraries(${role}_fortran PRIVATE Sluice::fortran)
  endif()
endforeach()
