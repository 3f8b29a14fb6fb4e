sluice_test(cli_test . sluice_test_support nlohmann_json::nlohmann_json)
