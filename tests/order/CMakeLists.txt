# CTest reads the file after it has listed every other folder's tests, so this folder comes last.
set_directory_properties(PROPERTIES TEST_INCLUDE_FILES ${CMAKE_CURRENT_SOURCE_DIR}/order.cmake)
