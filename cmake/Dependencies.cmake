find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tl-expected REQUIRED)

# Wraps a C library that ships no CMake package as the target deps::<name>.
function(sluice_find_c_library name header)
  find_path(${name}_INCLUDE_DIR ${header} REQUIRED)
  find_library(${name}_LIBRARY NAMES ${ARGN} REQUIRED)
  add_library(deps::${name} UNKNOWN IMPORTED)
  set_target_properties(deps::${name} PROPERTIES IMPORTED_LOCATION ${${name}_LIBRARY}
                        INTERFACE_INCLUDE_DIRECTORIES ${${name}_INCLUDE_DIR})
endfunction()

sluice_find_c_library(isal isa-l/erasure_code.h isal)
sluice_find_c_library(sodium sodium.h sodium)
sluice_find_c_library(xxhash xxhash.h xxhash)

# Every host has these, so no package brings them along.
set(sluice_system_libraries "^ld-linux" "^lib(c|m|dl|rt|pthread|gcc_s)[.]so")
if(SLUICE_PORTABLE)
  # The command brings libstdc++ along. A library cannot, as its program may have loaded an older one.
  add_link_options($<$<NOT:$<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>>:-static-libstdc++>)
else()
  list(APPEND sluice_system_libraries "^libstdc..[.]so")
endif()
# Debian's packages whose code is in the client, or comes with it.
set(sluice_client_packages libboost1.81-dev libexpected-dev libfmt-dev libisal2 libsodium23
    libstdc++6 libxxhash0 nlohmann-json3-dev)

function(sluice_install_notices folder component)
  foreach(package ${ARGN})
    install(FILES /usr/share/doc/${package}/copyright DESTINATION ${folder} RENAME ${package}.txt
            COMPONENT ${component} OPTIONAL)
  endforeach()
endfunction()

if(SLUICE_CLIENT_ONLY)
  return()
endif()

find_package(spdlog REQUIRED)
find_package(prometheus-cpp REQUIRED)
sluice_find_c_library(blosc blosc.h blosc)

# The client takes fmt as headers, so that a model needs no further library. All else links fmt and
# spdlog compiled, which saves each batch of files up to half its time: see journal/ci-time.md.
add_library(sluice_node_fmt INTERFACE)
if(SLUICE_PORTABLE)
  add_library(deps::spdlog ALIAS spdlog::spdlog_header_only)
else()
  add_library(deps::spdlog ALIAS spdlog::spdlog)
  target_link_libraries(sluice_node_fmt INTERFACE fmt::fmt)
  target_compile_options(sluice_node_fmt INTERFACE -UFMT_HEADER_ONLY)
endif()

# Where scripts/set-up.sh unpacks libraft.
list(APPEND CMAKE_PREFIX_PATH ${PROJECT_SOURCE_DIR}/build/deps/usr)
sluice_find_c_library(raft raft.h libraft.a)
file(READ ${raft_INCLUDE_DIR}/raft.h raft_header)
# Older releases crash. Later commits have the same version number, but other rules for who frees
# what, so the header itself is compared, without the one line that its configure script writes.
string(REGEX REPLACE "#define RAFT__LEGACY_[a-z]*\n" "" raft_header "${raft_header}")
string(SHA256 raft_digest "${raft_header}")
if(NOT raft_digest STREQUAL "f51dd5771638e485233ad38f726d060186c23a37c66509e82f0ec55205f16084")
  set(refused ${raft_INCLUDE_DIR})
  unset(raft_INCLUDE_DIR CACHE)
  unset(raft_LIBRARY CACHE)
  message(FATAL_ERROR "The libraft in ${refused} is not release 0.22.1. Run "
                      "scripts/fetch-libraft.sh build/deps, or build it as docs/install.md says.")
endif()
