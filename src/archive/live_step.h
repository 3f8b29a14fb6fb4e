// Reading a step of a cluster without holding it.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "archive/chunks.h"
#include "sluice/client.h"

namespace sluice::archive {

// A complete step of a cluster.
struct LiveStep {
  std::string stream;
  Step step = 0;
  std::uint64_t fingerprint = 0;
  auto operator<=>(const LiveStep&) const = default;
};

// Both fail with kRewound if the cluster no longer has that very step.
[[nodiscard]] Status CheckLive(const Client& client, const LiveStep& live, Timeout patience);
[[nodiscard]] Result<OpenStep> Observe(const Client& client, const LiveStep& live,
                                       Timeout patience);

// Leaves each chunk in `buffer` as it is stored. Gives the arrays in which data equals the mark of
// their holes.
[[nodiscard]] Result<std::set<std::size_t>> GetChunks(const OpenStep& step,
                                                      const Manifest& manifest, const Batch& batch,
                                                      ByteSpan buffer, Timeout patience);

// Of parts that cover the array. Each is no larger than a batch, and has all the patience.
[[nodiscard]] Result<std::vector<Statistics>> GetStatisticsInParts(const OpenStep& step,
                                                                   const ArraySpec& array,
                                                                   Timeout patience);

// An archive hears of the doubt from its Next, and an export carries it with the step.
[[nodiscard]] Result<OpenStep> OpenThoughInDoubt(const Observer& observer, Step step,
                                                 Timeout timeout);

}  // namespace sluice::archive
