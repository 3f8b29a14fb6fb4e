#include "transfer/stripes/placer.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <numeric>

#include "base/coverage.h"
#include "base/small_puts.h"

namespace sluice::transfer {
namespace {

constexpr Duration kAvoidFullFor = 250ms;
// Up to this many nodes, sticking to some of them would save too few connections to matter.
constexpr std::size_t kSmallRing = 16;
// A put that has this much for every node is huge, and goes to them all.
constexpr std::uint64_t kHugeBytesPerNode = 4 * kMiB;
// A client's arc moves on by one node for each so many bytes, so even a lone rank loads all nodes.
constexpr std::uint64_t kDriftBytes = 32 * kMiB;
// A heavy put's arc starts up to this far from its home. So a machine's ranks, being neighbours, do
// not all crowd the same few nodes, and yet a reader of neighbours has a bounded number to ask.
constexpr std::size_t kMostScatter = 64;
// Domains are shuffled in groups of so many, which keeps that bound.
constexpr std::size_t kShuffledDomains = 32;
// A heavy put's arc has this many nodes more than a stripe needs, so it can leave out the slowest.
constexpr std::size_t kSpareNodes = 3;
// Below this, differences between nodes are chance, and heeding them would only skew the load.
constexpr Duration kReadyWithin = 15ms;

// Counts the domains that have an eligible node, as base/spread.h does, but no further than
// `enough`.
template <class Eligible>
std::size_t CountDomains(const Links& links, std::span<const NodeId> nodes, std::size_t enough,
                         Eligible eligible) {
  Spread found(links.map().policy.parity);
  for (const NodeId node : nodes) {
    if (found.size() == enough) break;
    if (eligible(node)) found.Add(links.SiteOf(node));
  }
  return found.size();
}

template <class Wanted>
std::vector<NodeId> Those(std::span<const NodeId> nodes, Wanted wanted) {
  std::vector<NodeId> those;
  std::ranges::copy_if(nodes, std::back_inserter(those), wanted);
  return those;
}

using NodesOfDomain = std::pair<NodeId, std::vector<NodeId>>;

// Each domain's nodes are spaced evenly around it.
std::vector<NodeId> RingOf(std::span<const NodesOfDomain> domains) {
  std::multimap<double, NodeId> by_angle;
  for (const auto& [domain, nodes] : domains) {
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      by_angle.emplace((static_cast<double>(i) + 0.5) / static_cast<double>(nodes.size()),
                       nodes[i]);
    }
  }
  std::vector<NodeId> ring;
  ring.reserve(by_angle.size());
  for (const auto& [angle, node] : by_angle) ring.push_back(node);
  return ring;
}

// The same for each rack's nodes, if stripes go by racks.
std::vector<NodeId> RingOf(std::span<const NodesOfDomain> domains, const Links& links) {
  std::vector<NodeId> ring = RingOf(domains);
  if (!links.map().policy.survive_rack) return ring;
  std::vector<NodesOfDomain> racks;
  for (const NodeId node : ring) {
    const NodeId rack = links.SiteOf(node).rack;
    auto found = std::ranges::find(racks, rack, &NodesOfDomain::first);
    if (found == racks.end()) found = racks.insert(found, {rack, {}});
    found->second.push_back(node);
  }
  return RingOf(racks);
}

// Where the fractional part of `turns` falls among `size` places.
std::size_t PlaceOf(double turns, std::size_t size) {
  constexpr double kRoundingSlack = 1e-9;  // So that rank r of n is at place r of n.
  if (!std::isfinite(turns)) return 0;
  const double place = (turns - std::floor(turns)) * static_cast<double>(size);
  return static_cast<std::size_t>(place + kRoundingSlack) % size;
}

}  // namespace

Placer::Placer(io::Loop& loop, const Links& links, const Flow& flow)
    : loop_(loop),
      links_(links),
      flow_(flow),
      scatter_(static_cast<double>(loop.Random() % kMaxNodes) / kMaxNodes),
      rotation_(loop.Random() % kMaxNodes) {}

