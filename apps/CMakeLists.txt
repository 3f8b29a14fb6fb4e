find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
add_executable(sluice ${sources})
sluice_unity(sluice)
target_link_libraries(sluice PRIVATE sluice_archive sluice_launch sluice_bench CLI11::CLI11)
