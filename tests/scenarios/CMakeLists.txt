add_library(sluice_ledger_rig STATIC catalog_nodes.cpp rig.cpp)
target_include_directories(sluice_ledger_rig PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(sluice_ledger_rig PUBLIC sluice_node)

add_executable(scenario_test line.cpp player.cpp scenario_test.cpp)
sluice_unity(scenario_test)
target_link_libraries(scenario_test PRIVATE sluice_ledger_rig GTest::gtest_main)
target_compile_definitions(scenario_test
                           PRIVATE SLUICE_SCENARIOS="${CMAKE_CURRENT_SOURCE_DIR}/scripts")
sluice_discover_simulated(scenario_test NO_PRETTY_VALUES)
