# The ADIOS2 engine. It is a project of its own, since it must use the MPI that ADIOS2 does, and one
# build can have only one. See docs/adios2.md.
cmake_minimum_required(VERSION 3.25)
project(SluiceAdios2 LANGUAGES C CXX)
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(root ${PROJECT_SOURCE_DIR}/../..)

list(APPEND CMAKE_PROGRAM_PATH ${ADIOS2_ROOT}/bin) # A conda environment has its own MPI.
find_package(ADIOS2 REQUIRED)
if(ADIOS2_VERSION VERSION_LESS 2.12 OR ADIOS2_VERSION VERSION_GREATER_EQUAL 2.14)
  message(FATAL_ERROR "The plugin does not support ADIOS2 ${ADIOS2_VERSION}, whose private classes "
                      "differ from those that it knows: set ADIOS2_ROOT to 2.12 or 2.13")
endif()
set(SLUICE_CLIENT_ONLY ON CACHE BOOL "" FORCE)
add_subdirectory(${root} sluice EXCLUDE_FROM_ALL)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Wno-psabi)

add_library(sluice_adios2 MODULE catalog.cpp engine.cpp extremes.cpp foreign_steps.cpp
                                 held_streams.cpp internals.cpp late_marks.cpp openers.cpp
                                 precision.cpp runs.cpp settings.cpp stack_search.cpp
                                 step_finder.cpp step_reader.cpp step_writer.cpp)
sluice_unity(sluice_adios2)
target_link_libraries(sluice_adios2 PRIVATE sluice_client adios2::cxx adios2::core ${CMAKE_DL_LIBS})
# ADIOS2 unloads its plugins, but this one has threads and streams that last until the program ends.
target_link_options(sluice_adios2 PRIVATE LINKER:--exclude-libs,ALL LINKER:-z,nodelete)
if(ADIOS2_HAVE_MPI)
  target_sources(sluice_adios2 PRIVATE ranks_mpi.cpp)
  target_link_libraries(sluice_adios2 PRIVATE adios2::core_mpi)

  add_executable(adios2_program EXCLUDE_FROM_ALL ${root}/tests/adios2/program.cpp)
  add_executable(adios2_calls EXCLUDE_FROM_ALL ${root}/tests/bugs/adios/calls.cpp)
  add_executable(adios2_drawn EXCLUDE_FROM_ALL ${root}/tests/bugs/adios/drawn.cpp)
  foreach(program adios2_program adios2_calls adios2_drawn)
    target_link_libraries(${program} PRIVATE adios2::cxx_mpi)
    # ADIOS2 may have been built with a later C++ library, which it brings along.
    target_link_options(${program} PRIVATE LINKER:--allow-shlib-undefined)
  endforeach()
else()
  target_sources(sluice_adios2 PRIVATE ranks_serial.cpp)
endif()
