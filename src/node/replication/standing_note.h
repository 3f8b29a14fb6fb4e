// What a node must remember until the next verdict on the replicas, so that a restart cannot turn
// a copied or disputed state into a witness. It is a small file beside the ledger's copy.
#pragma once

#include <set>

#include "io/directory.h"
#include "node/replication/peers.h"

namespace sluice::node {

class StandingNote {
 public:
  static constexpr const char* kName = "ledger.standing";

  enum class Origin : std::uint8_t {
    kOwn,
    kCopied,   // The replica has taken another's snapshot, or is about to.
    kSkipped,  // It has kept its state, and done without some entries of a dispute.
  };

  // What a copy of the ledger on disk says of its own state, since a write of the note may fail.
  struct Mark {
    Origin origin = Origin::kOwn;
    NodeId shares_with = kNoNode;  // As in core::StateHash.
    bool operator==(const Mark&) const = default;
  };

  struct Facts {
    Origin origin = Origin::kOwn;
    std::set<NodeId> parties{};  // The voters that were seen to differ.
    bool operator==(const Facts&) const = default;
  };

  // `disk_loop` is DiskCopy's, so a note is written before any later copy of the ledger.
  StandingNote(io::Loop& loop, io::Directory& directory, io::Loop& disk_loop, std::uint64_t owner)
      : loop_(loop), directory_(directory), disk_loop_(disk_loop), owner_(owner) {}

  [[nodiscard]] Result<Facts> Load();
  // Writes them if they have changed. A write that failed is repeated by a later call.
  void Keep(const Facts& facts);

 private:
  io::Loop& loop_;
  io::Directory& directory_;
  io::Loop& disk_loop_;
  const std::uint64_t owner_;

  Facts posted_;
  bool failed_ = false;
  Pace retries_;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node
