# Users get the parts joined into one file, sluice.f90, and compile it with their own compiler.
set(parts c_api.f90 status.f90 pieces.f90 arrays.f90 handles.f90 sluice.f90)
set(source ${PROJECT_BINARY_DIR}/fortran/sluice.f90)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/fortran)
add_custom_command(OUTPUT ${source} COMMAND ${CMAKE_COMMAND} -E cat ${parts} > ${source}
                   DEPENDS ${parts} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
add_custom_target(sluice_fortran_source ALL DEPENDS ${source})

if(CMAKE_Fortran_COMPILER)
  add_library(sluice_fortran STATIC ${parts})
  add_library(Sluice::fortran ALIAS sluice_fortran)
  set_target_properties(sluice_fortran PROPERTIES Fortran_MODULE_DIRECTORY modules)
  target_include_directories(sluice_fortran INTERFACE ${CMAKE_CURRENT_BINARY_DIR}/modules)
  target_link_libraries(sluice_fortran PUBLIC Sluice::sluice)
endif()
