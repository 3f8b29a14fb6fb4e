#include "consensus/voters.h"

#include <algorithm>
#include <set>

namespace sluice::consensus {

DomainCounts FitByDomain(const std::vector<Candidate>& nodes) {
  DomainCounts counts;
  for (const Candidate& node : nodes) {
    if (node.fit) ++counts[node.domain];
  }
  return counts;
}

Balance::Balance(const std::vector<Candidate>& nodes, std::size_t losses) : losses_(losses) {
  std::set<NodeId> domains;
  for (const Candidate& node : nodes) {
    if (!node.leaving()) domains.insert(node.domain);
  }
  domains_ = domains.size();
}

// Its share of as many as can be lost.
std::size_t Balance::MostInADomain(std::size_t seats) const {
  if (!asked()) return seats;
  return losses_ > 1 ? 1 : seats - Majority(seats);
}

// Four voters keep going through no more losses than three, but can be refounded after two.
std::size_t Balance::SeatsFor(const DomainCounts& nodes) const {
  std::size_t usable = 0;
  for (const auto& [domain, count] : nodes) usable += std::min(count, MostInADomain(kFullSet));
  return usable >= kFullSet ? kFullSet : std::max(nodes.size(), kSmallSet);
}

std::vector<Seat> Balance::Spread(std::vector<Candidate> eligible, std::size_t seats) const {
  const std::size_t limit = MostInADomain(seats);
  std::vector<Seat> chosen;
  DomainCounts used;
  DomainCounts groups;
  while (chosen.size() < seats && !eligible.empty()) {
    const auto next = std::ranges::min_element(eligible, {}, [&](const Candidate& node) {
      return std::pair(used[node.domain], groups[node.group]);
    });
    if (++used[next->domain] > limit) break;
    ++groups[next->group];
    chosen.push_back(next->seat);
    eligible.erase(next);
  }
  return chosen;
}

std::vector<Seat> ChooseVoters(const std::vector<Candidate>& candidates) {
  std::vector<Candidate> eligible;
  std::ranges::copy_if(candidates, std::back_inserter(eligible), &Candidate::available);
  const Balance balance(eligible, 1);  // Any domain gets a second vote only once all have one.
  return balance.Spread(eligible, balance.SeatsFor(FitByDomain(eligible)));
}

}  // namespace sluice::consensus
