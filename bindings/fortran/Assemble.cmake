# Joins the parts of the Fortran module into the one file that users compile.
#
# The lines between `!<` and `!>` are repeated for each element type, with @dtype@ and @type@ set.
# If they mention @index@, they are also repeated for both kinds of index. Only the first kind is
# @optional@, so that a call without indices matches just one procedure.
set(dtypes int8 int16 int32 int64 float32 float64 complex64 complex128 bool)
set(types "integer(c_int8_t)" "integer(c_int16_t)" "integer(c_int32_t)" "integer(c_int64_t)"
          "real(c_float)" "real(c_double)" "complex(c_float_complex)" "complex(c_double_complex)"
          "logical(c_bool)")

function(sluice_repeat_for_types block result)
  if(block MATCHES "@index@")
    string(REPLACE "@index@" int32 narrow "${block}")
    string(REPLACE "@optional@" ", optional" narrow "${narrow}")
    string(REPLACE "@index@" int64 wide "${block}")
    string(REPLACE "@optional@" "" block "${narrow}${wide}")
  endif()
  set(copies "")
  foreach(dtype type IN ZIP_LISTS dtypes types)
    string(CONFIGURE "${block}" copy @ONLY)
    string(APPEND copies "${copy}")
  endforeach()
  set(${result} "${copies}" PARENT_SCOPE)
endfunction()

function(sluice_assemble output)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${ARGN})
  set(text "! Sluice ${PROJECT_VERSION}, generated from bindings/fortran. Programs `use sluice`.\n")
  foreach(part ${ARGN})
    file(READ ${part} contents)
    string(APPEND text "\n${contents}")
  endforeach()
  while(text MATCHES " *!<\n(([^!]|![^>])*\n) *!>\n")
    sluice_repeat_for_types("${CMAKE_MATCH_1}" copies)
    string(REPLACE "${CMAKE_MATCH_0}" "${copies}" text "${text}")
  endwhile()
  # Under -fno-automatic, which old models need, any other procedure's locals would be static.
  string(REGEX REPLACE "\n  (([a-z][a-z0-9_()]* )*(function|subroutine) [a-z0-9_]+\\()"
         "\n  recursive \\1" text "${text}")
  file(CONFIGURE OUTPUT ${output} CONTENT "${text}" @ONLY)
endfunction()
