#include "transfer/links/links.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/periods.h"
#include "base/recent_peak.h"

namespace sluice::transfer {
namespace {

constexpr std::size_t kMaxOpenLinks = 128;
// A program may be allowed only 1,024 descriptors.
constexpr std::size_t kMaxOpenWays = 2 * kMaxOpenLinks;

// When several domains fall silent together, the cause is more likely load than failure.
constexpr Duration kCrowdPatience = 1s;
constexpr Duration kLastResortPatience = 4s;
// A node may be silent this many times as long as others lately were before they answered.
constexpr int kLullFactor = 3;

constexpr Duration kFirstProbeDelay = 20ms;
constexpr Duration kMaxProbeDelay = 1s;

}  // namespace

struct Links::Peer {
  Peer(Links& links, NodeId id)
      : node(id),
        link(links.loop_, links.credentials_, links,
             links.flow_ != nullptr ? links.flow_->cards() : links.loads_without_flow_, id,
             links.map_.nodes[id]) {}

  NodeId node;
  Bond link;
  std::uint64_t last_use = 0;  // 0: not among the open.
  Duration silence{};
  bool pinged = false;  // in this silence
  RecentPeak lull{};    // Silences that ended well.
  RecentPeak cut{};     // Silences that did not.
  std::optional<std::string> suspected_for{};
  bool watched = false;
  bool probing = false;
  bool replied = false;  // since the last tick
  std::uint64_t replies = 0;
};

Links::Links(io::Loop& loop, wire::Credentials credentials, Flow* flow)
    : loop_(loop), credentials_(std::move(credentials)), flow_(flow) {}

Links::~Links() = default;

AddressBook Links::addresses() const {
  return flow_ != nullptr ? flow_->addresses() : AddressBook();
}

void Links::SetMap(const ClusterMap& map) {
  const ClusterMap old = std::exchange(map_, map);
  // Transfers under way may still name any node that was ever known.
  for (std::size_t node = map_.nodes.size(); node < old.nodes.size(); ++node) {
    map_.nodes.push_back(old.nodes[node]);
    map_.nodes.back().state = NodeState::kDead;
  }
  peers_.resize(map_.nodes.size());
  for (const auto& peer : peers_) {
    if (!peer) continue;
    const ClusterMap::Node& now = map_.nodes[peer->node];
    const ClusterMap::Node& before = old.nodes[peer->node];
    const bool moved = now.data != before.data || now.cards != before.cards;
    if (moved) peer->link.MoveTo(now);
    if (moved || now.state != before.state) peer->suspected_for.reset();
    if ((now.ailment != before.ailment || now.state != before.state) &&
        StandingOf(peer->node) != Standing::kGood) {
      loop_.Post(lifetime_.Guard([&link = peer->link] { link.Shun(); }));
    }
  }
  FindDarkRacks();
}

Standing Links::StandingOf(NodeId node) const {
  if (node == kNoNode) return Standing::kRemoved;
  if (node >= map_.nodes.size()) return Standing::kUnknown;
  const NodeState state = map_.nodes[node].state;
  if (state == NodeState::kRemoved) return Standing::kRemoved;
  if (peers_[node] && peers_[node]->suspected_for) return Standing::kSuspect;
  if (state == NodeState::kDead) return Standing::kDead;
  const Ailment ailment = map_.nodes[node].ailment;
  if (ailment == Ailment::kSilent) return Standing::kSilent;
  return ailment == Ailment::kNone || ailment == Ailment::kMending ? Standing::kGood
                                                                   : Standing::kSlow;
}

bool Links::Prompt(NodeId node) const {
  return StandingOf(node) == Standing::kGood && map_.nodes[node].ailment == Ailment::kNone &&
         !InDarkRack(node) && (!peers_[node] || peers_[node]->silence < kPingAfter);
}

std::optional<NodeId> Links::WitnessTo(NodeId node) const {
  const auto fit = [&](NodeId other) {
    const NodeId rack = SiteOf(node).rack;
    return Prompt(other) && DomainOf(other) != DomainOf(node) &&
           (rack == kNoNode || map_.nodes[other].rack != rack);
  };
  const Peer* latest = nullptr;
  for (const Peer* peer : open_) {
    if (fit(peer->node) && (latest == nullptr || peer->last_use > latest->last_use)) latest = peer;
  }
  if (latest != nullptr) return latest->node;
  const std::uint64_t first = loop_.Random() % kMaxNodes;
  for (std::size_t i = 0; i < map_.nodes.size(); ++i) {
    if (const NodeId other = (first + i) % map_.nodes.size(); fit(other)) return other;
  }
  return std::nullopt;
}

NodeId Links::DomainOf(NodeId node) const {
  return node < map_.nodes.size() ? map_.nodes[node].domain : kNoNode;
}

Site Links::SiteOf(NodeId node) const {
  if (node >= map_.nodes.size()) return {};
  return {map_.nodes[node].domain, map_.policy.survive_rack ? map_.nodes[node].rack : kNoNode};
}

bool Links::InDarkRack(NodeId node) const {
  return !dark_racks_.empty() && std::ranges::count(dark_racks_, SiteOf(node).rack) > 0;
}

// To find out host by host would take a rack of forty some seconds.
void Links::FindDarkRacks() {
  dark_racks_.clear();
  if (!map_.policy.survive_rack) return;
  std::map<NodeId, std::set<NodeId>> silent_hosts;  // By rack.
  for (std::size_t node = 0; node < map_.nodes.size(); ++node) {
    const Standing standing = StandingOf(node);
    if (TakesPuts(map_.nodes[node].state) &&
        (standing == Standing::kSilent || standing == Standing::kSuspect)) {
      silent_hosts[map_.nodes[node].rack].insert(map_.nodes[node].domain);
    }
  }
  for (const auto& [rack, hosts] : silent_hosts) {
    if (rack != kNoNode && hosts.size() > 1) dark_racks_.push_back(rack);
  }
}

bool Links::OutOfReach(NodeId node) const {
  return StandingOf(node) == Standing::kSuspect && RepliesFrom(node) == 0 &&
         TakesPuts(map_.nodes[node].state) && map_.nodes[node].ailment == Ailment::kNone;
}

std::uint64_t Links::RepliesFrom(NodeId node) const {
  return node < peers_.size() && peers_[node] ? peers_[node]->replies : 0;
}

std::string Links::Describe(NodeId node) const {
  const Standing standing = StandingOf(node);
  if (standing == Standing::kUnknown) return fmt::format("node {} (address unknown)", node);
  if (standing == Standing::kRemoved) return fmt::format("node {} (removed)", node);
  const Address& address = map_.nodes[node].data;
  std::string text = fmt::format("node {} at {}:{}", node, address.host, address.port);
  if (standing == Standing::kSuspect) text += fmt::format(" ({})", *peers_[node]->suspected_for);
  return text;
}

void Links::Suspect(NodeId node) {
  if (StandingOf(node) > Standing::kSilent || Use(node).busy()) return;
  OnFailure(node, "silent on its control port");
}

void Links::OnReply(NodeId node) {
  if (std::exchange(peers_[node]->suspected_for, std::nullopt)) FindDarkRacks();
  peers_[node]->replied = true;
  ++peers_[node]->replies;
  NoteLife(*peers_[node]);
  if (!peers_[node]->link.busy()) ticks_.SetUrgent(AnyIsBusy());
}

// The long silence of a suspect or a slow node says nothing about the load on the rest.
void Links::NoteLife(Peer& peer) {
  if (peer.silence == 0s || peer.probing || StandingOf(peer.node) != Standing::kGood) return;
  peer.lull.Note(peer.silence, loop_.Now());
}

void Links::OnFailure(NodeId node, const std::string& why) {
  Peer& peer = *peers_[node];
  if (!std::exchange(peer.suspected_for, why)) FindDarkRacks();
  peer.silence = {};
  peer.pinged = false;
  if (!peer.probing) ProbeLater(node, kFirstProbeDelay);
}

Bond& Links::Use(NodeId node) {
  Check(node < peers_.size(), "only nodes in the map are asked");
  std::unique_ptr<Peer>& peer = peers_[node];
  if (!peer) peer = std::make_unique<Peer>(*this, node);
  if (std::exchange(peer->last_use, ++uses_) == 0) {
    CloseSurplus();
    open_.push_back(peer.get());
  }
  if (!peer->watched) watched_.push_back(peer.get());
  peer->watched = true;
  ticks_.SetUrgent(true);
  if (!ticking_) TickLater();
  return peer->link;
}

void Links::CloseSurplus() {
  std::size_t ways = 0;
  for (const Peer* peer : open_) ways += peer->link.ways();
  while (open_.size() >= kMaxOpenLinks || ways >= kMaxOpenWays) {
    const auto stalest = std::ranges::min_element(
        open_, {}, [](const Peer* peer) { return std::pair(peer->link.busy(), peer->last_use); });
    if ((*stalest)->link.busy()) return;
    (*stalest)->link.Disconnect();
    (*stalest)->last_use = 0;
    ways -= (*stalest)->link.ways();
    open_.erase(stalest);
  }
}

// The latest are the likeliest.
bool Links::AnyIsBusy() const {
  return std::ranges::any_of(std::views::reverse(watched_),
                             [](const Peer* peer) { return peer->link.busy(); });
}

void Links::TickLater() {
  ticking_ = true;
  last_tick_ = loop_.Now();
  loop_.After(kTickPeriod, ticks_.Guard([this] { Tick(); }));
}

void Links::Tick() {
  // If this process was held up, replies may be waiting unread: that time is not the node's.
  const Duration elapsed = std::min(loop_.Now() - last_tick_, kTickPeriod);
  for (Peer* peer : watched_) Listen(*peer, elapsed);
  std::erase_if(watched_, [](Peer* peer) { return !(peer->watched = peer->link.busy()); });

  std::vector<Peer*> overdue;
  for (Peer* peer : watched_) {
    if (peer->silence >= kLinkPatience && peer->silence >= PatienceWith(*peer))
      overdue.push_back(peer);
  }
  for (Peer* peer : overdue) {
    if (StandingOf(peer->node) <= Standing::kSilent) peer->cut.Note(peer->silence, loop_.Now());
    peer->link.GiveUp(fmt::format("silent for {} ms", peer->silence / 1ms));
  }

  ticking_ = false;
  if (AnyIsBusy()) {
    TickLater();
  } else {
    CloseSurplus();
  }
}

void Links::Listen(Peer& peer, Duration elapsed) {
  const Duration silence = peer.link.Listen(elapsed);
  const bool replied = std::exchange(peer.replied, false);  // Perhaps only to a ping.
  if (silence == 0s && peer.link.busy()) {
    NoteLife(peer);
    if (flow_ != nullptr && !replied) flow_->NoteBytesUnderWay();
  }
  if (silence == 0s) peer.pinged = false;
  peer.silence = silence;
  if (peer.silence >= kPingAfter && !std::exchange(peer.pinged, true)) {
    peer.link.Tell(wire::DataPing{});
  }
}

Duration Links::PatienceWith(const Peer& peer) const {
  if (StandingOf(peer.node) > Standing::kSilent) return kLastResortPatience;
  const Instant now = loop_.Now();
  Duration patience = std::max(kLinkPatience, 2 * peer.cut.At(now));
  Spread silent_domains(map_.policy.parity);
  for (const Peer* other : open_) {
    if (StandingOf(other->node) != Standing::kGood) continue;
    if (other != &peer) patience = std::max(patience, kLullFactor * other->lull.At(now));
    if (other->silence >= kLinkPatience / 2) silent_domains.Add(SiteOf(other->node));
  }
  if (silent_domains.size() > map_.policy.parity) patience = std::max(patience, kCrowdPatience);
  return std::min(patience, kLastResortPatience);
}

void Links::ProbeLater(NodeId node, Duration delay) {
  peers_[node]->probing = true;
  loop_.After(delay, lifetime_.Guard([this, node, delay] {
    Peer& peer = *peers_[node];
    // The map tells when a dead node returns.
    if (StandingOf(node) != Standing::kSuspect || map_.nodes[node].state == NodeState::kDead) {
      peer.probing = false;
      peer.silence = {};
      return;
    }
    // Padded, since some paths pass only small packets.
    if (!peer.link.busy()) Tell(node, wire::PaddedPing{Bytes(wire::kPingPaddingBytes)});
    ProbeLater(node, std::min(2 * delay, kMaxProbeDelay));
  }));
}

std::string DescribeAll(const Links& links, std::span<const NodeId> nodes) {
  constexpr std::size_t kMaxNamed = 8;
  std::string text;
  for (const NodeId node : nodes.first(std::min(nodes.size(), kMaxNamed))) {
    if (!text.empty()) text += ", ";
    text += links.Describe(node);
  }
  if (nodes.size() > kMaxNamed) text += fmt::format(" and {} more", nodes.size() - kMaxNamed);
  if (!nodes.empty() &&
      std::ranges::all_of(nodes, [&](NodeId node) { return links.OutOfReach(node); })) {
    text +=
        "; this client has never got through there, so if `sluice status` finds all well, check "
        "firewalls, routes and NAT";
  }
  return text;
}

}  // namespace sluice::transfer
