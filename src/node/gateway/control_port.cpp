#include "node/gateway/control_port.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "core/membership/membership.h"
#include "core/recovery/lineage.h"
#include "io/silence.h"
#include "node/gateway/plan_room.h"
#include "node/gateway/translation.h"
#include "node/history/history_desk.h"
#include "node/memory_shares.h"

namespace sluice::node {
namespace {

// A client that asks without reading the answers must not cost the node its memory.
constexpr std::size_t kMaxUnreadReplyBytes = 64 * kMiB;
// On a full port: enough for a handshake, or to read a refusal.
constexpr Duration kCallerPatience = 250ms;
// For a client whose long message has stopped moving, while others wait for its memory.
constexpr Duration kStallPatience = 2s;
constexpr Duration kUnreadRenewalPeriod = kLeasePeriod / 2;
// Shorter ones are within what a call is allowed.
constexpr std::size_t kLongMessageBytes = 2 * kKiB;

// Without what the CallRoom counts.
constexpr std::size_t kCallBytes = 2 * kKiB;

// The first ones are part of a node's fixed share.
std::size_t MostCalls(std::uint64_t arena_bytes) {
  return 2048 + MoreCallBytesFor(arena_bytes) / kCallBytes;
}

}  // namespace

class ControlPort::Connection final : public io::Receiver {
 public:
  Connection(ControlPort& port, std::uint64_t serial, std::unique_ptr<io::Channel> channel)
      : port_(port), parts_(port.parts_), serial_(serial), channel_(std::move(channel)) {
    channel_->Limit(wire::kMaxRequestBytes, 0);
    channel_->Start(*this);
  }
  ~Connection() {
    port_.calls_ -= open_.size();
    port_.held_back_.erase(serial_);
    port_.gathering_.erase(serial_);
    port_.backed_up_.erase(serial_);
    if (client_) --port_.clients_;
  }

  [[nodiscard]] bool Loitering() const {
    return !client_ && peer_ == kNoNode && parts_.self.loop.Now() - accepted_at_ > kCallerPatience;
  }

  [[nodiscard]] std::size_t UnsentBytes() const { return channel_->UnsentBytes(); }

  // For each tick in which others wait for it.
  [[nodiscard]] bool Stalled() {
    return silence_.Listen(channel_.get(), kTickPeriod) > kStallPatience;
  }

  [[nodiscard]] bool in_crowd() const { return in_crowd_; }
  [[nodiscard]] std::string Host() const { return channel_->Peer().host; }
  // For longer than a client that runs, unless it is held back.
  [[nodiscard]] bool Unheard() const {
    return client_ && parts_.self.loop.Now() - heard_at_ > kStallPatience / 2;
  }

  void RepeatLease() const {
    if (client_ && parts_.self.loop.Now() - heard_at_ <= kLongestLeaseGap) RenewUnasked();
  }
  // What it has sent is a sign of life, though this node has had no time to read it.
  void RenewIfUnread() const {
    if (client_ && channel_->WaitForShare() >= kUnreadRenewalPeriod) RenewUnasked();
  }

  bool MayGather(std::size_t head_bytes) override {
    if (peer_ != kNoNode) room_for_peer_ = parts_.make_room(head_bytes);
    if (!client_) return true;
    room_ = port_.intake_.TryTake(serial_, head_bytes);
    (room_ ? port_.gathering_ : port_.held_back_).insert(serial_);
    return room_ != nullptr;
  }

  void LetIn(Intake::Room room) {
    room_ = std::move(room);
    port_.held_back_.erase(serial_);
    port_.gathering_.insert(serial_);
    channel_->Resume();
  }

  // Its pings are behind the request that waits, and neither end must take the other for silent.
  void AnswerUnreadPing() { Serve(0, BarePing(), {}); }

  bool LongMessageArrives() {
    const std::uint64_t received = channel_->ReceivedBytes();
    return std::exchange(accounted_bytes_, received) != received &&
           !std::exchange(ended_one_, false);
  }

  // Sends a client what has changed since it was last told.
  void Update() {
    if (!client_) return;
    if (std::exchange(map_version_, parts_.state.map_version) != parts_.state.map_version) {
      channel_->Send({port_.MapReply()});
    }
    const wire::Shunning& shunning = parts_.feed.shunning();
    if (std::exchange(shunning_version_, shunning.version) != shunning.version) {
      channel_->Send({Encode(wire::Reply{0, shunning})});
    }
  }

