#include "node/replication/peers.h"

#include <spdlog/spdlog.h>

#include "io/silence.h"

namespace sluice::node {
namespace {

constexpr Duration kRedialPause = 30ms;
constexpr Duration kCheckPeriod = 1s;
constexpr Duration kLongestSilence = 3s;
// A node that has once talked to all others must not go on checking a thousand links for long.
constexpr int kMaxIdleChecks = 5;
constexpr Duration kForeignerLasts = 5s;

}  // namespace

class Peers::Link final : public io::Receiver {
 public:
  Link(Peers& peers, NodeId node) : peers_(peers), node_(node) {}

  io::Landing OnHead(ByteView head, std::size_t /*body_bytes*/) override {
    failed_at.reset();
    std::ignore = peers_.Vet(node_, Decode<wire::Origin>(head).value_or(wire::Origin()));
    return {};
  }
  void OnClosed(const Error& why) override {
    if (why.code == Code::kDenied && std::exchange(refusal_, why.message) != why.message) {
      spdlog::error("node {} is not reached: {}", node_, why.message);
    }
    channel.reset();
    failed_at = peers_.self_.loop.Now();
    ++failures;
  }

  void Check() {
    if (silence.Listen(channel.get(), kCheckPeriod) >= kLongestSilence) return OnClosed({});
    if (++idle_checks >= kMaxIdleChecks) return channel.reset();
    channel->Send({Encode(wire::ControlMessage(wire::LinkCheck{}))});
  }

  std::unique_ptr<io::Channel> channel;
  std::optional<wire::Origin> introduced_as;  // On that channel.
  Address dialled;                            // Last.
  std::optional<Address> learned;
  std::optional<Address> overheard;
  std::optional<Instant> failed_at;
  std::size_t failures = 0;
  io::Silence silence;
  int idle_checks = 0;

 private:
  Peers& peers_;
  NodeId node_;
  std::string refusal_;  // The last that was logged.
};

Peers::Peers(const Self& self, const core::Overview& state,
             std::function<void(wire::PeerMessage)> deliver_to_self)
    : self_(self), state_(state), deliver_to_self_(std::move(deliver_to_self)) {}

Peers::~Peers() = default;

void Peers::Send(NodeId to, wire::PeerMessage message) {
  if (to != self_.id()) return SendPrepared(to, Prepare(std::move(message)));
  self_.loop.Post(lifetime_.Guard(
      [this, message = std::move(message)]() mutable { deliver_to_self_(std::move(message)); }));
}

Bytes Peers::Prepare(wire::PeerMessage message) {
  return Encode(wire::ControlMessage(std::move(message)));
}

void Peers::SendPrepared(NodeId to, Bytes head) {
  if (to >= kMaxNodes) return;
  Link& link = LinkTo(to);
  if (!link.channel) {
    if (link.failed_at && self_.loop.Now() - *link.failed_at < kRedialPause) return;
    const std::optional<Address> address = AddressOf(to, link);
    if ((!address || link.failed_at) && to >= self_.cluster.founders.size()) unreached_.insert(to);
    if (!address) return;
    link.dialled = *address;
    link.channel =
        wire::Dial(self_.loop, *address, self_.cluster.credentials, wire::Protocol::kPeers);
    link.channel->Limit(kKiB, 0);
    link.channel->Start(link);
    link.silence = {};
    link.introduced_as.reset();
  }
  if (std::exchange(link.introduced_as, origin()) != origin()) {
    const wire::Introduce introduction{self_.id(), to, self_.info.control, origin()};
    link.channel->Send({Encode(wire::ControlMessage(introduction))});
  }
  link.idle_checks = 0;
  // A node that does not read, because it is paused, must not cost this one its memory.
  if (link.channel->UnsentBytes() < self_.info.ledger_bytes / 8)
    link.channel->Send({std::move(head)});
}

void Peers::Learn(NodeId node, const Address& address) {
  if (node >= kMaxNodes) return;
  Link& link = LinkTo(node);
  link.learned = address;
  link.failures = 0;
}

std::optional<Address> Peers::Learned(NodeId node) const {
  const auto found = links_.find(node);
  return found != links_.end() ? found->second->learned : std::nullopt;
}

std::set<NodeId> Peers::Acquaintances() const {
  std::set<NodeId> nodes;
  for (const auto& [node, link] : links_) {
    if (link->learned) nodes.insert(node);
  }
  return nodes;
}

void Peers::Overhear(NodeId node, const Address& address) {
  if (node < kMaxNodes) LinkTo(node).overheard = address;
}

wire::Origin Peers::origin() const {
  return {state_.founding(), state_.metadata_bytes > 0, state_.given_up};
}

bool Peers::Vet(NodeId node, const wire::Origin& theirs) {
  const FoundingId own = state_.founding();
  if (state_.IsOrSucceeds(theirs.founding) || theirs.founding == 0 || own == 0) return true;
  if (const auto ours = theirs.given_up.find(own); ours != theirs.given_up.end()) {
    given_up_.insert(*ours);
    return true;
  }
  foreigners_[node] = {theirs, self_.loop.Now()};
  return false;
}

LogIndex Peers::GivenUpAt() const {
  const auto found = given_up_.find(state_.founding());
  return found != given_up_.end() ? found->second : 0;
}

std::size_t Peers::UnsentBytes(NodeId to) const {
  const auto found = links_.find(to);
  return found != links_.end() && found->second->channel ? found->second->channel->UnsentBytes()
                                                         : 0;
}

bool Peers::FailedSince(NodeId node, Instant since) const {
  const auto found = links_.find(node);
  return found != links_.end() && !found->second->channel &&
         found->second->failed_at >= since - kRedialPause;
}

bool Peers::BrokeSince(NodeId node, Instant since) const {
  if (!FailedSince(node, since)) return false;
  const Link& link = *links_.at(node);
  // A refusal at an address that it has left says nothing of it.
  const bool has_left = node < state_.nodes.size() && state_.nodes[node].info.id == node &&
                        state_.nodes[node].info.control != link.dialled;
  return !has_left && link.silence.length() < kLongestSilence;
}

void Peers::Tick() {
  if (!checks_.Due(self_.loop.Now(), kCheckPeriod)) return;
  std::erase_if(foreigners_, [&](const auto& entry) {
    return self_.loop.Now() - entry.second.heard_at > kForeignerLasts;
  });
  for (const auto& [node, link] : links_) {
    if (link->channel) link->Check();
  }
}

Peers::Link& Peers::LinkTo(NodeId node) {
  std::unique_ptr<Link>& link = links_[node];
  if (!link) link = std::make_unique<Link>(*this, node);
  return *link;
}

std::optional<Address> Peers::AddressOf(NodeId node, const Link& link) const {
  std::vector<Address> known;
  if (link.learned) known.push_back(*link.learned);
  if (node < state_.nodes.size() && state_.nodes[node].info.id == node) {
    known.push_back(state_.nodes[node].info.control);
  }
  if (node < self_.cluster.founders.size()) known.push_back(self_.cluster.founders[node]);
  if (link.overheard) known.push_back(*link.overheard);
  if (known.empty()) return std::nullopt;
  return known[link.failures % known.size()];
}

}  // namespace sluice::node
