file(GLOB sources CONFIGURE_DEPENDS recorder/*.cpp)
add_executable(history_recorder ${sources})
target_link_libraries(history_recorder
                      PRIVATE sluice_client deps::xxhash fmt::fmt nlohmann_json::nlohmann_json)

find_package(Python REQUIRED COMPONENTS Interpreter)
add_test(NAME history.checker
         COMMAND Python::Interpreter -B -m unittest history.test_check history.test_discards)
add_test(NAME history.faults
         COMMAND Python::Interpreter -B -m history local --seed 1 --seconds 25
                 --sluice $<TARGET_FILE:sluice> --recorder $<TARGET_FILE:history_recorder>)
set_tests_properties(history.checker history.faults PROPERTIES
                     WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests LABELS history TIMEOUT 600)
