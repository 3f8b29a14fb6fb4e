add_library(sluice_scratch STATIC scratch_folder.cpp)
target_include_directories(sluice_scratch PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(sluice_scratch PUBLIC sluice_base)

add_library(sluice_test_support STATIC cluster_test.cpp program.cpp)
target_link_libraries(sluice_test_support PUBLIC sluice_scratch sluice_launch GTest::gmock)
set_source_files_properties(program.cpp PROPERTIES
                            COMPILE_DEFINITIONS SLUICE_PROGRAM="$<TARGET_FILE:sluice>")
add_dependencies(sluice_test_support sluice)
