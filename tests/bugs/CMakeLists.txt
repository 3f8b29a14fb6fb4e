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
  foreach(name ${functions})
    add_test(NAME bugs.${family}.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.sh ${file}::test_${name})
    set_tests_properties(bugs.${family}.${name} PROPERTIES LABELS bugs TIMEOUT 600 COST 10 SKIP_RETURN_CODE 77
                         ENVIRONMENT "SLUICE_BUILD=${PROJECT_BINARY_DIR};PYTHON=${Python_EXECUTABLE}")
  endforeach()
endforeach()
