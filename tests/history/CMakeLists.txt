file(GLOB sources CONFIGURE_DEPENDS recorder/*.cpp)
add_executable(history_recorder ${sources})
sluice_unity(history_recorder)
target_link_libraries(history_recorder
                      PRIVATE sluice_client deps::xxhash sluice_node_fmt nlohmann_json::nlohmann_json)

find_package(Python REQUIRED COMPONENTS Interpreter)
add_test(NAME history.checker
         COMMAND Python::Interpreter -B -m unittest discover --start-directory history
                 --top-level-directory .)

set(local Python::Interpreter -B -m history local --seed 1 --sluice $<TARGET_FILE:sluice>
          --recorder $<TARGET_FILE:history_recorder>)
if(SLUICE_SANITIZER)
  list(APPEND local --sanitized)
endif()
add_test(NAME history.faults COMMAND ${local} --seconds 25 --faults losses)
add_test(NAME history.ailments COMMAND ${local} --seconds 25 --faults ailments)
add_test(NAME history.commands COMMAND ${local} --seconds 20 --faults commands)
add_test(NAME history.disasters
         COMMAND ${local} --disaster-seconds 45 --seconds 1 --faults losses --streams tiny)
add_test(NAME history.membership
         COMMAND ${local} --disaster-seconds 8 --seconds 20 --faults membership)
add_test(NAME history.producers
         COMMAND ${local} --seconds 9 --faults calm --streams mortal mortal-pair)
add_test(NAME history.subscribers
         COMMAND ${local} --seconds 12 --faults losses --streams followed pooled)
add_test(NAME history.coupled COMMAND ${local} --seconds 12 --faults losses --streams coupled)
add_test(NAME history.piecewise
         COMMAND ${local} --seconds 12 --faults losses --streams piecewise piecewise-listed)
add_test(NAME history.upkeep
         COMMAND ${local} --disasters upkeep --disaster-seconds 40 --seconds 1 --faults losses --streams tiny)
if(NOT SLUICE_SANITIZER)
  add_test(NAME history.partitions COMMAND ${local} --seconds 40 --faults partitions)
  add_test(NAME history.changes
           COMMAND ${local} --disasters changes --disaster-seconds 25 --seconds 1 --faults losses --streams tiny)
  add_test(NAME history.dormant
           COMMAND ${local} --seconds 20 --faults losses --crowd --streams kept mortal mortal-pair scripted)
  add_test(NAME history.mounts
           COMMAND ${local} --disaster-seconds 25 --seconds 6 --faults mounts --streams tiny hoarded)
  set_tests_properties(history.mounts history.partitions PROPERTIES SKIP_RETURN_CODE 77)
  if(TARGET sluice_python AND TARGET sluice_netcdf)
    add_test(NAME history.legs
             COMMAND ${local} --seconds 10 --faults losses --streams tiny --legs netcdf --python ${Python_EXECUTABLE}
                     --nodes 6 --hosts a,b,c,d,e,f --racks r1,r2,r3 --survive rack)
  endif()
endif()
# A run has some 70 busy processes, and judges how long their calls take.
if(SLUICE_SANITIZER STREQUAL "thread")
  set(cores 10)
elseif(SLUICE_SANITIZER)
  set(cores 6)
else()
  set(cores 3)
endif()
get_directory_property(tests TESTS)
set_tests_properties(${tests} PROPERTIES WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests LABELS history
                     TIMEOUT 600 COST 40 PROCESSORS ${cores})
