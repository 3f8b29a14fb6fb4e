sluice_test(migration_test . sluice_test_support sluice_archive)
target_compile_definitions(migration_test PRIVATE SLUICE_CMAKE="${CMAKE_COMMAND}"
                           SLUICE_STORED="${CMAKE_CURRENT_SOURCE_DIR}")

# The program's own objects, with one file replaced.
if(NOT SLUICE_SANITIZER)
  find_package(CLI11 REQUIRED)
  add_executable(sluice_of_a_later_release later_release/spoken_protocol.cpp $<TARGET_OBJECTS:sluice>)
  target_link_libraries(sluice_of_a_later_release PRIVATE $<TARGET_PROPERTY:sluice,LINK_LIBRARIES>)
  add_dependencies(sluice_of_a_later_release sluice)
endif()
