#include "consensus/voters.h"

#include <algorithm>

namespace sluice::consensus {
namespace {

// As many as can be lost. With under three domains no spread survives one's loss, so none is asked.
std::size_t DomainLimit(std::size_t seats, const DomainCounts& domains) {
  return domains.size() < kSmallSet ? seats : seats - Majority(seats);
}

}  // namespace

DomainCounts FitByDomain(const std::vector<Candidate>& nodes) {
  DomainCounts counts;
  for (const Candidate& node : nodes) {
    if (node.fit) ++counts[node.domain];
  }
  return counts;
}

// Four voters keep going through no more losses than three, but can be refounded after two.
std::size_t SeatsFor(const DomainCounts& domains) {
  std::size_t usable = 0;
  for (const auto& [domain, nodes] : domains) {
    usable += std::min(nodes, DomainLimit(kFullSet, domains));
  }
  return usable >= kFullSet ? kFullSet : std::max(domains.size(), kSmallSet);
}

std::vector<Seat> Spread(std::vector<Candidate> eligible, std::size_t seats,
                         const DomainCounts& domains) {
  const std::size_t limit = DomainLimit(seats, domains);
  std::vector<Seat> chosen;
  DomainCounts used;
  while (chosen.size() < seats && !eligible.empty()) {
    const auto next = std::ranges::min_element(
        eligible, {}, [&](const Candidate& node) { return used[node.domain]; });
    if (++used[next->domain] > limit) break;
    chosen.push_back(next->seat);
    eligible.erase(next);
  }
  return chosen;
}

std::vector<Seat> ChooseVoters(const std::vector<Candidate>& candidates) {
  std::vector<Candidate> eligible;
  std::ranges::copy_if(candidates, std::back_inserter(eligible), &Candidate::available);
  const DomainCounts domains = FitByDomain(eligible);
  return Spread(std::move(eligible), SeatsFor(domains), domains);
}

}  // namespace sluice::consensus
