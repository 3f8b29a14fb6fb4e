#include "client/pieces/shared_stripes.h"

#include <algorithm>

#include <boost/unordered/unordered_flat_map.hpp>

namespace sluice::client {

void ShareStripes(transfer::GetJob& job, std::initializer_list<const core::Plan*> plans) {
  if (std::ranges::all_of(plans, [](const core::Plan* plan) { return plan->starts.empty(); }))
    return;
  std::vector<std::pair<std::uint32_t, std::uint64_t>> stored;  // By put: its place, and its start.
  boost::unordered_flat_map<PutId, std::uint32_t> places;
  std::vector<Placement> puts = std::exchange(job.puts, {});
  for (const core::Plan* plan : plans) {
    for (std::size_t put = 0; put < plan->puts.size(); ++put) {
      Placement& placement = puts[stored.size()];
      const auto [place, added] = places.try_emplace(placement.put, job.puts.size());
      if (added) job.puts.push_back(std::move(placement));
      stored.emplace_back(place->second, plan->StartOf(put));
    }
  }
  for (transfer::GetJob::Part& part : job.parts) {
    const auto [place, start] = stored[part.put];
    part.put = place;
    part.source.offset += static_cast<std::int64_t>(start);
  }
}

}  // namespace sluice::client
