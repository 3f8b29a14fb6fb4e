// A step has one run. Names say which, and a client that was given none is a run by itself.
//
// A run adds to another's step once it has repeated all of that, so that
// whoever is refused leaves the step as its own run can finish it. Until then:
//
// | The part that it owes is of                     | Its put                                |
// |-------------------------------------------------|----------------------------------------|
// | The put's own rank, here or in an earlier step  | Is refused                             |
// | A rank that the put's own process has open      | Is taken, lest it wait for itself. See |
// |                                                 | repeats.h                              |
// | Any other rank                                  | Waits for a while, and is then refused |
// | No rank, since it is a shared value             | Is taken, unless it is the last seal   |
//
// A put of fixed pieces alone is taken too, since a new writer must give those before it can know
// where its predecessor had them.
//
// Scripts take no ranks, so those of one launch may have begun later steps before one is refused.
// That one is told a joint name, which stands for each of its runs in the steps that they began.
//
// An unnamed client fills its steps alone. It inherits another's, with no repeat, if it has opened
// all the ranks that have parts there, and that one is dead. The proof is that a fenced writer's
// lease lapses before it is told of the fence. A renewal proves nothing, since it may have been on
// its way.
#pragma once

#include <string>

#include "core/records/state.h"
#include "core/steps/repeats.h"

namespace sluice::core {

[[nodiscard]] Status CheckRunName(const std::string& name);

// For an open that is about to replace the rank's lease.
void NoteSuccession(Stream& stream, const SetWriter& open);
// Does nothing unless that writer is in `fenced`. One that has ended counts as dead.
void NoteFateOfFenced(State& state, Stream& stream, Rank rank, Token token, bool alive);

// What the rules need to know of a put's writer. Every commit makes one, so it copies no name.
struct Putter {
  Rank rank = 0;
  std::string_view run;
  bool unnamed = false;
  bool unnamed_script = false;
  LogIndex opened_at = 0;   // 0 without a lease.
  bool only_fixed = false;  // Its put has only pieces of fixed arrays, and does not seal.
};
[[nodiscard]] Putter PutterOf(const Stream& stream, Rank rank, const Author& author);
// A script with a joint name takes that of the step's run, if it stands for that.
[[nodiscard]] Putter ActingIn(const StagedStep* staged, Putter putter);

// Why a put may not add to a step.
struct Objection {
  Error refusal;
  Timeout patience{};  // It is worth waiting so long, and anew whenever `progress` changes.
  std::uint64_t progress = 0;

  [[nodiscard]] Error WhileWaiting() const { return {Code::kNotYet, refusal.message}; }
};
// The step need not have been declared.
[[nodiscard]] std::optional<Objection> ObjectionTo(const State& state, const Stream& stream,
                                                   Step step, const Putter& putter);

// For a put that only repeats. A rank's seal comes after all its other puts.
[[nodiscard]] Status CheckRepeat(const StagedStep& staged, const Putter& putter,
                                 const RunsPart& part);

// For any commit. A run's last seal comes after all its shared values.
[[nodiscard]] Status CheckSharedGiven(const StagedStep& staged, const Putter& putter,
                                      const RunsPart& part);

// Just before a put that met no objection adds to the step.
void NoteAuthor(State& state, StagedStep& staged, const Putter& putter);
void NoteRepeat(State& state, StagedStep& staged, const Putter& putter, const RunsPart& part);

// What to do about a step that a run has come to, and does not repeat.
[[nodiscard]] std::string HowToGoOn(const StagedStep& staged, std::string_view joint_name = {});

}  // namespace sluice::core
