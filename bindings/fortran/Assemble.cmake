# Joins the parts of the Fortran module into the one file that users compile.
#
# The lines between `!<` and `!>` are repeated for each of these that they mention:
#   @dtype@             an element type, which is declared as @type@
#   @number@            the same, but for text
#   @start@, @other@    a form of an optional list of numbers: see sluice_arguments. It is declared
#                       with the kind list_@start@ and with @start_optional@, and a statement that
#                       uses it begins with @if_start@(NAME).
set(dtypes int8 int16 int32 int64 float32 float64 complex64 complex128 bool text)
set(types "integer(c_int8_t)" "integer(c_int16_t)" "integer(c_int32_t)" "integer(c_int64_t)"
          "real(c_float)" "real(c_double)" "complex(c_float_complex)" "complex(c_double_complex)"
          "logical(c_bool)" "character(*)")

function(sluice_repeat_for_forms block list)
  set(text "${${block}}")
  if(NOT text MATCHES "@${list}@")
    return()
  endif()
  set(copies "")
  foreach(form ${ARGN})
    string(REPLACE "@${list}@" ${form} copy "${text}")
    if(form STREQUAL optional)
      string(REPLACE "@${list}_optional@" ", optional" copy "${copy}")
      string(REGEX REPLACE "@if_${list}@(\\([a-z]+\\))" "if (present\\1)" copy "${copy}")
    else()
      string(REGEX REPLACE "@${list}_optional@|@if_${list}@\\([a-z]+\\) " "" copy "${copy}")
    endif()
    string(APPEND copies "${copy}")
  endforeach()
  set(${block} "${copies}" PARENT_SCOPE)
endfunction()

function(sluice_repeat lines result)
  sluice_repeat_for_forms(lines start optional required wide)
  sluice_repeat_for_forms(lines other optional required)
  set(copies "${lines}")
  if(lines MATCHES "@dtype@|@number@")
    set(copies "")
    foreach(dtype type IN ZIP_LISTS dtypes types)
      if(dtype STREQUAL "text" AND lines MATCHES "@number@")
        continue()
      endif()
      set(number ${dtype})
      string(CONFIGURE "${lines}" copy @ONLY)
      string(APPEND copies "${copy}")
    endforeach()
  endif()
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
    sluice_repeat("${CMAKE_MATCH_1}" copies)
    string(REPLACE "${CMAKE_MATCH_0}" "${copies}" text "${text}")
  endwhile()
  # Under -fno-automatic, which old models need, any other procedure's locals would be static.
  string(REGEX REPLACE "\n  (([a-z][a-z0-9_()]* )*(function|subroutine) [a-z0-9_]+\\()"
         "\n  recursive \\1" text "${text}")
  file(CONFIGURE OUTPUT ${output} CONTENT "${text}" @ONLY)
endfunction()