void Placer::OnNewMap() {
  const ClusterMap& map = links_.map();
  std::map<NodeId, std::vector<NodeId>> by_domain;
  Spread members(map.policy.parity);
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    if (map.nodes[node].state != NodeState::kRemoved) members.Add(links_.SiteOf(node));
    if (TakesPuts(map.nodes[node].state)) by_domain[map.nodes[node].domain].push_back(node);
  }
  by_domain_.assign(by_domain.begin(), by_domain.end());
  ring_ = RingOf(by_domain_, links_);
  Shuffle();
  domains_ = CountDomains(links_, ring_, ring_.size(), [](NodeId) { return true; });
  spans_hosts_ = std::ranges::any_of(ring_, [&](NodeId node) {
    return map.nodes[node].data.host != map.nodes[ring_.front()].data.host;
  });
  doubles_up_ = DoublesUp(map.policy, domains_, members.size());
  max_data_ = DataFragmentsFor(map.policy, Columns(domains_));
  full_until_.resize(map.nodes.size(), Instant::min());
}

void Placer::Shuffle() {
  const auto lap = static_cast<std::size_t>(drift_);
  std::ranges::sort(by_domain_, {}, [&](const NodesOfDomain& domain) {
    return std::pair(domain.first / kShuffledDomains,
                     HashOf(shuffle_ + lap, std::size_t{domain.first}));
  });
  shuffled_ring_ = RingOf(by_domain_, links_);
}

void Placer::NoteFull(NodeId node) { full_until_[node] = loop_.Now() + kAvoidFullFor; }

Result<Striping> Placer::Plan(std::uint64_t bytes, const PutJob& job) const {
  const StripePolicy& policy = links_.map().policy;
  if (bytes == 0) return Striping::For(0, 1, policy);
  if (max_data_ == 0) {
    return Fail(Code::kUnavailable, "a put needs {} failure domains, and {} are up",
                policy.parity + 1, domains_);
  }
  const std::size_t widest = max_data_ + policy.parity;
  const auto columns = [&](const auto& eligible) {
    return Columns(CountDomains(links_, ring_, widest, eligible));
  };
  const std::size_t reachable = columns([this](NodeId node) { return Reachable(node); });
  if (reachable <= policy.parity) {
    return Fail(Code::kUnavailable, "a put needs {} failure domains, and cannot reach {}",
                policy.parity + 1, DescribeAll(links_, Suspects()));
  }
  const std::size_t usable =
      columns([this](NodeId node) { return Reachable(node) && !Full(node); });
  const std::size_t unshunned = job.narrow ? 0 : columns([&](NodeId node) {
    return Reachable(node) && !Full(node) && !Avoided(node, job.use_shunned);
  });
  const std::size_t reserved_width =
      std::max<std::size_t>(widest - DomainsInALoss(policy), policy.parity + 1);
  const std::size_t width = std::max(unshunned, std::min(reachable, reserved_width));
  Striping striping = Cut(bytes, width, unshunned);
  if (const std::size_t most = std::min(width, usable); job.cut_finely && most > striping.width()) {
    striping = FinestStriping(bytes, most - policy.parity, policy);
  }
  if (!striping.Valid()) return Fail(Code::kTooLarge, "a put of {} bytes is too large", bytes);
  if (striping.width() > usable) {
    return Fail(Code::kBackpressure, "no room on {}",
                DescribeAll(links_, Those(ring_, [this](NodeId node) { return Full(node); })));
  }
  return striping;
}

// Between hosts a mirror's bytes cost more than two further messages do. On one host they cost
// less. The ledger's room holds the usual cut, so a finer one needs no node that is full or slow.
Striping Placer::Cut(std::uint64_t bytes, std::size_t width, std::size_t good_columns) const {
  const StripePolicy& policy = links_.map().policy;
  const Striping usual = Striping::For(bytes, width - policy.parity, policy);
  if (!spans_hosts_ || usual.data >= kSmallPutData || good_columns <= usual.width()) return usual;
  return FinerStriping(bytes, good_columns - policy.parity, policy);
}

