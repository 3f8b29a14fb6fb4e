add_library(sluice_flow STATIC harness/flow.cpp harness/traffic.cpp)
sluice_unity(sluice_flow)
target_link_libraries(sluice_flow PUBLIC sluice_test_support)

add_executable(cluster_rank harness/rank_main.cpp)
target_link_libraries(cluster_rank PRIVATE sluice_flow)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(cluster_test ${sources} harness/flow_test.cpp)
sluice_unity(cluster_test)
target_link_libraries(cluster_test PRIVATE sluice_flow GTest::gmock_main)
set_source_files_properties(harness/flow_test.cpp PROPERTIES
                            COMPILE_DEFINITIONS SLUICE_RANK_PROGRAM="$<TARGET_FILE:cluster_rank>")
add_dependencies(cluster_test cluster_rank)

# Suites named Heavy* take gigabytes, so they run one at a time, and start first.
gtest_discover_tests(cluster_test DISCOVERY_MODE PRE_TEST TEST_FILTER "-Heavy*"
                     PROPERTIES TIMEOUT 600 LABELS cluster COST 3)
gtest_discover_tests(cluster_test DISCOVERY_MODE PRE_TEST TEST_FILTER "Heavy*"
                     PROPERTIES TIMEOUT 900 LABELS cluster RESOURCE_LOCK memory COST 1000)
