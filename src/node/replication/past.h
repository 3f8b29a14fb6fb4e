// What is known of a cluster's past without its ledger, and decides whether empty nodes found it.
#pragma once

#include <map>
#include <set>

#include "base/era.h"
#include "base/striping.h"
#include "protocol/history_commands.h"
#include "wire/founding_end.h"

namespace sluice::node {

// Whether the node's memory may still be on its host, where this process cannot see it.
enum class UnseenMemory : std::uint8_t {
  kNone,
  kAfterStop,  // Its last process stopped in good order.
  kAfterCrash,
};

struct Past {
  // The records that would be in `foundings` cannot be missing or out of date, since whatever
  // starts this node has made the cluster file too.
  bool known = true;
  // False if nothing but its own folder, which may be missing, could tell it of a founding.
  bool would_recall = true;
  std::set<FoundingId> foundings{};  // By the node's record, and the one beside the cluster file.
  wire::FoundingEnd ended{};
  bool has_left = false;       // An earlier process was removed from this cluster, and so saw it.
  FoundingId last_served = 0;  // By the record beside the cluster file alone.
  core::Landmark on_disk{};    // Of that founding, by the same record. Usually empty.
  bool is_new_job = false;     // So the nodes that joined the last one need not start again.
  // The nodes that the cluster file lacks, but whose notes beside it show that they have joined.
  std::map<FoundingId, std::map<NodeId, Address>> unlisted{};
  UnseenMemory unseen_memory = UnseenMemory::kNone;
};

}  // namespace sluice::node