  io::Landing OnHead(ByteView head, std::size_t /*body_bytes*/) override {
    ended_one_ = true;
    heard_at_ = parts_.self.loop.Now();
    port_.gathering_.erase(serial_);
    if (client_ && !room_ && head.size() > kLongMessageBytes) {
      room_ = port_.intake_.Take(head.size());
    }
    Result<wire::ControlMessage> message = Decode<wire::ControlMessage>(head);
    const bool understood =
        message && channel_->UnsentBytes() < kMaxUnreadReplyBytes &&
        std::visit([this](auto& held) { return Handle(std::move(held)); }, *message);
    room_.reset();
    room_for_peer_.reset();
    if (!understood) OnClosed({});
    return {};
  }

  void OnClosed(const Error& /*why*/) override { port_.connections_.erase(std::uint64_t{serial_}); }

 private:
  struct Call {
    Intake::Room room;
    Gateway::Answer answer;
    CallRoom::Place place{};
  };

  [[nodiscard]] wire::Ping BarePing() const {
    return {.session = session_, .putting = {}, .bare = true};
  }

  void RenewUnasked() const {
    wire::Ping ping = BarePing();
    for (const SessionId neighbour : neighbours_) ping.words.push_back({neighbour});
    port_.NoteRenewal(ping);
  }

  bool Heeds() {
    const bool was_heeded = std::exchange(heeded_, parts_.peers.Vet(caller_));
    if (!heeded_ || was_heeded) return heeded_;
    parts_.peers.Learn(caller_.from, caller_.address, caller_.cards);
    if (caller_.to == parts_.self.id()) port_.last_from_[caller_.from] = serial_;
    return true;
  }

  bool Handle(const wire::Introduce& introduction) {
    if (introduction.from >= kMaxNodes || introduction.checksum != introduction.Sum()) return false;
    caller_ = introduction;
    heeded_ = false;
    const bool kin = Heeds();
    if (introduction.to != parts_.self.id()) {
      // The cluster file may list this node in a founder's place. The caller is told who leads.
      if (kin) parts_.deliver(introduction.from, wire::Seek{});
      return false;
    }
    peer_ = introduction.from;
    channel_->Limit(wire::kMaxReplyBytes, 0);
    return true;
  }

  bool Handle(wire::LinkCheck /*check*/) {
    channel_->Send({Encode(parts_.peers.AnswerTo(caller_))});
    return true;
  }

  bool Handle(const wire::Renew& renewal) {
    channel_->GiveWay();
    port_.NoteRenewal(renewal.ping);
    channel_->Send({Encode(parts_.pong())});
    return true;
  }

  bool Handle(wire::PeerMessage message) {
    if (peer_ == kNoNode) return false;
    if (Heeds()) parts_.deliver(peer_, std::move(message));
    return true;
  }

  // Refused or not, by its first request.
  bool TakeAsClient(const wire::Request& first) {
    if (refused_) return false;
    channel_->GiveWay();
    const auto* ping = std::get_if<wire::Ping>(&first.what);
    std::optional<Error> refusal = port_.RefusalOf(ping != nullptr ? *ping : wire::Ping{});
    refused_ = refusal.has_value();
    client_ = !refused_;
    if (client_) ++port_.clients_;
    if (ping != nullptr) unattested_ = ping->seen;
    if (refused_) channel_->Send({Encode(wire::Reply{0, std::move(*refusal)})});
    return client_;
  }

  bool Handle(wire::Request request) {
    if (!client_ && !TakeAsClient(request)) return true;
    // Calls that wait must leave room for those that they wait for. The rest ask again later.
    CallRoom::Place place = port_.call_room_.Take(request.what);
    const bool may_wait = place.may_wait && port_.calls_ < port_.most_calls_ / 2;
    const Timeout patience = may_wait ? request.patience : Timeout();
    const Instant deadline = io::DeadlineAfter(parts_.self.loop.Now(), patience);
    std::visit([&](auto& what) { Serve(request.id, std::move(what), deadline); }, request.what);
    if (place.held) KeepIfItFits(request.id, std::move(place));
    return true;
  }

