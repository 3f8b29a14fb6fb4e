// How a put that must queue for its host's budget lets its caller join it with others.
#pragma once

#include <optional>
#include <vector>

#include "transfer/jobs/transfer.h"

namespace sluice::transfer {

// Is called from within the data path, so it must neither start nor destroy a transfer.
class Combiner {
 public:
  struct Turn {
    bool is_wanted = true;  // If not, the put stores nothing and never ends.
    // Stored in place of the put's own, unless there are none.
    std::vector<PutJob::Part> parts{};
  };
  // What the host's queue allows for.
  struct Capacity {
    std::uint64_t carriers = 1;  // At work at once.
    std::uint64_t bytes = 0;     // For each.
  };

  // Asked at the start. Only a few such puts of a host work at once, so that the others gather.
  [[nodiscard]] virtual bool ExpectsCompany() const = 0;
  // Now and then while the put waits behind so many bytes. If it returns true, the put goes before
  // the others of its step.
  [[nodiscard]] virtual bool OnHeld(std::uint64_t bytes_ahead) = 0;
  // Once. Nothing follows it.
  [[nodiscard]] virtual Turn OnTurn(Capacity capacity) = 0;

 protected:
  ~Combiner() = default;
};

}  // namespace sluice::transfer
