// A stream's window: the memory that it needs to go on, whatever other streams do.
//
// It is a number of steps times what one of them takes, and it serves the stream's lowest steps
// that are not out on flash. A program may declare it. Otherwise it is estimated here, and nowhere
// else. grants.h deals memory out to the windows.
#pragma once

#include <boost/container/small_vector.hpp>

#include "core/records/state.h"
#include "core/windows/price.h"

namespace sluice::core {

// Which parts of all windows are left out last, if memory cannot hold them all.
enum class Precedence : std::uint8_t {
  kGranted,     // A declared window, once its stream has started.
  kFirst,       // One step.
  kNeeded,      // A second step, where the stream may not go on without it.
  kDeclared,    // A declared window, before its stream starts.
  kAbandoned,   // The window of a stream whose oldest step has expired with no put.
  kSmallPuts,   // In case the stream's very first step is cut finely.
  kSecond,      // A step to fill while the first is read.
  kThird,       // A step after those, for the same reasons as a second.
  kRemembered,  // As many steps as a consumer has had open before.
};

struct Window {
  struct Part {
    Precedence precedence = Precedence::kFirst;
    std::int64_t bytes = 0;
    std::int64_t filled = 0;  // By the stream's steps.
    // Nothing can be read without it, so the reserve for a lost host may have to hold it.
    bool needed = false;
    bool for_gap = false;  // It is for a missing step, so later ones do not fill it.

    [[nodiscard]] std::int64_t empty() const { return bytes - filled; }
  };

  std::int64_t step_bytes = 0;
  std::int64_t firm_bytes = 0;  // The declared steps, or two. Any more is only a guess.
  std::int64_t filled = 0;      // Of all its parts.
  boost::container::small_vector<Part, 3> parts{};  // By precedence.
  std::optional<Generation> first_step{};           // That has room in memory, or waits for it.
  bool oldest_waits = false;                        // For room, and readers need it next.
  bool abandoned = false;                           // Its oldest step has expired with no put.
  bool ended = false;                               // It is only what the stream has left behind.
  // How much more it would need if its steps were as large as any before. That binds only backlogs.
  std::int64_t headroom = 0;
  // With no margins: its floor in steps as large as any before, and that or its usual two steps.
  std::int64_t least = 0;
  std::int64_t usual = 0;
  std::int64_t margin = 0;  // The part of its floor that is only in case a host is lost.
  // For its floor's records, if they are like the last or like the largest. See loan_price.h.
  std::int64_t loan = 0;
  std::int64_t largest_loan = 0;
};

// Works out windows for one state.
class Windows {
 public:
  explicit Windows(const State& state) : state_(state), prices_(state) {}
  [[nodiscard]] Window Of(const Stream& stream, std::int64_t cap = kNoCap,
                          Margins margins = Margins::kStay) const;

 private:
  const State& state_;
  Prices prices_;
};

// The streams that a writer or a reader has come to, and whose steps are of unknown size.
[[nodiscard]] std::vector<std::string_view> StreamsOfUnknownSize(const State& state);
// There are no more of those. It takes no walk.
[[nodiscard]] inline std::int64_t MostOfUnknownSize(const State& state) {
  return state.unknown_sizes.value + std::ssize(state.awaited_streams);
}
// The steps of its window, as declared or as far as its past shows them, and one for each
// subscriber that may skip.
[[nodiscard]] std::uint32_t WindowSteps(const Stream& stream);
// How many steps one consumer has open, if those are all that come before this one. Otherwise 0.
[[nodiscard]] std::uint32_t OpenBefore(const State& state, const Stream& stream, Step step);

// For a new step.
void NoteDeclaredWindow(Stream& stream, const Declaration& declaration);
// The consumer has pinned this step.
void NoteOpenSteps(const State& state, Stream& stream, const Consumer& consumer, Step step);
// After any change to the stream: keeps the state's sum of windows, and takes an ended one's grant.
void ReckonWindow(State& state, Stream& stream);
// Only the sum, which no snapshot has.
void CountWindow(State& state, Stream& stream);
// All windows together have no more room empty. It takes no walk.
[[nodiscard]] std::int64_t MostKeptForWindows(const State& state);

// The memory that the step fills, or has reserved. Once it has been evicted, a dead node's part
// does not count: no spill can free that, and repair passes it on to flash.
[[nodiscard]] std::int64_t HeldBy(const Overview& state, const StagedStep& staged);
[[nodiscard]] std::int64_t HeldBy(const State& state, const Stream& stream);

// Whether a stream of that name may yet have steps, and nothing says how large.
[[nodiscard]] bool HasUnknownSize(const State& state, const std::string& name);

}  // namespace sluice::core
