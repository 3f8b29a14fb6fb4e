// What commands of every kind are made of.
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

// How many times a stream has been rewound.
using Attempt = std::uint32_t;
// The ledger's era, plus a stream's attempt.
using Epoch = std::uint64_t;
constexpr Attempt AttemptOf(Epoch epoch) { return static_cast<Attempt>(epoch % kAttemptsPerEra); }
constexpr Era EraOf(Epoch epoch) { return epoch - AttemptOf(epoch); }

// The last entry that a command's sender knew of. The command spares whatever began after it.
inline constexpr LogIndex kWhenApplied = std::numeric_limits<LogIndex>::max();

// A repeated value goes by its digest. The body comes along until the ledger is known to have it.
template <class T>
struct Named {
  Digest digest;
  std::optional<T> body{};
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

}  // namespace sluice::core
