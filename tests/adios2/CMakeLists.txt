# scripts/set-up.sh installs ADIOS2 if micromamba is there.
if(TARGET sluice_python AND EXISTS ${PROJECT_SOURCE_DIR}/build/deps/adios2/bin/mpiexec)
  sluice_python_tests(adios2)
  set_tests_properties(adios2.engine PROPERTIES TIMEOUT 1800 PROCESSORS 4)
endif()
