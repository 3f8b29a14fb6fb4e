# What `sluice run --netcdf` shares with the layer.
file(GLOB sources CONFIGURE_DEPENDS settings/*)
add_library(sluice_netcdf_settings STATIC ${sources})
sluice_unity(sluice_netcdf_settings)
target_include_directories(sluice_netcdf_settings PUBLIC .)
target_link_libraries(sluice_netcdf_settings PUBLIC sluice_dataset)

# The layer needs netCDF's headers, but finds the library in the program that it is loaded into.
find_path(SLUICE_NETCDF_INCLUDE_DIR netcdf_dispatch.h)
if(NOT SLUICE_NETCDF_INCLUDE_DIR)
  message(WARNING "The netCDF layer is left out: it needs the headers of netCDF 4.9 or 4.10")
  return()
elseif(SLUICE_SANITIZER)
  return() # A program that was built without the sanitizer cannot load it.
endif()

file(GLOB sources CONFIGURE_DEPENDS layer/* format/*)
add_library(sluice_netcdf_layer MODULE ${sources})
sluice_unity(sluice_netcdf_layer)
target_include_directories(sluice_netcdf_layer SYSTEM PRIVATE ${SLUICE_NETCDF_INCLUDE_DIR})
target_link_libraries(sluice_netcdf_layer PRIVATE sluice_netcdf_settings sluice_core ${CMAKE_DL_LIBS})
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_link_options(sluice_netcdf_layer PRIVATE LINKER:--version-script=${exports} LINKER:--gc-sections
                    LINKER:--as-needed LINKER:--no-undefined LINKER:-z,nodelete)
set_target_properties(sluice_netcdf_layer PROPERTIES PREFIX "" OUTPUT_NAME netcdf_layer LINK_DEPENDS ${exports}
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/sluice)

add_library(sluice_netcdf SHARED preload.c preload_copies.c)
target_link_libraries(sluice_netcdf PRIVATE Threads::Threads ${CMAKE_DL_LIBS})
add_dependencies(sluice_netcdf sluice_netcdf_layer)
