// What the ranks of one machine share: barriers, measurements and the first failure.
// No array's data passes through it.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "harness/bell.h"
#include "harness/mapping.h"
#include "sluice/model.h"

namespace sluice::bench {

// Nanoseconds. As a time, on the monotonic clock of the first host; then 0 means never.
using Nanos = std::int64_t;

[[nodiscard]] Nanos LocalNow();

// How far a host, or the whole run, has got. The first three are a run's slowest host's.
enum Level : std::uint8_t {
  kReady,     // 1 once all ranks have their memory and connections.
  kProduced,  // Steps that all producers have finished.
  kConsumed,  // Steps that all consumers have finished.
  kAbsent,    // Producers that an event has delayed or killed.
  kRefusals,  // Puts that were refused for lack of room until their timeout.
  kFaulted,   // 1 from a node fault until the cluster is protected again.
  kLevelCount,
};
using Levels = std::array<std::uint32_t, kLevelCount>;

[[nodiscard]] Levels Combine(std::span<const Levels> hosts);

// What some ranks saw of one step.
struct StepRecord {
  Nanos began = 0;       // The first producer's start, before its compute time.
  Nanos put_began = 0;   // the first
  Nanos put_ended = 0;   // The last put returned, or was started if it is non-blocking.
  Nanos stall = 0;       // the longest
  Nanos late_stall = 0;  // That of a producer that an event had kept away.
  Nanos known = 0;       // The last reader that was waiting learnt that the step is open.
  Nanos get_began = 0;   // the first
  Nanos released = 0;    // the last
  Nanos ended = 0;       // The last consumer had released and verified.
  std::int64_t read_bytes = 0;
  std::int64_t given_up = 0;   // by how many consumers
  std::int64_t ran_ahead = 0;  // Producers that began it while an absent one was behind.

  // Each field is updated atomically, so several processes may do this at once.
  void Merge(const StepRecord& other);
};

enum class Side : std::uint8_t { kProducers, kConsumers };

// Any thread of the process that made it, and of those forked from that, may use it.
class Board {
 public:
  struct Setup {
    std::uint32_t steps = 0;
    std::uint32_t producers = 0;  // on this host
    std::uint32_t consumers = 0;
    bool only_host = true;   // Otherwise the run's levels come through Publish.
    Nanos clock_offset = 0;  // from this host's clock to the first's
  };
  [[nodiscard]] static Result<Board> Create(const Setup& setup);

  [[nodiscard]] Nanos Now() const { return LocalNow() + setup_.clock_offset; }

  // What ranks report. The host is ready when they all are, and its supervisor has added one more.
  void Ready(std::size_t ranks) const;
  void Record(Step step, const StepRecord& seen) const;
  void Finish(Side side, Step step, std::size_t ranks) const;
  void Adjust(Level level, int change) const;

  // The whole run's level.
  [[nodiscard]] std::uint32_t Get(Level level) const;
  // Sleeps until `holds()`, which may depend on kConsumed alone or on any of the other levels, as
  // `level` says. Returns false instead if the run is stopped.
  template <class Condition>
  [[nodiscard]] bool Await(Level level, const Condition& holds) const {
    return AwaitBell(BellFor(level), holds);
  }
  [[nodiscard]] bool AwaitLevel(Level level, std::uint64_t least) const {
    return Await(level, [&] { return Get(level) >= least; });
  }
  // Returns false, early, if the run is stopped.
  [[nodiscard]] bool Sleep(Duration length) const;

  // Between hosts: this one's levels once they differ from `last`, and the run's.
  [[nodiscard]] std::optional<Levels> AwaitLocalChange(const std::optional<Levels>& last) const;
  void Publish(const Levels& levels) const;

  // What this host's ranks have reported so far.
  [[nodiscard]] StepRecord RecordOf(Step step) const;
  [[nodiscard]] double FinishedShare(Side side, Step step) const;

  // Ends every wait, now and later. Fail also keeps the first reason given.
  void Stop() const;
  void Fail(std::string_view reason) const;
  [[nodiscard]] bool Stopped() const;
  [[nodiscard]] std::optional<std::string> Failure() const;

 private:
  using Word = std::atomic<std::uint32_t>;
  struct Shared;
  struct Tally;

  Board(const Setup& setup, Mapping header, Mapping tallies);

  template <class Condition>
  bool AwaitBell(Bell& bell, const Condition& holds) const {
    for (;;) {
      const std::uint32_t rings = bell.Rings();
      if (holds()) return true;
      if (Stopped()) return false;
      bell.Wait(rings);
    }
  }

  [[nodiscard]] Shared& shared() const;
  [[nodiscard]] Tally& TallyOf(Step step) const;
  [[nodiscard]] std::uint32_t RanksOf(Side side) const;
  [[nodiscard]] Bell& BellFor(Level level) const;
  void Raise(Level level, std::uint32_t value) const;
  void Announce(Level level) const;
  void ForgetOldTallies(Step step) const;

  Setup setup_;
  Mapping header_;
  Mapping tallies_;
};

// For whoever finds the board stopped.
[[nodiscard]] inline tl::unexpected<Error> RunStopped() {
  return Fail(Code::kCancelled, "the run was stopped");
}

}  // namespace sluice::bench
