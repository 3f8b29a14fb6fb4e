// The replicated state machine: the same entries give the same state on every node. It has no
// I/O, no clock and no randomness, and it sees extents, never payload.
#pragma once

#include <functional>

#include "core/state.h"

namespace sluice::core {

class Ledger {
 public:
  using OnBatch = std::function<void(const Batch&, std::vector<Outcome>)>;

  // Empty, at index 0, until it is restored.
  Ledger() = default;
  explicit Ledger(State state) : state_(std::move(state)) {}

  [[nodiscard]] const State& state() const { return state_; }

  // Applies the next log entry. `on_batch` hears the outcomes of the batches from `origin`, after
  // the whole entry has been applied.
  Changes ApplyEntry(ByteView entry, Incarnation origin, const OnBatch& on_batch);

  [[nodiscard]] Bytes Snapshot() const;
  // Whether it took the snapshot, which it does only if that is ahead.
  [[nodiscard]] Result<bool> Restore(ByteView snapshot);

 private:
  Outcome Execute(Command& command);
  Outcome Execute(StreamCommand& command);

  State state_;
};

}  // namespace sluice::core
