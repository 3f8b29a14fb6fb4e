# One library a folder. Dependencies point only up this list.
sluice_layer(base Boost::headers fmt::fmt-header-only tl::expected deps::xxhash)
target_include_directories(sluice_base PUBLIC ${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_definitions(sluice_base PUBLIC SLUICE_VERSION="${PROJECT_VERSION}")
sluice_layer(geometry sluice_base)
sluice_layer(protocol sluice_geometry)
sluice_layer(io sluice_base Threads::Threads)
sluice_layer(wire sluice_io sluice_protocol deps::sodium nlohmann_json::nlohmann_json)
sluice_layer(transfer sluice_wire deps::isal)
sluice_layer(client sluice_transfer)

if(NOT SLUICE_CLIENT_ONLY)
  sluice_layer(core sluice_protocol)
  sluice_layer(consensus sluice_io deps::raft)
  sluice_layer(store sluice_wire)
  sluice_layer(node sluice_core sluice_consensus sluice_store sluice_transfer spdlog::spdlog_header_only
               prometheus-cpp::pull)
  sluice_layer(launch sluice_node sluice_client)
endif()
