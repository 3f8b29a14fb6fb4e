if(SLUICE_SANITIZER STREQUAL "thread")
  return()  # Each target has one thread.
endif()

file(GLOB targets CONFIGURE_DEPENDS *_target.cpp *_targets.cpp)
# The hooks need libFuzzer only to be linked, so every build compiles and lints them.
add_library(sluice_fuzz_targets STATIC ${targets} libfuzzer_hooks.cpp)
sluice_unity(sluice_fuzz_targets)
# Only the fuzzer may take it from the archive.
set_source_files_properties(libfuzzer_hooks.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_link_libraries(sluice_fuzz_targets PUBLIC sluice_bench sluice_simulator sluice_scratch)
target_compile_definitions(sluice_fuzz_targets PRIVATE
                           SLUICE_WORKLOADS="${PROJECT_SOURCE_DIR}/bench/workloads")

add_executable(fuzz_test replay_test.cpp)
target_link_libraries(fuzz_test PRIVATE sluice_fuzz_targets GTest::gtest_main)
gtest_discover_tests(fuzz_test DISCOVERY_MODE PRE_TEST PROPERTIES LABELS fuzz)

if(CMAKE_CXX_FLAGS MATCHES fuzzer-no-link)
  add_executable(sluice_fuzz libfuzzer_hooks.cpp)
  target_link_libraries(sluice_fuzz PRIVATE sluice_fuzz_targets -fsanitize=fuzzer)
endif()
