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

if(SLUICE_CLIENT_ONLY)
  return()
endif()

find_package(spdlog REQUIRED)
find_package(prometheus-cpp REQUIRED)

# Where scripts/set-up.sh unpacks libraft.
list(APPEND CMAKE_PREFIX_PATH ${PROJECT_SOURCE_DIR}/build/deps/usr)
sluice_find_c_library(raft raft.h libraft.a)
file(READ ${raft_INCLUDE_DIR}/raft.h raft_header)
string(REGEX MATCH "VERSION_MAJOR ([0-9]+)\n#define RAFT_VERSION_MINOR ([0-9]+)" found "${raft_header}")
if(NOT found OR "${CMAKE_MATCH_1}.${CMAKE_MATCH_2}" VERSION_LESS 0.22)
  set(refused ${raft_INCLUDE_DIR})
  unset(raft_INCLUDE_DIR CACHE)
  unset(raft_LIBRARY CACHE)
  message(FATAL_ERROR "The libraft in ${refused} is older than 0.22, and unsafe. Run "
                      "scripts/fetch-libraft.sh build/deps, or add a newer one to CMAKE_PREFIX_PATH.")
endif()
