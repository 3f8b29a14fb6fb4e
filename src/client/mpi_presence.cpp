#include "client/mpi_presence.h"

#include <link.h>

#include <string_view>

// Null unless the program is linked with it. An interpreter loads it later, and maybe privately.
extern "C" [[gnu::weak, gnu::visibility("default")]] int PMPI_Initialized(int*);  // NOLINT

namespace sluice::client {

bool HasMpiLibrary() {
  const auto is_mpi = [](dl_phdr_info* library, std::size_t /*size*/, void* /*unused*/) {
    return std::string_view(library->dlpi_name).find("/libmpi") != std::string_view::npos ? 1 : 0;
  };
  return &PMPI_Initialized != nullptr || dl_iterate_phdr(is_mpi, nullptr) != 0;
}

}  // namespace sluice::client
