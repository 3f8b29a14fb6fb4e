// Keeps a large declaration from being logged once for each gateway that is given it. Every copy
// would go to every node, and on slow links its callers would try other gateways meanwhile.
#pragma once

#include <map>

#include "core/records/state.h"

namespace sluice::node {

class LoggedBodies {
 public:
  explicit LoggedBodies(const core::State& state) : state_(state) {}

  // For a batch of the entry at `index`. Leaves out the declarations that the ledger has, or will
  // have by then. If it turns out not to, the command's outcome asks for the body.
  void Trim(Bytes& batch, LogIndex index);

 private:
  const core::State& state_;
  std::map<Digest, LogIndex> unapplied_;
};

}  // namespace sluice::node
