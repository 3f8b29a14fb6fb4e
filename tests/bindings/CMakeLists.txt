sluice_test(c_api_test c Sluice::sluice sluice_test_support)

# Makes each test_*.py of the current folder a test. They use the Python package and its helpers.
function(sluice_python_tests label)
  file(GLOB tests CONFIGURE_DEPENDS test_*.py)
  foreach(test ${tests})
    cmake_path(GET test STEM name)
    string(REPLACE "test_" "${label}." name ${name})
    add_test(NAME ${name} COMMAND ${Python_EXECUTABLE} -B -m pytest -q --tb=short -p harness ${test})
    set(path ${PROJECT_BINARY_DIR}/python:${PROJECT_SOURCE_DIR}/bindings/python/tests)
    set_tests_properties(${name} PROPERTIES LABELS ${label} TIMEOUT 1800 ENVIRONMENT
      "SLUICE_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${path}:${PROJECT_SOURCE_DIR}/tests/bindings")
  endforeach()
endfunction()

if(TARGET sluice_python AND TARGET tidewater)
  add_executable(tidewater_to_files ${PROJECT_SOURCE_DIR}/examples/tidewater/tidewater.f90
                 output_to_files.f90)
  target_link_libraries(tidewater_to_files PRIVATE tidewater_physics)
  sluice_python_tests(bindings)
endif()
