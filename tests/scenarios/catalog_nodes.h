// Plays the leader's policy for catalogs, and the holders of their pages.
#pragma once

#include "node/leader/catalog_policy.h"
#include "scenarios/rig.h"

namespace sluice::test {

class CatalogNodes {
 public:
  explicit CatalogNodes(Rig& rig, const node::CatalogLimits& limits = {})
      : rig_(rig), state_(rig.state()), policy_(state_, limits) {}

  std::vector<core::Command> Commands();
  void Settle(int rounds = 8);

 private:
  Rig& rig_;
  const core::State& state_;
  node::CatalogPolicy policy_;
  Instant now_{1s};
  std::map<std::pair<Generation, LogIndex>, Bytes> written_;
};

}  // namespace sluice::test
