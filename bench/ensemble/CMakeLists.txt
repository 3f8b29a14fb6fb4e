add_executable(ensemble_bench jobs.cpp main.cpp trial.cpp)
sluice_unity(ensemble_bench)
target_link_libraries(ensemble_bench PRIVATE sluice_bench CLI11::CLI11)
