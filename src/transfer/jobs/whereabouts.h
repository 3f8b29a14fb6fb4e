// Where a get's puts are now, as far as its caller has learnt since the get began. Any thread may
// use it.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/striping.h"

namespace sluice::transfer {

class Whereabouts {
 public:
  void Note(Placement placement) {
    auto shared = std::make_shared<const Placement>(std::move(placement));
    const std::scoped_lock lock(mutex_);
    placements_[shared->put] = shared;
  }
  // Null if nothing has been learnt.
  [[nodiscard]] std::shared_ptr<const Placement> Of(PutId put) const {
    const std::scoped_lock lock(mutex_);
    const auto found = placements_.find(put);
    return found == placements_.end() ? nullptr : found->second;
  }

 private:
  mutable std::mutex mutex_;
  std::map<PutId, std::shared_ptr<const Placement>> placements_;
};

}  // namespace sluice::transfer
