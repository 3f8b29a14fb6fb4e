# Compiles a target's C++ files several at a time, since most of the work is in the headers that
# they share. So the private names of one folder's files must differ.
function(sluice_unity target)
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources INCLUDE REGEX "[.]cpp$")
  foreach(source ${sources})
    cmake_path(GET source PARENT_PATH folder)
    cmake_path(GET folder FILENAME folder)
    math(EXPR count_${folder} "${count_${folder}} + 1")
    math(EXPR batch "(${count_${folder}} - 1) / 8")
    string(MAKE_C_IDENTIFIER "${folder}_${batch}" group)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ${SLUICE_UNITY} UNITY_BUILD_MODE GROUP)
  # GCC takes the files of a batch for headers.
  target_compile_options(${target} PRIVATE $<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
endfunction()

# Makes the sources in `folder` the static library sluice_<folder>, which links the other arguments.
function(sluice_layer folder)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cpp ${folder}/*.h)
  add_library(sluice_${folder} STATIC ${sources})
  target_link_libraries(sluice_${folder} PUBLIC ${ARGN})
  sluice_unity(sluice_${folder})
  # Under make, which pip uses, each layer would otherwise wait for those that it links.
  set_target_properties(sluice_${folder} PROPERTIES OPTIMIZE_DEPENDENCIES ON)
endfunction()

# For a GoogleTest program that starts no thread or process, and whose time is simulated. Load cannot
# change what its tests see, and ThreadSanitizer could find nothing in them.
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
  sluice_unity(${name})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${test_UNPARSED_ARGUMENTS} sluice_node_fmt GTest::gmock_main)
  if(test_SIMULATED)
    sluice_discover_simulated(${name})
  else()
    gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600)
  endif()
endfunction()