  void KeepIfItFits(std::uint64_t id, CallRoom::Place place) {
    const auto call = open_.find(id);
    if (call == open_.end()) return;
    if (place.fits) {
      call->second.place = std::move(place);
      return;
    }
    End(id);
    Reply(id, Error{Code::kBackpressure,
                    fmt::format("node {} has no room for another large call to wait; try again",
                                parts_.self.id())});
  }

  void Serve(std::uint64_t id, const wire::Ping& ping, Instant /*deadline*/) {
    session_ = ping.session;
    if (!ping.bare) in_crowd_ = ping.in_crowd;
    const auto kept = ping.words | std::views::take(kLongMessageBytes / sizeof(SessionId)) |
                      std::views::transform(&wire::Word::session);
    neighbours_.assign(kept.begin(), kept.end());
    port_.NoteRenewal(ping);
    Reply(id, parts_.pong());
  }

  void Serve(std::uint64_t id, wire::Cancel /*cancel*/, Instant /*deadline*/) { End(id); }

  void Serve(std::uint64_t id, wire::Survey survey, Instant deadline) {
    Start(id, parts_.surveyor.Serve(deadline, survey));
  }

  void Serve(std::uint64_t id, wire::AcceptLoss loss, Instant deadline) {
    parts_.replica_checker.PassOnConsent();
    Start(id, parts_.surveyor.Serve(deadline, {}, std::move(loss)));
  }

  template <class What>
  void Serve(std::uint64_t id, What what, Instant deadline) {
    if (unattested_ && core::HasPassed(parts_.state, *unattested_)) unattested_.reset();
    // A call that may wait for other clients must not keep their requests out meanwhile.
    constexpr bool kIsCommand = std::is_same_v<What, wire::StreamCommand>;
    Gateway::Answer answer = AnswerTo(id, std::move(what), deadline);
    // Nodes that are gone can be removed though too few disks are left for anything to last.
    constexpr bool kLasts =
        !std::is_same_v<What, wire::Remove> && !std::is_same_v<What, wire::Barrier>;
    Start(id, unattested_ ? Attested(std::move(answer), kLasts, deadline) : std::move(answer),
          kIsCommand ? std::move(room_) : nullptr);
  }

  Gateway::Answer AnswerTo(std::uint64_t id, wire::Begin begin, Instant deadline) {
    return parts_.gateway.Serve(std::move(begin), deadline, std::move(room_),
                                [this, id](Error why) {
                                  wire::Pong pong = parts_.pong();
                                  pong.held.emplace(id, std::move(why));
                                  Reply(0, std::move(pong));
                                });
  }
  Gateway::Answer AnswerTo(std::uint64_t /*id*/, wire::Open open, Instant deadline) {
    return parts_.gateway.Serve(std::move(open), deadline, heard_at_);
  }
  Gateway::Answer AnswerTo(std::uint64_t /*id*/, auto what, Instant deadline) {
    if constexpr (requires { ForLedger(std::move(what)); }) {
      return parts_.gateway.Serve(ForLedger(std::move(what)), deadline);
    } else if constexpr (requires { parts_.history_desk.Serve(std::move(what)); }) {
      return OnceCaughtUp(parts_.history_desk.Serve(std::move(what)), deadline);
    } else {
      return parts_.gateway.Serve(std::move(what), deadline);
    }
  }

  Gateway::Answer OnceCaughtUp(Gateway::Answer answer, Instant deadline) {
    auto synced = parts_.gateway.Serve(ForLedger(wire::Barrier{}), deadline);
    co_await synced;
    co_return co_await answer;
  }

  // Unless that `lasts`, the client's next call is attested again.
  Gateway::Answer Attested(Gateway::Answer answer, bool lasts, Instant deadline) {
    const core::Attest attest{unattested_.value()};
    auto attesting = lasts ? parts_.gateway.Serve(attest, deadline)
                           : parts_.gateway.Serve(core::Command(attest), deadline);
    wire::Reply::What attested = co_await attesting;
    if (std::holds_alternative<Error>(attested)) co_return attested;
    if (lasts) unattested_.reset();
    co_return co_await answer;
  }

