add_subdirectory(languages)

add_executable(bare_tcp bare_tcp/bare_tcp.cpp)
target_link_libraries(bare_tcp PRIVATE sluice_io)
