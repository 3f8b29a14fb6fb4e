// What commands of every kind are made of.
//
// A command may arrive late or twice, so it says what it means in one of three ways:
//
// | It names         | By                           | And does nothing if                      |
// |------------------|------------------------------|------------------------------------------|
// | What it is about | An Epoch, for a stream       | That was rewound or salvaged since       |
// |                  | A Life, for a stream         | That was forgotten since                 |
// |                  | A Generation, for a step   | That was freed                           |
// |                  | An Incarnation, for a node   | That has restarted                       |
// | Who sent it      | A Token, drawn for one call  | That call was applied or withdrawn       |
// | When it was sent | `as_of`, a LogIndex          | What it would end or undo began later    |
//
// A writer's `opened_at` is the `as_of` of its open, and its later commands name its Tenure. A few
// commands are judged by more than any one record shows, and name a counter of changes instead: the
// `map_version` of all nodes, or a step's `progress`.
#pragma once

#include <limits>
#include <map>
#include <optional>
#include <string>

#include "base/basics.h"
#include "base/checksum.h"
#include "base/era.h"
#include "sluice/model.h"

namespace sluice::core {

// The number of a stream's present run, which grows with each rewind.
using Attempt = std::uint32_t;
// The ledger's era, plus a stream's attempt.
using Epoch = std::uint64_t;
constexpr Attempt AttemptOf(Epoch epoch) { return static_cast<Attempt>(epoch % kAttemptsPerEra); }
constexpr Era EraOf(Epoch epoch) { return epoch - AttemptOf(epoch); }

// Tells a stream from an earlier one of its name: the last entry, before the stream began, in which
// an operator had dormant streams forgotten.
using Life = LogIndex;

// The last entry that a command's sender knew of. The command spares whatever began after it.
inline constexpr LogIndex kWhenApplied = std::numeric_limits<LogIndex>::max();

// A repeated value goes by its digest. The body comes along until the ledger is known to have it.
template <class T>
struct Named {
  Digest digest;
  std::optional<T> body{};
};

// See core/streams/read_marks.h for these two.
inline constexpr std::size_t kMostReadMarks = 4;
// A consumer's marks, which the rewind that ended `attempt` took.
struct DiscardedMarks {
  Attempt attempt = 0;
  std::vector<Step> steps{};
  bool operator==(const DiscardedMarks&) const = default;
};

struct Consumer {
  std::string group;
  Rank rank = 0;
  auto operator<=>(const Consumer&) const = default;
  // An observer reads as a consumer does, but is of no group and pins nothing.
  [[nodiscard]] bool observes() const { return group.empty(); }
};

// The bytes of shared arrays, by their numbers. They are so small that the ledger itself holds
// them.
using SharedValues = std::map<std::uint32_t, Bytes>;

// How much has been put of a fixed array. Neither count depends on how that was cut.
struct FixedCount {
  std::uint64_t cells = 0;
  std::uint64_t values = 0;  // The cells that do not hold the fill value.
  bool operator==(const FixedCount&) const = default;
  FixedCount& operator+=(const FixedCount& more) {
    return *this = {cells + more.cells, values + more.values};
  }
};
// By the arrays' numbers. From kFirstBand on they are of all arrays together, by bands: the cells
// of a coarse net that is laid over each. Only the first complete step of an attempt needs them.
using FixedCounts = std::map<std::uint32_t, FixedCount>;
inline constexpr std::uint32_t kFirstBand = kMaxArrays;
inline constexpr std::uint32_t kBands = 64;

// Of some pieces of fixed arrays that are not shared. It does not depend on how they are cut.
struct FixedSum {
  std::uint64_t hash = 0;
  std::uint64_t cells = 0;
  bool operator==(const FixedSum&) const = default;
  FixedSum& operator+=(const FixedSum& more) {
    return *this = {hash + more.hash, cells + more.cells};
  }
};

// What a put says of the fixed arrays, which the ledger cannot see. See core/steps/fixed_arrays.h.
struct FixedPut {
  FixedSum sum{};
  bool alone = false;         // It has pieces of no other array.
  std::uint64_t earlier = 0;  // For a seal: the hash of what its rank's other puts must have.
  FixedCounts counts{};
  // For a seal: what the writer's part has lost since its first step. A gain wraps around.
  FixedCounts given_up{};
};

}  // namespace sluice::core
