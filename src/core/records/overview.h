// The part of the ledger that does not grow with streams, steps or ranks. Most parts of a node need
// no more of it.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/era.h"
#include "core/records/node.h"

namespace sluice::core {

// A stretch of the log under one leader. See recovery/lineage.h.
struct Reign {
  std::uint64_t id = 0;
  LogIndex last = 0;
  bool cut_short = false;  // By a salvage, which may lack its later entries.
  LogIndex first = 0;      // 0 if an earlier release began it.
};

// No node deletes the files of steps that the ledger has lost, nor its older copy of the ledger.
struct KeptFiles {
  LogIndex since = 0;
  Generation through{};
};

// See recovery/withheld_steps.h.
struct WithheldSteps {
  Bytes ledger;                   // A snapshot of release 0.3.0's,
  LogIndex version = 0;           // and its index.
  std::set<NodeId> nodes;         // Whose true folders it waits for,
  std::set<std::uint64_t> disks;  // and the ids of those.
  std::set<std::string> served;   // The streams to which it can give nothing back.
  std::map<std::uint64_t, std::vector<Bytes>> arriving;  // Its next entries, by disk.
};

// A node notes beside the cluster file that its disk has replaced another, once that is on disk,
// and before it writes a later entry. Entries after `since` outlast the old disk's return only
// then.
struct UnnotedDisks {
  LogIndex since = 0;
  LogIndex until = 0;  // The note is written by the time that this is on disk.
};

struct Overview {
  LogIndex index = 0;
  // Of every decision so far, so that replicas can be compared at each entry for next to nothing.
  std::uint64_t outcomes_hash = 0;
  StripePolicy policy;
  bool domains_are_hosts = false;
  bool began_on_few_hosts = false;  // Its domains have changed from nodes to hosts.
  // See cluster/racks.h for these three.
  bool by_racks = false;
  std::uint32_t live_breadth = 0;  // 0 unless it goes by racks.
  LogIndex racks_changed_at = 0;   // What was placed before may crowd one.
  std::uint64_t map_version = 0;
  std::vector<Node> nodes;    // By NodeId.
  std::uint32_t members = 0;  // Those that are not removed. 0 in an earlier release's ledger.
  std::uint64_t least_ledger_bytes = 0;  // Of those.
  std::uint64_t flash_spread = 0;        // How many those are, if any has flash, and otherwise 0.
  std::uint64_t lendable_bytes = 0;      // By each of them. See budget/loan.h.
  std::uint64_t loan_bytes = 0;          // For steps,
  std::uint64_t backlog_loan_bytes = 0;  // for those that are settled,
  std::uint64_t dormant_loan_bytes = 0;  // for dormant streams,
  std::uint64_t recall_loan_bytes = 0;   // and for a catalog's return. That one is empty.

  FoundingId founded_as = kUnnamedFounding;
  // See recovery/lineage.h for these two.
  std::set<FoundingId> other_foundings;
  bool may_lack_streams = false;
  Era era = 0;
  LogIndex era_began_at = 0;
  Era salvaged_into = 0;       // The last salvage's era. Another may have begun at the same index.
  Era vouched_since = 0;       // The disks have vouched for every salvage since this era.
  LogIndex disk_due = 0;       // The last entry that must reach disk. See cluster/disk_copies.h.
  LogIndex on_disk = 0;        // The last that is known to have.
  LogIndex rearranged_at = 0;  // The last death, removal, or move of a fragment that goes to flash.
  UnnotedDisks unnoted_disks;
  std::vector<Reign> reigns;    // The last few, oldest first.
  LogIndex disputed_since = 0;  // 0 unless replicas differ. See recovery/disputes.h.
  // See recovery/missing_disks.h for these two.
  GivenUpFoundings given_up;
  std::optional<KeptFiles> kept_files;  // Until `sluice forget`.
  std::optional<WithheldSteps> withheld;
  LogIndex doubted_before = 0;  // Steps from before it are in doubt, until `sluice forget`.

  // A bound on the ledger's memory, without what the backlogs' and dormant streams' loans cover.
  std::uint64_t metadata_bytes = 0;
  std::uint64_t index_bytes = 0;  // The part of the whole for each store's index,
  std::uint64_t page_bytes = 0;   // and for each node's pages of catalogs.

  // 0 on a node that has no ledger yet.
  [[nodiscard]] FoundingId founding() const { return index == 0 ? 0 : founded_as; }
  [[nodiscard]] bool IsOrSucceeds(FoundingId other) const {
    return other == founding() || given_up.contains(other);
  }
  // The index at which it last went on without missing disks, or 0.
  [[nodiscard]] LogIndex LossAcceptedAt() const {
    LogIndex last = 0;
    for (const auto& [earlier, at] : given_up) last = std::max(last, at);
    return last;
  }
  // For all that grows with the cluster, since ids may be far apart.
  [[nodiscard]] std::size_t NodeCount() const { return members != 0 ? members : nodes.size(); }
  [[nodiscard]] std::uint64_t lent_bytes() const {
    return loan_bytes + backlog_loan_bytes + dormant_loan_bytes + recall_loan_bytes;
  }
  // A bound on the memory that the whole ledger takes.
  [[nodiscard]] std::uint64_t whole_bytes() const {
    return metadata_bytes + backlog_loan_bytes + dormant_loan_bytes;
  }
  // The part of that which snapshots hold, and which so takes time to copy or to hash.
  [[nodiscard]] std::uint64_t replicated_bytes() const {
    return whole_bytes() - index_bytes - page_bytes;
  }
  // Whether it is an earlier era, of which this ledger has all that was reported on disk.
  [[nodiscard]] bool Continues(Era earlier) const {
    return vouched_since <= earlier && earlier < era;
  }
  // Null unless the receipt is from the node's present incarnation.
  [[nodiscard]] const Node* FindNode(const Receipt& receipt) const;
  [[nodiscard]] Node* FindNode(const Receipt& receipt);
};

// Nodes that have not been removed. Their ids may be far apart.
[[nodiscard]] std::size_t Members(const Overview& state);

[[nodiscard]] inline std::uint64_t Excess(std::uint64_t bytes, std::uint64_t limit) {
  return bytes - std::min(bytes, limit);
}

}  // namespace sluice::core
