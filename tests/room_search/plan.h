// A drawn cluster, and the jobs that share it. Memory holds what docs/admission.md asks for.
#pragma once

#include <string>
#include <vector>

#include "scenarios/rig.h"
#include "sim/fakes/rng.h"

namespace sluice::test::room {

// How one step is put.
struct Shape {
  Rank ranks = 1;
  std::uint32_t puts = 1;  // By each rank.
  std::uint64_t put_bytes = 0;
  std::uint32_t boxes = 1;  // In each put of the last rank.

  [[nodiscard]] std::uint64_t bytes() const { return put_bytes * puts * ranks; }
  // No less than it stores in stripes of so many data fragments,
  [[nodiscard]] std::int64_t Stored(std::uint32_t data) const;
  // and than its records take on each node. Both go by the manual's figures.
  [[nodiscard]] std::int64_t Records() const;
};

struct Flow {
  std::string stream;
  std::vector<Shape> steps{};
  Step stride = 1;
  std::uint32_t keeps = 1;  // Its reader has so many steps open before it releases one.
  bool declares_window = false;
  bool may_omit_window = false;  // It declares one only for the sake of the closed streams.
  bool declares_puts = false;
  std::uint32_t monitors = 0;
  std::uint32_t packs_by = 1;
  Timeout fill_timeout{};
};

// One model, which writes its flows in turn, and one reader that needs a step of each.
struct JobPlan {
  std::string prefix;
  std::vector<Flow> flows{};
  std::optional<std::uint64_t> cap{};  // A quota on all of them.
  bool reader_is_down = false;         // Until all other jobs have finished.
  bool crashes = false;
};

enum class Fault : std::uint8_t { kNone, kDeathAtStart, kDeath, kDrain, kJoin };

struct Plan {
  RigOptions cluster;
  std::vector<JobPlan> jobs{};
  Fault fault = Fault::kNone;
  // Each job has had its largest steps before any has a backlog. Then all must finish. Otherwise
  // stored bytes may be in their way, and only needless waits are wrong.
  bool sizes_come_first = false;
  std::uint64_t abandoned_bytes = 0;  // Of a step that someone declares and never puts.
  std::uint64_t litter_bytes = 0;     // Of each of many closed streams that nobody reads.
  bool omits_windows = false;         // Then a model may be told to declare one, and not finish.
};

[[nodiscard]] Plan DrawPlan(sim::Rng& rng);
// Takes out the windows that may be omitted. Whether there were any.
bool OmitWindows(Plan& plan);
[[nodiscard]] std::string Describe(const Plan& plan);

}  // namespace sluice::test::room
