#include "node/replication/peers.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/periods.h"
#include "base/recent_peak.h"
#include "io/silence.h"

namespace sluice::node {
namespace {

constexpr Duration kRedialPause = 30ms;
constexpr Duration kCheckPeriod = 1s;
constexpr Duration kLongestSilence = 3s;
// A node that has once talked to all others must not go on checking a thousand links for long.
constexpr int kMaxIdleChecks = 5;
constexpr Duration kForeignerLasts = 5s;
// Long enough for a connection from before a partition to have been replaced.
constexpr int kOneWayChecks = kLongestSilence / kCheckPeriod + 2;
constexpr int kChecksUntilAlone = 8;
// For a node with several cards.
constexpr Duration kCardCheckPeriod = 2 * kTickPeriod;
constexpr Duration kLeastCardPatience = 2 * kCardCheckPeriod;
// Short messages leave the queue even if they go nowhere.
constexpr std::size_t kLeastBacklogBytes = 256 * kKiB;

void SendLinkCheck(io::Channel& channel) {
  channel.Send({Encode(wire::ControlMessage(wire::LinkCheck{}))});
}

}  // namespace

class Peers::Link {
 public:
  Link(Peers& peers, NodeId node) : peers_(peers), node_(node) {}

  void Dial(const Address& address) {
    dialled = address;
    channel = Connect(*ear_);
    NoteNewChannel();
  }

  void Check() {
    if (silence.Listen(channel.get(), kCheckPeriod) >= kLongestSilence) return OnClosed(*ear_, {});
    if (++idle_checks < kMaxIdleChecks) return SendLinkCheck(*channel);
    HangUp();
  }

  void HangUp() {
    channel.reset();
    rival_.reset();
  }

  [[nodiscard]] bool Connected() const { return channel && channel->ReceivedBytes() > 0; }

  void CheckWayBack() {
    const bool was_wanted = std::exchange(wanted, false);
    const bool was_heard = std::exchange(heard, false);
    if (Connected()) {
      one_way_checks_ = 0;
    } else if (was_wanted && was_heard && ++one_way_checks_ >= kOneWayChecks) {
      peers_.obstacles_.NoteControlPort(node_, dialled, last_failure);
    }
  }

  // A busy node is silent too, and what is queued for it must not be dropped. So a connection gives
  // way only to a rival that the node has answered while it still left this one waiting.
  void CheckCard() {
    if (peers_.CardsAt(node_, dialled).size() < 2) return;
    const Instant now = peers_.self_.loop.Now();
    if (!checking_) card_silence_.End();
    if (!std::exchange(checking_, true)) SendLinkCheck(*channel);
    const bool has_backlog = channel->UnsentBytes() >= kLeastBacklogBytes;
    const Duration silent =
        card_silence_.Listen(has_backlog ? channel.get() : nullptr, kCardCheckPeriod);
    if (silent <= std::max(kLeastCardPatience, 2 * replaced_after_.At(now))) return rival_.reset();
    if (!rival_) {
      ++turn_;
      rival_ = Connect(*rivals_ear_);
      rival_answered_at_.reset();
      return SendLinkCheck(*rival_);
    }
    if (!rival_answered_at_ || now - *rival_answered_at_ < kTickPeriod) return;
    replaced_after_.Note(std::min(silent, kCheckPeriod), now);
    channel = std::move(rival_);
    std::swap(ear_, rivals_ear_);
    NoteNewChannel();
  }

  std::unique_ptr<io::Channel> channel;
  std::optional<wire::Origin> introduced_as;  // On that channel.
  Address dialled;                            // Last.
  std::optional<Address> learned;
  std::vector<Card> learned_cards;
  std::optional<Address> overheard;
  std::optional<Instant> failed_at;
  std::size_t failures = 0;
  io::Silence silence;
  int idle_checks = 0;
  std::string last_failure = "no answer";
  bool wanted = false;  // Since the last check: this node had something to say,
  bool heard = false;   // and the other has said something.

 private:
  struct Ear final : io::Receiver {
    explicit Ear(Link& of) : link(of) {}
    io::Landing OnHead(ByteView head, std::size_t /*body_bytes*/) override {
      link.OnAnswer(*this, head);
      return {};
    }
    void OnClosed(const Error& why) override { link.OnClosed(*this, why); }
    Link& link;
  };

