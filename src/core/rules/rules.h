// What each command does to the state. A command that fails changes nothing.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// The stream that a command is about. It may be new, and not yet in the state.
struct StreamContext {
  State& state;
  const std::string& name;
  Stream& stream;
  bool needs_body = false;               // Set, with success returned, when a digest is unknown.
  std::optional<Digest> to_check{};      // Likewise, when index lists must be checked first.
  Tenure tenure = 0;                     // As in Outcome.
  Step first_step = 0;                   // Likewise.
  bool imports = false;                  // The command is an import's.
  std::vector<Unaccepted> unaccepted{};  // As in Outcome.
  bool checks_repeat = false;            // Likewise.

  // Wakes whoever waits on the stream, and has admission look again.
  void Changed() {
    state.changes->streams.insert(name);
    state.changes->room = true;
  }
};

// put_rules.cpp
[[nodiscard]] Status Apply(StreamContext& context, Declare& declare);
[[nodiscard]] Status Apply(StreamContext& context, Commit& commit);

// batch_rules.cpp
[[nodiscard]] Status Apply(StreamContext& context, CommitBatch& batch);

// read_rules.cpp
[[nodiscard]] Status Apply(StreamContext& context, const Pin& pin);
[[nodiscard]] Status Apply(StreamContext& context, const Unpin& unpin);
[[nodiscard]] Status Apply(StreamContext& context, const WithdrawPins& withdrawal);
[[nodiscard]] Status Apply(StreamContext& context, const Delivered& delivery);
[[nodiscard]] Status Apply(StreamContext& context, const Release& release);
[[nodiscard]] Status Apply(StreamContext& context, const Retire& retire);

// writer_rules.cpp
[[nodiscard]] Status Apply(StreamContext& context, const SetWriter& change);
[[nodiscard]] Status Apply(StreamContext& context, const WithdrawWriter& withdrawal);
[[nodiscard]] Status Apply(StreamContext& context, const SetLost& change);

// stream_rules.cpp
[[nodiscard]] Status Apply(StreamContext& context, const CloseStream& close);
[[nodiscard]] Status Apply(StreamContext& context, const Abort& abort);
[[nodiscard]] Status Apply(StreamContext& context, const Rewind& rewind);
[[nodiscard]] Status Apply(StreamContext& context, const Mark& mark);
[[nodiscard]] Status Apply(StreamContext& context, const LapseClaim& lapse);

// late_commands.cpp
[[nodiscard]] Status Apply(StreamContext& context, const EndHold& end);

// upkeep_rules.cpp. Their senders watch the state, so these do nothing rather than fail.
void Apply(State& state, StagedStep& staged, const Expire& expire);
void Apply(State& state, StagedStep& staged, const SetLate& late);
void Apply(State& state, StagedStep& staged, const EndPins& end);
void Apply(State& state, StagedStep& staged, const NoteAwaitedStep& note);
void Apply(State& state, StagedStep& staged, const StartSpill& start);
void Apply(State& state, StagedStep& staged, const CopyAhead& copy);
void Apply(State& state, StagedStep& staged, const Spilled& spilled);
void Apply(State& state, StagedStep& staged, const Fence& fence);
void Apply(State& state, StagedStep& staged, const WriteOff& loss);
void Apply(State& state, StagedStep& staged, const AskAfterPut& question);
void Apply(State& state, StagedStep& staged, const StillReceiving& answer);
void Apply(State& state, StagedStep& staged, const Unspilled& report);
void Apply(State& state, StagedStep& staged, const NoneInMemory& report);
void Apply(State& state, StagedStep& staged, const CopyGone& report);
void Apply(State& state, StagedStep& staged, const Shed& shed);
void Apply(State& state, StagedStep& staged, const Searched& searched);

}  // namespace sluice::core
