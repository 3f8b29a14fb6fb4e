sluice_test(cli_test . sluice_test_support nlohmann_json::nlohmann_json)
target_compile_definitions(cli_test PRIVATE
                           SLUICE_MANUAL="${PROJECT_SOURCE_DIR}/docs/command-line.md")
