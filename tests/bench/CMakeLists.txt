sluice_test(bench_test . sluice_bench sluice_test_support rapidcheck)
target_compile_definitions(bench_test PRIVATE SLUICE_WORKLOADS="${PROJECT_SOURCE_DIR}/bench/workloads")
