// The parts of a store that its data servers use.
#pragma once

#include <atomic>

#include "store/fragment_index.h"
#include "store/local_scratch.h"
#include "store/read_service.h"

namespace sluice::store {

struct DataPath {
  FragmentIndex& index;
  ReadService reads;
  LocalScratchQuota local_scratch;
  std::atomic<std::uint64_t> received_bytes = 0;
  std::atomic<std::uint64_t> sent_bytes = 0;
};

}  // namespace sluice::store
