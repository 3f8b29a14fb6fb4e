// The replicated state machine: the same entries give the same state on every node. It has no
// I/O, no clock and no randomness, and it sees extents, never payload.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "core/records/state.h"
#include "core/recovery/earlier_ledger.h"
#include "core/recovery/salvage.h"

namespace sluice::core {

// The outcomes of one batch's commands, in order.
struct Answered {
  std::uint64_t serial = 0;
  std::vector<Outcome> outcomes;
};

struct Applied {
  Changes changes;
  std::vector<Answered> answered;
  bool had_commands = false;          // Apart from those that compare replicas.
  std::optional<std::uint64_t> hash;  // Of the whole state, if the entry asked for it.
  std::vector<StateHash> hashes;
  std::uint64_t time_us = 0;  // The entry's, if it has one.
};

// A log entry of these encoded batches. It starts with the ledger's format, and ends with its
// leader's time unless that is 0. No rule reads the time: see node/history/log_clock.h.
[[nodiscard]] Bytes EntryOf(std::vector<Bytes> batches, std::uint64_t time_us = 0);

[[nodiscard]] Result<std::unique_ptr<EarlierLedger>> NoMigration(ByteView snapshot);

class Ledger {
 public:
  using OnLoan = std::function<void(std::uint64_t bytes)>;
  enum class Arrival : std::uint8_t { kNone, kTaken, kTied };

  // Empty, at index 0, until it is restored.
  // `on_loan` is told what it borrows: before a snapshot is unpacked, and after an entry raises it.
  // `on_steps_known` is called halfway through a later snapshot of the same history, when the state
  // has no lookups yet. Those may need the memory of the steps that have ended meanwhile.
  explicit Ledger(Migration migration = NoMigration, OnLoan on_loan = nullptr,
                  std::function<void()> on_steps_known = nullptr)
      : migration_(migration),
        on_loan_(std::move(on_loan)),
        on_steps_known_(std::move(on_steps_known)) {}
  explicit Ledger(State state) : state_(std::move(state)) {}

  // While an earlier release's entries are being applied, it has only its Overview.
  [[nodiscard]] const State& state() const { return state_; }
  // Brings the rest up to date. Only entries of the present format may follow, and the first of
  // those does this by itself.
  void EndMigration();
  [[nodiscard]] bool migrating() const { return earlier_ != nullptr; }

  // Applies the next log entry, and answers its batches from `origin`. One that cannot be decoded
  // ends the process. A node encodes each command anew, so no client can cause that.
  Applied ApplyEntry(ByteView entry, Incarnation origin);

  [[nodiscard]] Bytes Snapshot() const;
  // Whether it took the snapshot, which it does only if that is ahead.
  [[nodiscard]] Result<bool> Restore(ByteView snapshot);
  // The same, for a state that is no copy of another's. If a salvage has found the witnesses of its
  // very entry to tie, it only skips to the snapshot.
  [[nodiscard]] Result<Arrival> RestoreWitness(ByteView snapshot);
  // Takes it, wherever it stands.
  [[nodiscard]] Status Replace(ByteView snapshot);
  // It borrows for the copy too.
  [[nodiscard]] Ledger Copy() const;
  // Whether it has come as far as the snapshot without taking it. See recovery/disputes.h.
  [[nodiscard]] bool SkipTo(ByteView snapshot);
  // See recovery/salvage.h.
  void Salvage(const NewEra& era);

 private:
  [[nodiscard]] bool HasReached(ByteView snapshot) const;
  // Takes the snapshot, and returns that of the state which it had.
  [[nodiscard]] Result<Bytes> Exchange(ByteView snapshot);
  // It is left empty if this fails.
  [[nodiscard]] Status Unpack(ByteView snapshot);
  // These two return whether all of it could be decoded.
  [[nodiscard]] bool ApplyBatches(ByteView entry, Incarnation origin, Applied& applied);
  [[nodiscard]] bool ApplyBatch(ByteView batch, Incarnation origin, Applied& applied);
  Outcome Execute(Command& command, Applied& applied);
  Outcome Execute(StreamCommand& command);

  Migration migration_ = NoMigration;
  OnLoan on_loan_;
  std::function<void()> on_steps_known_;
  std::unique_ptr<EarlierLedger> earlier_;
  State state_;
};

}  // namespace sluice::core
