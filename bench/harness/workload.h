// A workload: a cluster, the ranks that use it, and what befalls them. See bench/README.md.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/basics.h"
#include "base/checksum.h"
#include "sluice/model.h"

namespace sluice::bench {

inline constexpr std::uint64_t kMaxWorkloadBytes = 4 * kMiB;
inline constexpr std::uint32_t kMaxSteps = 10'000'000;

// One number for each axis. Lists of different lengths line up at their last axes.
using Extents = std::vector<std::uint64_t>;

// What `values` holds for `axis` of something that has `axes` axes; `otherwise` if it is too short.
inline std::uint64_t Along(const Extents& values, std::size_t axis, std::size_t axes,
                           std::uint64_t otherwise) {
  const std::size_t from_end = axes - axis;
  return from_end <= values.size() ? values[values.size() - from_end] : otherwise;
}

// Saturates instead of overflowing.
[[nodiscard]] std::uint64_t Product(std::span<const std::uint64_t> extents);

struct ClusterSize {
  std::uint32_t nodes = 0;
  std::uint64_t memory = 0;
  std::uint64_t flash = 0;
  std::uint64_t flash_bytes_per_s = 0;
};

// What the producers write, which decides how well it packs.
enum class ValueKind : std::uint8_t { kLand, kSea, kNoise, kRamps };
inline constexpr std::array<std::string_view, 4> kValueKindNames = {"land", "sea", "noise",
                                                                    "ramps"};

struct Array {
  std::string name;
  DType dtype = DType::kUint8;
  Extents shape;
  std::uint32_t every = 1;
  std::uint32_t keep_bits = 0;
  bool as_float32 = false;  // It is stored so, and ranks have it as float64.

  [[nodiscard]] DType stored() const { return as_float32 ? DType::kFloat32 : dtype; }
  [[nodiscard]] bool WrittenAt(Step step) const { return step % every == 0; }
};

struct Producers {
  Extents grid;
  double skew = 0;
  Extents halo;
  double masked = 0;
  std::uint32_t scatter = 0;
  bool boxes = false;  // Scattered runs are put as a box each, not against an index list.
  Timeout compute{};
  Timeout put_timeout = kDefaultTimeout;
  bool barrier = true;
  bool lockstep = false;
  bool async = false;

  // The blocks of the grid that are not masked.
  [[nodiscard]] std::uint32_t Ranks() const;
};

struct Group {
  std::string name;
  Extents grid;
  Timeout compute{};
  std::vector<std::size_t> arrays;  // Indices into Workload::arrays.
  Box region;                       // No axes: everything.
  bool whole = false;

  [[nodiscard]] std::uint32_t Ranks() const { return static_cast<std::uint32_t>(Product(grid)); }
};

enum class Action : std::uint8_t {
  kDelayProducer,
  kKillProducer,
  kPlantWrongValue,
  kHoldConsumers,
  kKillConsumer,
  kKillNode,
  kPauseNode,
  kSlowNode,
};
[[nodiscard]] std::string_view ActionName(Action action);

// When in its step an event fires.
enum class Moment : std::uint8_t { kStart, kPut, kGet };

struct Event {
  std::uint32_t step = 0;
  Action action = Action::kDelayProducer;
  Moment during = Moment::kStart;
  Rank rank = 0;
  std::size_t group = 0;            // Index into Workload::groups.
  std::optional<NodeId> node{};     // Empty: whichever leads.
  std::optional<Timeout> length{};  // Of a delay, pause, sickness or death. Empty: for good.
  Timeout pause{};                  // A slow node is paused for this long,
  Timeout run{};                    // and then runs for this long, by turns.
  std::uint32_t held_steps = 0;
  bool wipe = false;

  [[nodiscard]] bool HitsNode() const {
    return action == Action::kKillNode || action == Action::kPauseNode ||
           action == Action::kSlowNode;
  }
  [[nodiscard]] bool HitsProducer() const {
    return action == Action::kDelayProducer || action == Action::kKillProducer ||
           action == Action::kPlantWrongValue;
  }
  [[nodiscard]] bool KeepsProducerAway() const {
    return action == Action::kDelayProducer || action == Action::kKillProducer;
  }
  [[nodiscard]] bool KillsRank() const {
    return action == Action::kKillProducer || action == Action::kKillConsumer;
  }
};

struct Workload {
  std::string name;
  std::uint64_t seed = 0;
  std::uint32_t steps = 0;
  ClusterSize cluster;
  std::vector<Array> arrays;
  Producers producers;
  std::vector<Group> groups;
  std::uint32_t queue_limit = 0;
  Timeout fill_timeout = std::chrono::seconds(30);
  std::vector<Event> events;  // In the order in which they fire.
  ValueKind values = ValueKind::kLand;
  bool reuse_memory = false;  // A rank's arrays take turns in one piece of its memory.

  // The steps that rates and stalls leave out. One step is always left to measure.
  [[nodiscard]] std::uint32_t WarmUpSteps() const { return std::min(2U, steps - 1); }
  [[nodiscard]] std::uint32_t ConsumerRanks() const;
};

// Of all that decides what the ranks do, which leaves out the name and the cluster.
[[nodiscard]] Digest Fingerprint(const Workload& workload);

// Takes any bytes, and does no I/O. An error is kInvalidArgument and names the field.
[[nodiscard]] Result<Workload> ParseWorkload(std::string_view text);

}  // namespace sluice::bench
