// The one rule for what may be lost together. Clients choose placements by it, the ledger judges
// them and its own copies by it, and repair moves fragments by it.
//
// A fault that is covered takes `losses` failure domains, or one whole rack. So each domain counts
// once, and a rack counts for no more than `losses` of them.
#pragma once

#include <span>

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>

#include "base/striping.h"

namespace sluice {

struct Site {
  NodeId domain = kNoNode;
  NodeId rack = kNoNode;  // None, unless a rack's loss is to be survived.
};

// How a fragment stands to the others of its stripe. The best comes first.
enum class Company : std::uint8_t { kApart, kCrowdsRack, kSharesDomain };

// `others` may include kNoNode. `site_of` gives a node's Site.
template <class SiteOf>
[[nodiscard]] Company CompanyAt(Site site, std::span<const NodeId> others, std::uint32_t parity,
                                const SiteOf& site_of) {
  std::uint32_t in_rack = 0;
  for (const NodeId node : others) {
    if (node == kNoNode) continue;
    const Site other = site_of(node);
    if (other.domain == site.domain) return Company::kSharesDomain;
    in_rack += other.rack == site.rack ? 1 : 0;
  }
  return site.rack != kNoNode && in_rack >= parity ? Company::kCrowdsRack : Company::kApart;
}

// Counts sites by that rule. The count is the widest stripe that they can hold apart, and it is
// above `losses` exactly if no covered fault takes them all.
class Spread {
 public:
  explicit Spread(std::size_t losses) : losses_(losses) {}

  void Add(Site site) {
    if (!domains_.insert(site.domain).second) return;
    size_ += site.rack == kNoNode || ++racks_[site.rack] <= losses_ ? 1 : 0;
    if (site.rack == kNoNode) alone_.insert(site.domain);
  }
  [[nodiscard]] bool WouldGrow(Site site) const {
    return !domains_.contains(site.domain) && InRack(site.rack) < losses_;
  }
  [[nodiscard]] std::size_t size() const { return size_; }
  // What is surely left of the count without those. Each of them takes one from its rack's part.
  [[nodiscard]] std::size_t Without(const Spread& lost) const {
    std::size_t left = 0;
    for (const NodeId domain : alone_) left += lost.domains_.contains(domain) ? 0 : 1;
    for (const auto& [rack, domains] : racks_) {
      const std::size_t part = std::min(domains, losses_);
      left += part - std::min(part, lost.InRack(rack));
    }
    return left;
  }

 private:
  static constexpr std::size_t kUsual = kMaxDataFragments + kMaxParityFragments;

  [[nodiscard]] std::size_t InRack(NodeId rack) const {
    const auto found = racks_.find(rack);
    return found != racks_.end() ? found->second : 0;
  }

  std::size_t losses_;
  std::size_t size_ = 0;
  boost::container::small_flat_set<NodeId, kUsual> domains_;
  boost::container::small_flat_set<NodeId, kUsual> alone_;               // Those in no rack.
  boost::container::small_flat_map<NodeId, std::size_t, kUsual> racks_;  // With their domains.
};

}  // namespace sluice
