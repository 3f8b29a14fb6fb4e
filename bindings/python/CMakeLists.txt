# Makes the package importable from <build>/python. pip builds the same target.
if(SLUICE_SANITIZER)
  return()  # An interpreter that was built without the sanitizer cannot load it.
endif()

function(sluice_has_numpy result python)
  execute_process(COMMAND ${python} -c "import numpy" RESULT_VARIABLE failed ERROR_QUIET)
  if(failed)
    set(${result} FALSE PARENT_SCOPE)
  endif()
endfunction()

find_program(Python_EXECUTABLE python3 VALIDATOR sluice_has_numpy)
if(Python_EXECUTABLE)
  find_package(Python 3.10 COMPONENTS Interpreter Development.Module)
  set(PYBIND11_NOPYTHON ON)
  find_package(pybind11 2.10 CONFIG)
endif()
if(NOT Python_FOUND OR NOT pybind11_FOUND)
  message(WARNING "The Python package is left out: it needs Python's headers, NumPy and pybind11")
  return()
endif()

set(package ${PROJECT_BINARY_DIR}/python/sluice)
file(GLOB python_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/sluice sluice/*.py*)
file(MAKE_DIRECTORY ${package})
foreach(name ${python_files})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/sluice/${name} ${package}/${name} SYMBOLIC)
endforeach()

# xarray finds its engines by these.
set(info ${PROJECT_BINARY_DIR}/python/sluice-${PROJECT_VERSION}.dist-info)
configure_file(entry_points.txt ${info}/entry_points.txt COPYONLY)
file(CONFIGURE OUTPUT ${info}/METADATA CONTENT "Metadata-Version: 2.1\nName: sluice\nVersion: ${PROJECT_VERSION}\n")

set(exports ${CMAKE_CURRENT_SOURCE_DIR}/native/exports.map)
Python_add_library(sluice_python MODULE WITH_SOABI
                   native/calls.cpp native/convert.cpp native/dataset.cpp native/module.cpp
                   native/pending_put.cpp native/pieces.cpp)
sluice_unity(sluice_python)
target_link_libraries(sluice_python PRIVATE sluice_dataset pybind11::headers)
target_link_options(sluice_python PRIVATE LINKER:--version-script=${exports})
set_target_properties(sluice_python PROPERTIES OUTPUT_NAME _native
                      LIBRARY_OUTPUT_DIRECTORY ${package} LINK_DEPENDS ${exports})

# The installed package, which is also the wheel's contents, needs no library but C's and C++'s.
set(site lib/python/sluice)
set_target_properties(sluice_python PROPERTIES INSTALL_RPATH $ORIGIN/libs)
target_link_options(sluice_python PRIVATE LINKER:--disable-new-dtags)
install(TARGETS sluice_python RUNTIME_DEPENDENCY_SET needed_by_python
        LIBRARY DESTINATION ${site} COMPONENT python)
install(RUNTIME_DEPENDENCY_SET needed_by_python DESTINATION ${site}/libs COMPONENT python
        PRE_EXCLUDE_REGEXES ${sluice_system_libraries})
install(DIRECTORY sluice/ DESTINATION ${site} COMPONENT python PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ${info} DESTINATION lib/python COMPONENT python)
sluice_install_notices(${site}/libs python ${sluice_client_packages})

if(BUILD_TESTING)
  file(GLOB tests CONFIGURE_DEPENDS tests/test_*.py)
  foreach(test ${tests})
    cmake_path(GET test STEM name)
    string(REPLACE "test_" "python." name ${name})
    add_test(NAME ${name} COMMAND ${Python_EXECUTABLE} -B -m pytest -q ${test})
  endforeach()
  # python.element_types skips these, where the system's Python lacks their libraries.
  find_program(SLUICE_TORCH_PYTHON python PATHS ${PROJECT_SOURCE_DIR}/build/deps/torch/bin NO_DEFAULT_PATH)
  if(SLUICE_TORCH_PYTHON)
    add_test(NAME python.tensors COMMAND ${SLUICE_TORCH_PYTHON} -B -m pytest -q -k "torch or tensor or ml_dtypes"
                                         ${CMAKE_CURRENT_SOURCE_DIR}/tests/test_element_types.py)
  endif()
  get_directory_property(names TESTS)
  set_tests_properties(${names} PROPERTIES LABELS python TIMEOUT 600 COST 20 ENVIRONMENT_MODIFICATION
    "PYTHONPATH=set:${PROJECT_BINARY_DIR}/python;PATH=path_list_prepend:${PROJECT_BINARY_DIR}/bin")
endif()