  std::unique_ptr<io::Channel> Connect(Ear& ear) const {
    const Self& self = peers_.self_;
    auto made = wire::DialAnyCard(self.loop, dialled, peers_.CardsAt(node_, dialled), turn_,
                                  self.cluster.credentials, wire::Protocol::kPeers);
    made->Limit(wire::kMaxLinkAnswerBytes, 0);
    made->Start(ear);
    return made;
  }

  void NoteNewChannel() {
    silence = io::Silence(kLeastBacklogBytes);
    card_silence_ = {};
    introduced_as.reset();
    checking_ = false;
  }

  void OnAnswer(const Ear& ear, ByteView head) {
    wire::LinkAnswer answer = Decode<wire::LinkAnswer>(head).value_or(wire::LinkAnswer());
    if (answer.checksum != answer.Sum()) answer = {};
    if (&ear != ear_ && answer.from != node_) return rival_.reset();
    if (&ear == ear_) {
      checking_ = false;
    } else {
      rival_answered_at_ = peers_.self_.loop.Now();
    }
    failed_at.reset();
    if (!peers_.Vet(node_, answer.origin)) return;
    peers_.obstacles_.NoteOwn(std::move(answer.obstacle));
    // A peer that is behind may not know that this process has joined.
    if (answer.taken && answer.taken->as_of >= peers_.state_.index) {
      peers_.id_taken_by_ = answer.taken->holder;
    }
    peers_.namesakes_.HearAnswer(answer.from, answer.incarnation, dialled, peers_.self_.loop.Now());
  }

  // A rival that has closed stays, so that no other is made in this silence.
  void OnClosed(const Ear& ear, const Error& why) {
    if (&ear != ear_) return rival_answered_at_.reset();
    if (why.code == Code::kDenied && std::exchange(refusal_, why.message) != why.message) {
      spdlog::error("node {} is not reached: {}", node_, why.message);
    }
    channel.reset();
    rival_.reset();
    failed_at = peers_.self_.loop.Now();
    ++failures;
    ++turn_;  // Someone else may have a card's address, and would win every race that it led.
    last_failure = why.message.empty() ? "no answer" : why.message;
  }

