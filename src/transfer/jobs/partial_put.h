// How far a try had got when it was cut short, so that a repeat can go on from there.
#pragma once

#include <map>

#include "base/checksum.h"
#include "base/striping.h"

namespace sluice::transfer {

// Nodes may hold any fragment that was sent. So the repeat goes on only if the bytes of all of
// those are still the same, or one fragment's name would stand for two contents.
struct PartialPut {
  Placement placement;
  std::uint32_t sent = 0;                        // The fragments before this one,
  Digest digest;                                 // and the digest of their bytes.
  std::map<std::uint32_t, Checksum> unanswered;  // Of those, with what each was encoded as.
  std::map<NodeId, Incarnation> receipts;
  Checksum open_stripe = 0;  // The sum of what the fragments of an unfinished one were encoded as.
};

}  // namespace sluice::transfer
