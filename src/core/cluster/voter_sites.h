// Over what the ledger's votes are spread.
#pragma once

#include <vector>

#include "core/records/overview.h"

namespace sluice::core {

struct VoterSites {
  struct Place {
    NodeId domain = kNoNode;  // A host, or a rack if that is to be survived.
    NodeId group = kNoNode;   // The other of the two.
  };
  std::vector<Place> places;  // By NodeId.
};
// Unless several racks are named, each fifth of a long list of hosts is taken for one.
[[nodiscard]] VoterSites SitesForVoters(const Overview& state);
// How many of those domains the quorum must outlast.
[[nodiscard]] std::size_t VoterLosses(const Overview& state);

}  // namespace sluice::core
