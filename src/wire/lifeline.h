// The way by which a client can renew its lease when its gateway fails it. Most voters answer
// whenever there is a leader, so a client that calls them all is heard. The leader's pulses carry
// this to every node, and their pongs to every client.
#pragma once

#include <vector>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::wire {

struct Lifeline {
  std::vector<NodeId> voters;
  // A client calls them at a random moment within this time, and no more often. It grows with the
  // number of clients, so that all of them together cannot swamp the voters.
  Timeout spread{};
};

}  // namespace sluice::wire
