set(SLUICE_SANITIZER "" CACHE STRING "address (with undefined behaviour), thread, or nothing")

if(SLUICE_SANITIZER STREQUAL "address")
  # The vptr check opens a pipe, so it accuses sound code in a process that is out of descriptors.
  set(sanitize -fsanitize=address,undefined -fno-sanitize=vptr -fno-sanitize-recover=all)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
elseif(SLUICE_SANITIZER STREQUAL "thread")
  set(sanitize -fsanitize=thread)
elseif(SLUICE_SANITIZER)
  message(FATAL_ERROR "SLUICE_SANITIZER is address or thread, not ${SLUICE_SANITIZER}")
endif()

if(SLUICE_SANITIZER)
  add_compile_options(${sanitize} -O1 -g1 -fno-omit-frame-pointer)
  add_link_options(${sanitize})
  # For tests of resident size, which a sanitizer's shadow memory makes meaningless.
  add_compile_definitions(SLUICE_SANITIZED)
endif()