  Peers& peers_;
  NodeId node_;
  std::array<Ear, 2> ears_{Ear(*this), Ear(*this)};
  Ear* ear_ = &ears_.front();
  Ear* rivals_ear_ = &ears_.back();
  std::unique_ptr<io::Channel> rival_;
  std::optional<Instant> rival_answered_at_;
  bool checking_ = false;  // A check of CheckCard's is unanswered.
  std::size_t turn_ = 0;
  int one_way_checks_ = 0;
  io::Silence card_silence_;
  RecentPeak replaced_after_;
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

Peers::Link* Peers::Use(NodeId to) {
  if (to >= kMaxNodes) return nullptr;
  Link& link = LinkTo(to);
  link.wanted = true;
  if (!link.channel) {
    if (link.failed_at && self_.loop.Now() - *link.failed_at < kRedialPause) return nullptr;
    const std::optional<Address> address = AddressOf(to, link);
    if ((!address || link.failed_at) && to >= self_.cluster.founders.size()) unreached_.insert(to);
    if (!address) return nullptr;
    link.Dial(*address);
  }
  if (std::exchange(link.introduced_as, origin()) != origin()) {
    const wire::Introduce introduction{
        self_.id(),     to, self_.info.control, origin(), self_.info.cards, self_.info.incarnation,
        self_.info.disk};
    link.channel->Send({Encode(wire::ControlMessage(introduction))});
  }
  link.idle_checks = 0;
  return &link;
}

bool Peers::Reaches(NodeId node) {
  const Link* const link = Use(node);
  return link != nullptr && link->Connected() && link->silence.length() == 0s;
}

void Peers::SendPrepared(NodeId to, Bytes head) {
  const Link* const link = Use(to);
  // A node that does not read, because it is paused, must not cost this one its memory.
  if (link != nullptr && link->channel->UnsentBytes() < self_.info.ledger_bytes / 8) {
    link->channel->Send({std::move(head)});
  }
}

void Peers::Learn(NodeId node, const Address& address, std::span<const Card> cards) {
  if (node >= kMaxNodes) return;
  Link& link = LinkTo(node);
  if (std::exchange(link.learned, address) != address || !cards.empty()) {
    cards = cards.first(std::min(cards.size(), kMaxCards));
    link.learned_cards.assign(cards.begin(), cards.end());
  }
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
  return {founding(), state_.metadata_bytes > 0, state_.given_up,
          static_cast<std::uint32_t>(state_.given_up.empty() ? 0 : state_.nodes.size()),
          state_.other_foundings};
}

bool Peers::Vet(NodeId node, const wire::Origin& theirs) {
  LinkTo(node).heard = has_met_any_ = true;
  const FoundingId own = founding();
  if (theirs.founding == own || theirs.founding == 0 || own == 0) return true;
  // One that was given up will stop, unless it says otherwise.
  if (state_.IsOrSucceeds(theirs.founding) && !theirs.foreign.contains(own)) return true;
  // Nobody has consented to the loss of a cluster that serves on nodes unknown to them.
  const bool overlooked =
      state_.other_foundings.contains(theirs.founding) ||
      (self_.id() >= theirs.ids_known && voted_at_ > self_.loop.Now() - kForeignerLasts);
  if (const auto ours = theirs.given_up.find(own); ours != theirs.given_up.end() && !overlooked) {
    given_up_.insert(*ours);
    return true;
  }
  foreigners_[node] = {theirs, self_.loop.Now()};
  return false;
}

bool Peers::Vet(const wire::Introduce& caller) {
  if (!Vet(caller.from, caller.origin)) return false;
  const Instant now = self_.loop.Now();
  if (namesakes_.Hear(caller, now)) ForgetStrangersAt(caller.from);
  if (namesakes_.Judge(caller, now) == Namesakes::Verdict::kHeed) return true;
  ForgetStrangersAt(caller.from);
  if (caller.from != self_.id()) Use(caller.from);
  return false;
}

wire::LinkAnswer Peers::AnswerTo(const wire::Introduce& caller) {
  std::optional<wire::IdTaken> taken;
  if (caller.from != kNoNode && !foreigners_.contains(caller.from) &&
      namesakes_.Judge(caller, self_.loop.Now()) == Namesakes::Verdict::kTaken) {
    taken = {state_.nodes[caller.from].info.control, state_.index};
  }
  return {origin(), obstacles_.Before(caller.from), self_.id(), self_.info.incarnation, taken};
}

// A stranger may have been heeded while the holder was silent, or be in the cluster file.
void Peers::ForgetStrangersAt(NodeId node) {
  Link& link = LinkTo(node);
  if (link.learned && namesakes_.IsOfStranger(node, *link.learned)) {
    Learn(node, state_.nodes[node].info.control, state_.nodes[node].info.cards);
  }
  if (namesakes_.IsOfStranger(node, link.dialled)) link.HangUp();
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
  if (card_checks_.Due(self_.loop.Now(), kCardCheckPeriod)) {
    for (const auto& [node, link] : links_) {
      if (link->channel) link->CheckCard();
    }
  }
  if (!checks_.Due(self_.loop.Now(), kCheckPeriod)) return;
  std::erase_if(foreigners_, [&](const auto& entry) {
    return self_.loop.Now() - entry.second.heard_at > kForeignerLasts;
  });
  namesakes_.ForgetSilent(self_.loop.Now());
  for (const auto& [node, link] : links_) {
    link->CheckWayBack();
    if (link->channel) link->Check();
  }
  if (!has_met_any_ && ++checks_alone_ > kChecksUntilAlone) WarnIfAlone();
}

void Peers::WarnIfAlone() {
  for (const auto& [node, link] : links_) {
    if (!link->failed_at || link->dialled.host == self_.info.control.host) continue;
    if (!lone_warnings_.Due(self_.loop.Now(), kWarningPeriod)) return;
    spdlog::warn(
        "it has yet to reach any node, such as node {} at {} ({}), and none has called it at {}. "
        "If they run, check firewalls, routes and --interface. Nodes behind NAT or in containers "
        "need --advertise",
        node, FormatAddress(link->dialled), link->last_failure, FormatAddress(self_.info.control));
  }
}

Peers::Link& Peers::LinkTo(NodeId node) {
  std::unique_ptr<Link>& link = links_[node];
  if (!link) link = std::make_unique<Link>(*this, node);
  return *link;
}

std::span<const Card> Peers::CardsAt(NodeId node, const Address& address) const {
  if (const auto link = links_.find(node); link != links_.end() &&
                                           link->second->learned == address &&
                                           !link->second->learned_cards.empty()) {
    return link->second->learned_cards;
  }
  const bool is_current = node < state_.nodes.size() && state_.nodes[node].info.control == address;
  return is_current ? state_.nodes[node].info.cards : self_.cluster.CardsAt(address);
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
