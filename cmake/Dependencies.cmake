find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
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
sluice_find_c_library(raft raft.h libraft.a)
