file(GLOB fakes CONFIGURE_DEPENDS fakes/*.cpp)
add_library(sluice_fakes STATIC ${fakes})
target_include_directories(sluice_fakes PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(sluice_fakes PUBLIC sluice_base)
