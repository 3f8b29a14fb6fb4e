# Makes the sources in `folder` the static library sluice_<folder>, which links the other arguments.
function(sluice_layer folder)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cpp ${folder}/*.h)
  add_library(sluice_${folder} STATIC ${sources})
  target_link_libraries(sluice_${folder} PUBLIC ${ARGN})
endfunction()

# Makes the sources in `folder` one GoogleTest program, which links the other arguments.
function(sluice_test name folder)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  add_executable(${name} ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${ARGN} GTest::gmock_main)
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600)
endfunction()
