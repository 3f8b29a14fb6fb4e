// Reading: see DataPath::Get.
#pragma once

#include "transfer/stripes/context.h"

namespace sluice::transfer {

using SharedGetJob = std::shared_ptr<const GetJob>;
struct GetTurn {
  SharedGetJob job;           // After null, the get does nothing more.
  bool first_copies = false;  // Of a mirror it reads the first, unless that is in trouble.
};
// Is asked, when a get's turn has come, which job to run in its place. It destroys no transfer.
using OnTurn = std::function<GetTurn()>;

[[nodiscard]] std::unique_ptr<Job> StartGet(Context& context, SharedGetJob job,
                                            DataPath::Done<void> done, OnTurn on_turn = {});

// A get that fails this does so when its turn comes.
[[nodiscard]] Status CheckGet(const GetJob& job);
// A get from many puts loads its host's link by its packets, and must queue however small it is.
[[nodiscard]] std::uint64_t BytesToFetch(const GetJob& job);

}  // namespace sluice::transfer
