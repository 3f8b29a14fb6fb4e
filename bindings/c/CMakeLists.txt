# libsluice.so holds the C and the C++ API. The layers that define public C++ functions go in as
# objects, because a linker takes from an archive only what is called.
add_library(sluice_shared SHARED boundary.cpp client.cpp drafts.cpp observing.cpp reading.cpp
            subscribing.cpp together.cpp writing.cpp
            $<TARGET_OBJECTS:sluice_client> $<TARGET_OBJECTS:sluice_base>)
sluice_unity(sluice_shared)
add_library(Sluice::sluice ALIAS sluice_shared)
set(exports ${CMAKE_CURRENT_BINARY_DIR}/exports.map)
configure_file(exports.map.in ${exports} @ONLY)
set_target_properties(sluice_shared PROPERTIES OUTPUT_NAME sluice EXPORT_NAME sluice
                      VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}
                      LINK_DEPENDS ${exports})
# It is never unloaded, since threads may outlive a dlclose and still have its code to run.
target_link_options(sluice_shared PRIVATE LINKER:--version-script=${exports} LINKER:--gc-sections
                    LINKER:--as-needed LINKER:-z,nodelete)
target_link_libraries(sluice_shared PRIVATE sluice_client INTERFACE $<BUILD_INTERFACE:tl::expected>)
target_include_directories(sluice_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
