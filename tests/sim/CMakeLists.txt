file(GLOB fakes CONFIGURE_DEPENDS fakes/*.cpp)
add_library(sluice_fakes STATIC ${fakes})
sluice_unity(sluice_fakes)
target_include_directories(sluice_fakes PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(sluice_fakes PUBLIC sluice_base sluice_node_fmt)

if(SLUICE_SANITIZER STREQUAL "thread")
  return()  # The simulator has one thread.
endif()

find_package(CLI11 REQUIRED)
file(GLOB simulator CONFIGURE_DEPENDS *.cpp)
list(FILTER simulator EXCLUDE REGEX "/main\\.cpp$")
add_library(sluice_simulator STATIC ${simulator})
sluice_unity(sluice_simulator)
target_link_libraries(sluice_simulator PUBLIC sluice_fakes sluice_node sluice_client)
add_executable(sluice_sim main.cpp)
target_link_libraries(sluice_sim PRIVATE sluice_simulator CLI11::CLI11)
sluice_test(staged_test staged SIMULATED sluice_simulator)

if(SLUICE_SANITIZER)
  set(seeds 100)
else()
  set(seeds 1000)
endif()
add_test(NAME simulator COMMAND sluice_sim --count ${seeds} --jobs 8)
math(EXPR seeds "${seeds} / 10")
add_test(NAME simulator.small_steps COMMAND sluice_sim --small-steps --count ${seeds} --jobs 2)
add_test(NAME simulator.racks COMMAND sluice_sim --racks --count ${seeds} --jobs 2)
add_test(NAME simulator.lost_voters COMMAND sluice_sim --lost-voters --count ${seeds} --jobs 2)
add_test(NAME simulator.crowded COMMAND sluice_sim --crowded --count ${seeds} --jobs 2)
set_tests_properties(simulator simulator.small_steps simulator.racks simulator.lost_voters
  simulator.crowded PROPERTIES TIMEOUT 900 LABELS simulated)

# Expected to fail: each has a page in journal/bugs. Another change may shift a seed's history, so
# each may also pass.
function(open_bug_seed name seed failure)
  add_test(NAME simulator.${name} COMMAND sluice_sim --whole-puts --seed ${seed})
  set_tests_properties(simulator.${name} PROPERTIES
    TIMEOUT 900 LABELS simulated SKIP_REGULAR_EXPRESSION "FAILED: ${failure}")
endfunction()
open_bug_seed(repair_leaves_last_bytes_unused 42062111 "repair of")
