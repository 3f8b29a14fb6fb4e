file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
add_library(sluice_bench STATIC ${sources})
target_include_directories(sluice_bench PUBLIC ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(sluice_bench PUBLIC sluice_launch)
