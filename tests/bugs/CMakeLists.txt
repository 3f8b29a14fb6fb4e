if(NOT TARGET sluice_python OR SLUICE_SANITIZER)
  return()
endif()

# Each test function is a test of its own, so that they run side by side.
file(GLOB files CONFIGURE_DEPENDS */test_*.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
foreach(file ${files})
  cmake_path(GET file PARENT_PATH folder)
  cmake_path(GET folder FILENAME family)
  file(READ ${file} text)
  string(REGEX MATCHALL "\ndef test_[a-z0-9_]+" functions "${text}")
  list(TRANSFORM functions REPLACE "\ndef test_" "")
  set(python ${Python_EXECUTABLE})
  if(SLUICE_TORCH_PYTHON AND text MATCHES "import torch|importorskip..torch")
    set(python ${SLUICE_TORCH_PYTHON})
  endif()
  foreach(name ${functions})
    add_test(NAME bugs.${family}.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.sh ${file}::test_${name})
    set_tests_properties(bugs.${family}.${name} PROPERTIES LABELS bugs TIMEOUT 600 COST 10 SKIP_RETURN_CODE 77
                         ENVIRONMENT "SLUICE_BUILD=${PROJECT_BINARY_DIR};PYTHON=${python}")
  endforeach()
endforeach()

# CI gives this folder a CTest of its own.
add_subdirectory(../order order)
