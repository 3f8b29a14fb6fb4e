// Speaks for this node's folder, if release 0.3.0 went on without it. See
// core/recovery/withheld_steps.h.
#pragma once

#include <optional>

#include "node/replication/disk_copy.h"

namespace sluice::node {

class TrueFolder {
 public:
  TrueFolder(const Self& self, const core::Overview& state, const Feed& feed, Proposer& proposer,
             DiskCopy& disk_copy)
      : self_(self), state_(state), feed_(feed), proposer_(proposer), disk_copy_(disk_copy) {}

  void Tick();
  // The node must not join meanwhile, which would replace its copy of the ledger.
  [[nodiscard]] bool MayHaveToSpeak() const {
    return state_.withheld && state_.withheld->version != nothing_to_add_to_ &&
           state_.FindNode(self_.receipt()) == nullptr;
  }

 private:
  void Speak(const Result<Bytes>& copy);
  void GiveUpIfConsented();

  const Self& self_;
  const core::Overview& state_;
  const Feed& feed_;
  Proposer& proposer_;
  DiskCopy& disk_copy_;

  LogIndex nothing_to_add_to_ = 0;  // A version of the withheld steps.
  std::size_t under_way_ = 0;
  std::optional<Instant> all_run_since_;
  Pace reads_;
  Pace warnings_;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node
