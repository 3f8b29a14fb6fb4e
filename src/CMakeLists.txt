# One library a folder. Dependencies point only up this list.
sluice_layer(base Boost::headers fmt::fmt-header-only tl::expected)
target_include_directories(sluice_base PUBLIC ${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_SOURCE_DIR})
set_property(SOURCE base/names.cpp wire/cluster_file.cpp
             PROPERTY COMPILE_DEFINITIONS SLUICE_VERSION="${PROJECT_VERSION}")
target_include_directories(sluice_base SYSTEM PRIVATE ${xxhash_INCLUDE_DIR})
set(xxh3 base/xxh3/plain.c base/xxh3/avx2.c base/xxh3/avx512.c)
target_sources(sluice_base PRIVATE ${xxh3})
# Every byte of payload goes through these, so they are fast in a debugging or sanitized build too.
set_property(SOURCE ${xxh3} PROPERTY COMPILE_OPTIONS -O2 -fno-sanitize=all -fvisibility=hidden)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set_property(SOURCE base/xxh3/avx2.c APPEND PROPERTY COMPILE_OPTIONS -mavx2)
  set_property(SOURCE base/xxh3/avx512.c APPEND PROPERTY COMPILE_OPTIONS -mavx512f)
endif()
sluice_layer(packing sluice_base)
target_compile_options(sluice_packing PRIVATE -O3) # Likewise, but sanitizers do check it.
set_property(SOURCE packing/kernels/plain.cpp packing/kernels/avx2.cpp packing/kernels/avx512.cpp
             PROPERTY SKIP_UNITY_BUILD_INCLUSION ON)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set_property(SOURCE packing/kernels/avx2.cpp PROPERTY COMPILE_OPTIONS -mavx2 -mbmi2)
  set_property(SOURCE packing/kernels/avx512.cpp
               PROPERTY COMPILE_OPTIONS -mavx512cd -mavx512bw -mavx512dq -mavx512vl -mbmi2)
endif()
sluice_layer(geometry sluice_base)
sluice_layer(protocol sluice_geometry)
sluice_layer(io sluice_base Threads::Threads)
sluice_layer(wire sluice_io sluice_protocol deps::sodium nlohmann_json::nlohmann_json)
set_property(SOURCE wire/spoken_protocol.cpp PROPERTY SKIP_UNITY_BUILD_INCLUSION ON)
sluice_layer(summary sluice_wire sluice_packing)
target_compile_options(sluice_summary PRIVATE -O3 -fno-trapping-math) # Its loops are vectorised.
sluice_layer(transfer sluice_summary deps::isal)
sluice_layer(directory sluice_transfer)
sluice_layer(client sluice_directory)
sluice_layer(dataset sluice_client ${CMAKE_DL_LIBS})

if(NOT SLUICE_CLIENT_ONLY)
  sluice_layer(core sluice_protocol sluice_node_fmt)
  sluice_layer(migration sluice_core sluice_ledger6)
  sluice_layer(consensus sluice_io deps::raft sluice_node_fmt)
  sluice_layer(store sluice_summary sluice_node_fmt)
  sluice_layer(port sluice_store)
  sluice_layer(node sluice_migration sluice_consensus sluice_port sluice_directory deps::spdlog
               prometheus-cpp::pull)
  sluice_layer(launch sluice_node sluice_client)
  sluice_layer(archive sluice_launch sluice_dataset deps::blosc)
  sluice_layer(convert sluice_archive)
  target_compile_options(sluice_convert PRIVATE -O3) # Its shuffle is vectorised.
endif()
