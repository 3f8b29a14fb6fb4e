# scripts/set-up.sh installs ADIOS2 if micromamba is there.
if(TARGET sluice_python AND EXISTS ${PROJECT_SOURCE_DIR}/build/deps/adios2/bin/mpiexec)
  # The plugin is a project of its own, as it is for users.
  include(ExternalProject)
  ExternalProject_Add(adios2_plugin SOURCE_DIR ${PROJECT_SOURCE_DIR}/bindings/adios2
                      BINARY_DIR ${PROJECT_BINARY_DIR}/adios2
                      CMAKE_ARGS -DADIOS2_ROOT=${PROJECT_SOURCE_DIR}/build/deps/adios2
                                 -DCMAKE_CXX_COMPILER_LAUNCHER=${CMAKE_CXX_COMPILER_LAUNCHER}
                      BUILD_COMMAND ${CMAKE_COMMAND} --build . --target sluice_adios2 adios2_program
                                    adios2_calls adios2_drawn
                      BUILD_ALWAYS ON INSTALL_COMMAND "")
  sluice_python_tests(adios2)
  set_tests_properties(adios2.engine PROPERTIES TIMEOUT 1800)
endif()
