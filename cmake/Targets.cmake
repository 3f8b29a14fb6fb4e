# Makes the sources in `folder` the static library sluice_<folder>, which links the other arguments.
function(sluice_layer folder)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cpp ${folder}/*.h)
  add_library(sluice_${folder} STATIC ${sources})
  target_link_libraries(sluice_${folder} PUBLIC ${ARGN})
endfunction()

# For a GoogleTest program that starts no thread or process, and whose time is simulated. Its tests
# can share a busy machine, and ThreadSanitizer could find nothing in them.
function(sluice_discover_simulated name)
  if(SLUICE_SANITIZER STREQUAL "thread")
    set_target_properties(${name} PROPERTIES EXCLUDE_FROM_ALL ON)
  else()
    gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST ${ARGN} PROPERTIES TIMEOUT 600 LABELS simulated)
  endif()
endfunction()

# Makes the sources in `folder` one GoogleTest program, which links the other arguments. One of them
# may be SIMULATED, as above.
function(sluice_test name folder)
  cmake_parse_arguments(PARSE_ARGV 2 test SIMULATED "" "")
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  add_executable(${name} ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${test_UNPARSED_ARGUMENTS} GTest::gmock_main)
  if(test_SIMULATED)
    sluice_discover_simulated(${name})
  else()
    gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600)
  endif()
endfunction()
