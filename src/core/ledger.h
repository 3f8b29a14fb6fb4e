// The replicated state machine: the same entries give the same state on every node. It has no
// I/O, no clock and no randomness, and it sees extents, never payload.
#pragma once

#include <vector>

#include "core/state.h"

namespace sluice::core {

// The outcomes of one batch's commands, in order.
struct Answered {
  std::uint64_t serial = 0;
  std::vector<Outcome> outcomes;
};

struct Applied {
  Changes changes;
  std::vector<Answered> answered;
};

class Ledger {
 public:
  // Empty, at index 0, until it is restored.
  Ledger() = default;
  explicit Ledger(State state) : state_(std::move(state)) {}

  [[nodiscard]] const State& state() const { return state_; }

  // Applies the next log entry, and answers its batches from `origin`.
  Applied ApplyEntry(ByteView entry, Incarnation origin);

  [[nodiscard]] Bytes Snapshot() const;
  // Whether it took the snapshot, which it does only if that is ahead.
  [[nodiscard]] Result<bool> Restore(ByteView snapshot);
  // See salvage.h.
  void Salvage(std::uint64_t era);

 private:
  void ApplyBatch(ByteView batch, Incarnation origin, std::vector<Answered>& answered);
  Outcome Execute(Command& command);
  Outcome Execute(StreamCommand& command);

  State state_;
};

}  // namespace sluice::core
