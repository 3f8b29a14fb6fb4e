// Counts what the store holds of one step, and sets it against the step's placements.
//
// A large step is counted over many turns, between which the ledger and the store may change. So a
// fragment is judged in the turn in which it is seen, and sums are trusted only if they are exact.
#pragma once

#include <map>
#include <vector>

#include <boost/unordered/unordered_flat_set.hpp>

#include "node/upkeep/mover.h"

namespace sluice::node {

// One that is not is rebuilt like a missing one. While flash hangs, no copy there counts.
[[nodiscard]] bool IsReadable(const store::HeldFragment& fragment, bool flash_hung);

// The copies that are kept here, though they are placed on other nodes.
struct ForeignCopies {
  boost::unordered_flat_set<std::uint64_t> marks;  // See core::FragmentMark.
  Mover::Pending moves;
};

struct Stock {
  // These are of the readable fragments that are placed here. While the catalog is away, that is
  // taken to be all but the foreign ones, and `marks` shows whether it is so.
  std::size_t fragments = 0;
  std::uint64_t bytes = 0;
  std::uint64_t unspilled_bytes = 0;
  std::uint64_t marks = 0;

  std::size_t fragments_seen = 0;
  std::uint64_t foreign_bytes = 0;
  std::map<PutId, std::size_t> uncommitted;

  [[nodiscard]] std::uint64_t on_flash_bytes() const { return bytes - unspilled_bytes; }
};

class Stocktaking {
 public:
  // What is known of the node's flash, as it begins.
  struct Flash {
    bool hung = false;
    bool scanning = false;  // As Store::Scanning.
    bool all_read = false;  // No file that is unread can hold any of the step.
  };

  Stocktaking(store::Store& store, NodeId self, const core::StagedStep& staged, Flash flash);

  // Each looks at up to `most` more. The first drops those that no put can claim any more, and adds
  // the foreign ones to `foreign`. The second is for a step whose catalog is away.
  store::Walked Advance(const core::StagedStep& staged, std::size_t most,
                        std::vector<store::HeldFragment>& foreign);
  store::Walked AdvanceBlind(const core::StagedStep& staged, std::size_t most,
                             const ForeignCopies& foreign);

  // False once the catalog has left or returned.
  [[nodiscard]] bool CanGoOn(const core::StagedStep& staged) const;
  // Some of the step's fragments have been rebuilt, spilled or found bad.
  void NoteStoreChanged() { store_changed_ = true; }
  // Whether one turn would have given the same sums.
  [[nodiscard]] bool IsExact(const core::StagedStep& staged) const;
  // Of the bytes that were placed here throughout.
  [[nodiscard]] std::uint64_t MissingBytes(const core::StagedStep& staged) const;

  [[nodiscard]] const Stock& stock() const { return stock_; }
  [[nodiscard]] const Flash& flash() const { return flash_; }

 private:
  void Count(const store::HeldFragment& fragment);

  store::Store& store_;
  NodeId self_;
  Flash flash_;
  std::uint64_t share_bytes_;  // These three are as it began.
  LogIndex moved_at_;
  core::CatalogPlace catalog_;
  bool store_changed_ = false;
  store::WalkCursor cursor_;
  Stock stock_;
};

}  // namespace sluice::node