  void Start(std::uint64_t id, Gateway::Answer answer, Intake::Room room = nullptr) {
    if (port_.calls_ >= port_.most_calls_) {
      return Reply(id, Error{Code::kBackpressure,
                             fmt::format("node {} has its limit of {} calls in progress",
                                         parts_.self.id(), port_.most_calls_)});
    }
    const auto [entry, added] = open_.try_emplace(id, Call{std::move(room), std::move(answer)});
    if (!added) return;
    ++port_.calls_;
    entry->second.answer.Start([this, id, began = parts_.self.loop.Now()](wire::Reply::What what) {
      if (parts_.replica_checker.differs() || parts_.replica_checker.DisputedSince(began))
        what = Withheld(what);
      Reply(id, std::move(what));
      End(id);
    });
  }

  // In place of what a replica that may be damaged has answered. An operator must still learn which
  // nodes a salvage waits for, since no tie ends before that.
  [[nodiscard]] wire::Reply::What Withheld(const wire::Reply::What& what) const {
    const std::string why = parts_.replica_checker.Awaiting();
    const auto* const status = std::get_if<ClusterStatus>(&what);
    if (status == nullptr || status->missing_nodes.empty()) return Error{Code::kUnavailable, why};
    ClusterStatus bare;
    bare.missing_nodes = status->missing_nodes;
    bare.loss_at_stake = status->loss_at_stake;
    bare.awaiting = fmt::format("{}. Also, {}", status->awaiting, why);
    return bare;
  }

  void End(std::uint64_t id) { port_.calls_ -= open_.erase(id); }

  void Reply(std::uint64_t id, wire::Reply::What what) {
    Update();
    const bool is_plan = std::holds_alternative<core::Plan>(what);
    const bool marks = id != 0 && !unattested_;
    Bytes head = Encode(wire::Reply{id, std::move(what),
                                    marks ? core::LandmarkOf(parts_.state) : core::Landmark()});
    if (is_plan || head.size() > kLongMessageBytes) port_.backed_up_.insert(serial_);
    channel_->Send({std::move(head)});
  }

