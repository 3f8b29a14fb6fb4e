// Speaks for this node's disk, if a salvage has missed it (core/membership/withheld.h).
#pragma once

#include <map>
#include <vector>

#include "core/state.h"
#include "node/replication/proposer.h"

namespace sluice::node {

class Voucher {
 public:
  // `state` is what the node's copy on disk has, and nothing else yet.
  Voucher(const Self& self, const core::State& state, const Feed& feed, Proposer& proposer);

  // Returns whether it has said all that it has to. That must be ahead of the node's joining, which
  // replaces the copy.
  [[nodiscard]] bool Tick();

 private:
  [[nodiscard]] std::vector<const core::Buffer*> WithheldAt(LogIndex salvage) const;
  void TellFromCopy(core::Vouch& vouch) const;

  const Self& self_;
  const core::State& state_;
  const Feed& feed_;
  Proposer& proposer_;

  const LogIndex copied_through_;
  std::map<Generation, std::vector<core::GroupProgress>> lasting_;  // In that copy.
};

}  // namespace sluice::node
