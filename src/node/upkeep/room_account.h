// Lends the ledger its part of the arena, and tells it of the room that its own count misses.
#pragma once

#include <memory>
#include <optional>

#include "node/replication/proposer.h"
#include "store/store.h"

namespace sluice::node {

class RoomAccount {
 public:
  RoomAccount(const Self& self, const core::Overview& state, store::Store& store,
              Proposer& proposer)
      : self_(self), state_(state), store_(store), proposer_(proposer) {}

  // Moves the loan towards what the ledger counts.
  void Lend();
  // A peer's message may be the snapshot of a ledger that has borrowed far more than this replica
  // knows. Lends at once what its copies would take, for as long as the result is kept.
  [[nodiscard]] std::shared_ptr<const void> LendForMessage(std::uint64_t bytes);
  // The same for heap beside the ledger's.
  [[nodiscard]] std::shared_ptr<const void> LendBesideLedger(std::uint64_t bytes);
  [[nodiscard]] bool LoanHasChanged() const { return state_.lent_bytes() != lent_bytes_; }
  // Adds to `load` the memory that the system withholds.
  void Report(core::RepairLoad load);
  // Every put and free changes those a little, and each report is an entry in the log.
  [[nodiscard]] std::uint64_t LeastSplintersReported() const {
    return self_.info.memory_bytes / 64;
  }

  void NoteRefusal() { refused_at_ = self_.loop.Now(); }
  // When the store last had no room for a fragment.
  [[nodiscard]] std::optional<Instant> refused_at() const { return refused_at_; }
  [[nodiscard]] std::uint64_t UsedBytes() const { return store_.Usage().memory_used; }
  [[nodiscard]] std::uint64_t FreeBytes() const;
  [[nodiscard]] bool Full() const;

 private:
  [[nodiscard]] std::shared_ptr<const void> LendInAll(std::uint64_t wanted);
  const Self& self_;
  const core::Overview& state_;
  store::Store& store_;
  Proposer& proposer_;

  std::optional<std::uint64_t> lent_bytes_;  // As the store was last told.
  std::uint64_t withheld_bytes_ = 0;         // Beyond that: the system will not give them back.
  std::optional<Instant> refused_at_;
  std::weak_ptr<std::uint64_t> lent_for_messages_;
  bool reporting_ = false;
  Pace reports_;
  Pace warnings_;
};

}  // namespace sluice::node
