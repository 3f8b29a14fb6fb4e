sluice_test(migration_test . sluice_test_support sluice_archive)
target_compile_definitions(migration_test PRIVATE SLUICE_CMAKE="${CMAKE_COMMAND}"
                           SLUICE_STORED="${CMAKE_CURRENT_SOURCE_DIR}")