  ControlPort& port_;
  Parts& parts_;
  std::uint64_t serial_;
  std::unique_ptr<io::Channel> channel_;
  Instant accepted_at_ = parts_.self.loop.Now();
  Instant heard_at_ = accepted_at_;
  NodeId peer_ = kNoNode;
  wire::Introduce caller_;
  bool heeded_ = false;
  std::uint64_t accounted_bytes_ = 0;  // As of the last LongMessageArrives,
  bool ended_one_ = false;             // and whether a message has been whole since.
  bool client_ = false;
  bool in_crowd_ = false;
  bool refused_ = false;
  // What the client has seen of the ledger, until this one is known to have taken that in.
  std::optional<core::Landmark> unattested_;
  std::uint64_t map_version_ = 0;
  decltype(wire::Shunning::version) shunning_version_;
  SessionId session_{};
  Intake::Room room_;  // Of the request that is arriving, or being handled.
  std::shared_ptr<const void> room_for_peer_;
  std::vector<SessionId> neighbours_;  // Those that its last ping spoke for.
  io::Silence silence_;
  std::map<std::uint64_t, Call> open_;
};

ControlPort::ControlPort(Parts parts)
    : parts_(std::move(parts)),
      most_calls_(MostCalls(parts_.self.info.memory_bytes)),
      // Only half of the calls may wait, and the others are brief.
      call_room_(most_calls_ / 2 * kCallBytes),
      intake_(parts_.self.loop, parts_.self.info.memory_bytes,
              std::bind_front(&ControlPort::LetIn, this)) {}

ControlPort::~ControlPort() = default;

void ControlPort::Accept(std::unique_ptr<io::Channel> channel) {
  const Self& self = parts_.self;
  ++serial_;
  connections_[serial_] = std::make_unique<Connection>(
      *this, serial_, wire::Admit(self.loop, std::move(channel), self.cluster.credentials));
}

void ControlPort::LetIn(std::uint64_t serial, Intake::Room room) {
  const auto found = connections_.find(serial);
  if (found != connections_.end()) found->second->LetIn(std::move(room));
}

void ControlPort::CloseStalled(const std::set<std::uint64_t>& serials) {
  std::set<std::string> hosts;
  for (const std::uint64_t serial : std::set(serials)) {
    if (!connections_.at(serial)->Stalled()) continue;
    hosts.insert(connections_.at(serial)->Host());
    connections_.erase(serial);
  }
  if (hosts.empty()) return;
  // Its host or its job has probably stopped, and each of those ranks would stall in its turn.
  std::erase_if(connections_, [&](const auto& entry) {
    return entry.second->Unheard() && !gathering_.contains(entry.first) &&
           hosts.contains(entry.second->Host());
  });
}

void ControlPort::Tick() {
  for (const std::uint64_t serial : held_back_) connections_.at(serial)->AnswerUnreadPing();
  if (unread_renewals_.Due(parts_.self.loop.Now(), kUnreadRenewalPeriod)) {
    for (const auto& [serial, connection] : connections_) connection->RenewIfUnread();
  }
  if (!held_back_.empty()) CloseStalled(gathering_);
  if (!HasRoomForLongReply(UnsentBytes(), parts_.self.info.memory_bytes)) CloseStalled(backed_up_);
  if (connections_.size() < parts_.descriptors.port) return;
  std::erase_if(connections_, [](const auto& entry) { return entry.second->Loitering(); });
}

void ControlPort::Announce() {
  const wire::Shunning& shunning = parts_.feed.shunning();
  std::uint64_t gist = shunning.version.first;
  for (const wire::Verdict& verdict : shunning.verdicts) {
    if (verdict.ailment == Ailment::kSilent) gist = HashOf(gist, verdict.node.node);
  }
  const bool is_urgent = std::exchange(announced_to_all_, gist) != gist;
  for (const auto& [serial, connection] : connections_) {
    if (is_urgent || !connection->in_crowd()) connection->Update();
  }
}

std::optional<Error> ControlPort::RefusalOf(const wire::Ping& first) {
  const DescriptorShares& shares = parts_.descriptors;
  if (clients_ < (first.attached ? shares.clients : shares.new_clients)) return std::nullopt;
  const std::string why =
      shares.by_memory
          ? "each takes memory: add nodes, or raise their --memory"
          : fmt::format("it may open only {} files: raise `ulimit -Hn` where the nodes start",
                        shares.limit);
  Error refusal{Code::kBackpressure,
                fmt::format("node {} has no room for more than its {} clients, because {}",
                            parts_.self.id(), clients_, why)};
  if (warnings_.Due(parts_.self.loop.Now(), kWarningPeriod)) spdlog::warn("{}", refusal.message);
  return refusal;
}

void ControlPort::NoteRenewal(const wire::Ping& ping) {
  std::vector<SessionId>& sessions = ping.bare ? leases_.bare_sessions : leases_.sessions;
  const auto note = [&](const auto& word) {
    sessions.push_back(word.session);
    leases_.putting.insert(leases_.putting.end(), word.putting.begin(), word.putting.end());
    leases_.held_up.insert(leases_.held_up.end(), word.held_up.begin(), word.held_up.end());
    if (word.pins) leases_.pins.emplace_back(word.session, *word.pins);
  };
  std::ranges::for_each(ping.words, note);
  note(ping);
  std::ranges::copy(ping.late, std::back_inserter(leases_.bare_sessions));
}

wire::Heartbeat ControlPort::TakeLeases() { return std::exchange(leases_, {}); }

void ControlPort::RepeatLeases() {
  for (const auto& [serial, connection] : connections_) connection->RepeatLease();
}

bool ControlPort::LongMessageArrives(NodeId from) {
  const auto serial = last_from_.find(from);
  const auto found = connections_.find(serial != last_from_.end() ? serial->second : 0);
  return found != connections_.end() && found->second->LongMessageArrives();
}

std::size_t ControlPort::UnsentBytes() {
  std::size_t sum = 0;
  std::erase_if(backed_up_, [&](std::uint64_t serial) {
    const std::size_t unsent = connections_.at(serial)->UnsentBytes();
    sum += unsent;
    return unsent == 0;
  });
  return sum;
}

const Bytes& ControlPort::MapReply() {
  if (map_reply_.first != parts_.state.map_version) {
    map_reply_ = {parts_.state.map_version, Encode(wire::Reply{0, core::MapOf(parts_.state)})};
  }
  return map_reply_.second;
}

}  // namespace sluice::node