std::size_t Placer::Columns(std::size_t domains) const {
  return doubles_up_ && domains == 2 ? 3 : domains;
}

bool Placer::Heavy(const Striping& striping) const {
  return striping.fragment_bytes >= HeavyBytes(links_.map().policy);
}

Placer::Route Placer::ArcFor(const PutJob& job, const Striping& striping) const {
  const std::size_t home = PlaceOf(job.home, ring_.size());
  const bool huge = striping.bytes >= kHugeBytesPerNode * ring_.size();
  const std::size_t size = huge ? ring_.size() : StickyArcSize(Heavy(striping));
  const bool scatters = Heavy(striping) && !job.near_home;
  const bool shuffled = scatters && ring_.size() > kSmallRing;
  if (size == ring_.size()) return {home, size, 0, shuffled};
  // Each part is a share of the ring, so when a node leaves it no arc moves far. Otherwise every
  // rank would need new connections in that one step.
  const std::size_t scatter =
      scatters ? PlaceOf(scatter_, std::min(kMostScatter, ring_.size())) : 0;
  return {home + scatter + PlaceOf(drift_, ring_.size()), size, 0, shuffled};
}

NodeId Placer::NodeAlong(const Route& route, std::size_t places) const {
  return (route.shuffled ? shuffled_ring_ : ring_)[(route.arc_first + places) % ring_.size()];
}

std::vector<NodeId> Placer::LikelyNodes(const PutJob& job, std::uint64_t bytes) const {
  std::vector<NodeId> nodes;
  if (bytes < std::uint64_t{HeavyBytes(links_.map().policy)} * max_data_) return nodes;
  const Result<Striping> striping = Plan(bytes);
  if (!striping || ring_.empty()) return nodes;
  const Route arc = ArcFor(job, *striping);
  for (std::size_t i = 0; i < std::min(arc.arc_size, kMostScatter); ++i) {
    const NodeId node = NodeAlong(arc, i);
    if (Reachable(node) && !Shunned(node)) nodes.push_back(node);
  }
  return nodes;
}

Placer::Route Placer::NextRoute(const PutJob& job, const Striping& striping) {
  if (ring_.empty()) return {};
  if (striping.data == 1 && striping.stripes() == 1) {
    Route route = TinyRoute(job.generation, PlaceOf(job.home, ring_.size()), striping.bytes);
    route.first_choice = job.first_choice;
    route.evenly = job.use_shunned;
    return route;
  }
  Route route = ArcFor(job, striping);
  route.evenly = job.use_shunned;
  // Stripes follow one another around the arc, in steps that bring parity to every node in turn.
  std::size_t step = striping.width();
  while (std::gcd(step, route.arc_size) != 1) ++step;
  route.start = rotation_ += step;
  if (route.shuffled || route.arc_size < ring_.size()) {
    const double next_lap = std::floor(drift_) + 1;
    drift_ += static_cast<double>(std::uint64_t{striping.fragment_bytes} * striping.data) /
              static_cast<double>(kDriftBytes * ring_.size());
    if (drift_ >= next_lap) Shuffle();
  }
  return route;
}

// Neighbours must agree without talking, so this depends only on what they have in common.
Placer::Route Placer::TinyRoute(Generation generation, std::size_t home, std::uint64_t bytes) {
  if (std::exchange(tiny_generation_, generation) != generation) tiny_bytes_ = 0;
  // Multiples of the golden ratio spread evenly, whichever generations a stream happens to get.
  const double turns = static_cast<double>(generation) * std::numbers::phi;
  // They move on once a node has had as much as one fragment of a large put would give it.
  const std::size_t start =
      PlaceOf(turns, StickyArcSize(false)) + tiny_bytes_ / links_.map().policy.max_fragment_bytes;
  tiny_bytes_ += StoredBytes(bytes);
  return {home, ring_.size(), start};
}

