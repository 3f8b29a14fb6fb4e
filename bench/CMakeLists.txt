add_subdirectory(languages)
add_subdirectory(meshes)

find_package(CLI11 REQUIRED)
add_subdirectory(ensemble)

add_executable(pack_blocks pack_blocks.cpp)
target_link_libraries(pack_blocks PRIVATE sluice_packing CLI11::CLI11)

add_executable(bare_step bare_step/load.cpp bare_step/main.cpp bare_step/serve.cpp)
sluice_unity(bare_step)
target_link_libraries(bare_step PRIVATE sluice_bench CLI11::CLI11)

add_executable(exchange exchange.cpp)
target_link_libraries(exchange PRIVATE Sluice::sluice CLI11::CLI11)
