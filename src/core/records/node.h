// The ledger's record of one node.
#pragma once

#include "core/records/tags.h"
#include "protocol/commands.h"

namespace sluice::core {

// What a commit reads comes first, and so shares a cache line.
struct Node {
  NodeId domain = kNoNode;
  NodeId rack = kNoNode;  // See cluster/racks.h.
  bool recovering = false;
  bool draining = false;
  bool dead = false;
  bool removed = true;
  std::uint32_t times_declared_dead = 0;
  std::uint64_t stored_bytes = 0;  // Sums over the steps' shares.
  std::uint64_t resident_bytes = 0;
  std::uint64_t lent_bytes = 0;  // To the ledger.
  NodeInfo info;
  RepairLoad repair;  // As its present process last reported.
  LogIndex repair_reported_at = 0;
  LogIndex on_disk = 0;      // As it last reported.
  LogIndex joined_at = 0;    // For the first time, or after its removal.
  LogIndex returned_at = 0;  // After its last death that reached disk.
  LogIndex listed_at = 0;    // Since when it has been dead, or alive with its present disk.
  LogIndex removed_at = 0;
  LogIndex disk_since = 0;         // When it came with its present disk in place of another.
  std::uint64_t counted_disk = 0;  // Until that is on disk: the one that the disks still count on.
  bool runs_without_disk = false;
  std::string host_alias;  // Another name of its host, under which that counts as a domain.
  std::uint64_t replaced_disk = 0;  // The last one that a process at another address has followed.
  Unsaved<std::uint64_t> flash_bytes_due;  // Its shares of the steps that go to flash.

  [[nodiscard]] const std::string& host() const {
    return host_alias.empty() ? info.host : host_alias;
  }
  [[nodiscard]] std::uint64_t memory_used() const {
    return resident_bytes + lent_bytes + repair.unspilled_bytes;
  }
  [[nodiscard]] NodeState state() const {
    if (removed) return NodeState::kRemoved;
    if (dead) return NodeState::kDead;
    if (draining) return NodeState::kDraining;
    return recovering ? NodeState::kRecovering : NodeState::kUp;
  }
};

}  // namespace sluice::core