bool Placer::Fits(NodeId node, std::span<const NodeId> stripe, NodeId leaving) const {
  const auto site_of = [&](NodeId member) {
    return member == leaving ? Site{links_.DomainOf(member)} : links_.SiteOf(member);
  };
  return CompanyAt(links_.SiteOf(node), stripe, links_.map().policy.parity, site_of) ==
         Company::kApart;
}

bool Placer::CanJoin(NodeId node, std::span<const NodeId> stripe, NodeId leaving) const {
  const auto domain_of = [this](NodeId member) { return links_.DomainOf(member); };
  const bool doubles = doubles_up_ && stripe.size() == 3 &&
                       std::ranges::count(stripe, kNoNode) == 1 &&
                       std::ranges::count(stripe, domain_of(node), domain_of) == 1;
  return (doubles || Fits(node, stripe, leaving)) && TakesPuts(links_.map().nodes[node].state) &&
         Reachable(node) && !Full(node);
}

bool Placer::SeemsLost(NodeId node) const {
  const ClusterMap::Node& known = links_.map().nodes[node];
  return known.state == NodeState::kDead || known.ailment == Ailment::kSilent ||
         links_.InDarkRack(node);
}

bool Placer::IsBetterReplanned(NodeId node, const PutJob& job, const Striping& striping) const {
  if (!SeemsLost(node)) return false;
  const Result<Striping> anew = Plan(striping.bytes, job);
  return anew && anew->width() < striping.width();
}

std::optional<NodeId> Placer::Pick(const Route& route, std::span<const NodeId> stripe,
                                   NodeId leaving) const {
  if (const NodeId first = route.first_choice;
      first < links_.map().nodes.size() && CanJoin(first, stripe, leaving) && !Shunned(first)) {
    return first;
  }
  const std::size_t arc_size = std::min(route.arc_size, ring_.size());
  std::optional<NodeId> best;
  std::optional<NodeId> last_resort;
  Duration least_wait = Duration::max();
  for (std::size_t i = 0; i < (best ? arc_size : ring_.size()); ++i) {
    const std::size_t along = i < arc_size ? (route.start + i) % arc_size : i;
    const NodeId node = NodeAlong(route, along);
    if (!CanJoin(node, stripe, leaving)) continue;
    if (Avoided(node, route.evenly)) {
      last_resort = last_resort.value_or(node);
      continue;
    }
    const Duration wait = flow_.ExpectedWait(node);
    if (route.evenly || wait <= kReadyWithin) return node;
    if (wait < least_wait) std::tie(best, least_wait) = std::pair(node, wait);
  }
  return best ? best : last_resort;
}

std::vector<NodeId> Placer::Suspects() const {
  return Those(ring_, [this](NodeId node) { return !Reachable(node); });
}

bool Placer::Reachable(NodeId node) const { return links_.StandingOf(node) <= Standing::kSilent; }

bool Placer::Shunned(NodeId node) const {
  return links_.map().nodes[node].ailment != Ailment::kNone || links_.InDarkRack(node);
}

bool Placer::Avoided(NodeId node, bool use_shunned) const {
  if (!use_shunned) return Shunned(node);
  return links_.map().nodes[node].ailment == Ailment::kSilent || links_.InDarkRack(node);
}

bool Placer::Full(NodeId node) const {
  return full_until_[node] != Instant::min() && loop_.Now() < full_until_[node];
}

std::size_t Placer::StickyArcSize(bool heavy) const {
  if (ring_.size() <= kSmallRing) return ring_.size();
  const StripePolicy& policy = links_.map().policy;
  const std::size_t width = max_data_ + policy.parity;
  // If a stripe needs every rack, only another node of the same one can stand in for a slow one.
  const bool needs_all = policy.survive_rack && width == domains_;
  const std::size_t spare = needs_all ? width / std::max(policy.parity, 1U) : kSpareNodes;
  return std::min(ring_.size(), width + (heavy ? spare : 1));
}

}  // namespace sluice::transfer
