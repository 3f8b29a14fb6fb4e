// How long steps take to be filled and read, which tells whether a node's delay is worth avoiding.
//
// The largest steps under way make the load, so they are the ones that count. Their quickest recent
// time is taken, since a late rank or a sick node can only make them slower.
#pragma once

#include <map>

#include <boost/circular_buffer.hpp>

#include "core/records/state.h"

namespace sluice::node {

// Zero if no step is in that phase or has just been. Duration::max() if none that large has yet
// come through it.
struct StepTimes {
  Duration filling{};
  Duration reading{};
};

class StepTimer {
 public:
  explicit StepTimer(const core::State& state) : state_(state) {}

  void OnChanges(const core::Changes& changes, Instant now);
  // The ledger has skipped entries.
  void OnRestored(Instant now);

  [[nodiscard]] StepTimes At(Instant now) const;

 private:
  static constexpr std::size_t kRememberedSteps = 8;

  // Of the steps of about one size and number of ranks, in one phase.
  struct History {
    boost::circular_buffer<Duration> times{kRememberedSteps};
    std::size_t under_way = 0;
    Instant left_at;
  };
  // By the logarithms of the bytes and of the ranks.
  using Histories = std::map<std::pair<int, int>, History, std::greater<>>;
  struct Spell {
    BufferState phase{};
    History* history = nullptr;
    Instant since;
  };

  void Follow(Generation generation, Instant now);
  [[nodiscard]] static Duration OfTheLargest(const Histories& histories, Instant now);

  const core::State& state_;
  Histories filling_;
  Histories reading_;
  std::map<Generation, Spell> spells_;  // Of the steps that are being filled or read.
};

}  // namespace sluice::node
