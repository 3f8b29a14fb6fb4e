#include "client/gateway/gateway_link.h"

#include <algorithm>
#include <ranges>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/periods.h"
#include "base/text.h"
#include "client/gateway/request_size.h"
#include "io/jam.h"

namespace sluice::client {
namespace {

// A request that has just been made is watched closely; one that has waited long, less so.
constexpr Duration kShortestTick = 50ms;
constexpr Duration kLongestTick = kLongestLeaseGap / 2;

// Patience doubles with each move, so that load which slows every node does not chase clients
// round the cluster, and halves again while all is well.
constexpr Duration kLeastPatience = kLeastSilence;
constexpr Duration kPatienceHalfLife = 2s;
// Enough for all of a job's ranks to connect at once. A quick first answer shortens it.
constexpr Duration kFirstPatience = 1s;
constexpr int kFirstAnswerMargin = 16;
// A gateway may be silent this many times as long as one lately was before it answered.
constexpr int kLullMargin = 3;
// While no other node answers either, the cause is more likely this host's own queue.
constexpr Duration kPatienceWithoutWitness = 1s;
constexpr Duration kLeastStay = 250ms;

// So that a short job or command shares no memory.
constexpr Duration kAgeOfJoining = 1s;
// One whose first answer took this long may be short of a core, and so joins at once.
constexpr Duration kSlowStart = 100ms;

constexpr std::size_t kFailuresBeforeRereading = 3;
constexpr std::size_t kSilencesBeforeScouting = 2;
constexpr std::size_t kSilencesBeforeReturning = 5;
constexpr std::uint64_t kUnasked = 0;
// The first answer on a new connection takes nearly this many.
constexpr int kRoundTripsToConnect = 5;

bool HasGone(const ClusterMap::Node& node) {
  return node.state == NodeState::kDead || node.state == NodeState::kRemoved;
}

wire::Word WordOf(wire::Ping ping) {
  return {ping.session, std::move(ping.putting), std::move(ping.held_up), std::move(ping.pins)};
}

}  // namespace

GatewayLink::GatewayLink(io::Loop& loop, SessionId session, ClusterSource source, Hooks hooks)
    : loop_(loop),
      source_(std::move(source)),
      hooks_(std::move(hooks)),
      session_(session),
      patience_(kFirstPatience) {
  Arm(kLongestTick);
}

GatewayLink::Ticket GatewayLink::Ask(Timeout patience, wire::Request::What what, OnReply on_reply,
                                     OnHeld on_held) {
  if (connection_ && asked_.empty() && node_ && hooks_.suspected(*node_) &&
      loop_.Now() - dialled_at_ > kLeastStay) {
    MoveOn("does not answer");
  }
  if (Status dialled = Dial(); !dialled) {
    on_reply(std::move(dialled.error()));
    return {*this, kUnasked};
  }
  const bool needs_leader = !std::holds_alternative<wire::Survey>(what) &&
                            !std::holds_alternative<wire::Ping>(what) &&
                            !std::holds_alternative<wire::AcceptLoss>(what);
  if (Status sent = Send(++serial_, patience, std::move(what)); !sent) {
    on_reply(std::move(sent.error()));
    return {*this, kUnasked};
  }
  asked_[serial_] = {std::move(on_reply), std::move(on_held), needs_leader};
  active_at_ = loop_.Now();
  if (tick_.at - active_at_ > kShortestTick) {
    displaced_tick_ = tick_;
    Arm(kShortestTick);
  }
  return {*this, serial_};
}

void GatewayLink::Tell(wire::Request::What what) {
  if (Dial()) (void)Send(++serial_, {}, std::move(what));
}

void GatewayLink::MoveOn(std::string_view why) {
  LeaveFor(fmt::format("the node at {} {}", FormatAddress(address_), why));
}

void GatewayLink::LeaveFor(std::string why) {
  KeepListening();
  OnClosed({Code::kUnavailable, std::move(why)});
}

bool GatewayLink::IsGone(NodeId node) const {
  return node < map_.nodes.size() && HasGone(map_.nodes[node]);
}

io::Landing GatewayLink::OnHead(ByteView head, std::size_t /*body_bytes*/) {
  Result<wire::Reply> reply = Decode<wire::Reply>(head);
  if (!reply) {
    MoveOn("sent a malformed reply");
    return {};
  }
  if (const auto* refusal = std::get_if<Error>(&reply->what); refusal && reply->id == kUnasked) {
    OnClosed(*refusal);
    return {};
  }
  if (!ever_answered_ && loop_.Now() - began_at_ >= kSlowStart) JoinHost();
  if (!std::exchange(ever_answered_, true) && failures_ == 0) {
    patience_ =
        std::clamp(kFirstAnswerMargin * (loop_.Now() - dialled_at_), kLeastPatience, patience_);
  }
  failures_ = silences_ = 0;
  left_.reset();
  silent_.clear();
  tried_.clear();
  scouts_.Recall();
  const core::Landmark& landmark = reply->landmark;
  if (landmark.index > (landmark.era == seen_.era ? seen_.index : 0)) seen_ = landmark;
  if (auto* map = std::get_if<ClusterMap>(&reply->what)) {
    if (map->era != map_.era) shunning_ = {};  // Terms may be counted anew too.
    shunning_.Mark(*map);
    if (map->version > map_.version || map->era != map_.era) {
      any_is_gone_ = std::ranges::any_of(map->nodes, HasGone);
      hooks_.on_map(map_ = std::move(*map));
    }
    Identify();
    CopyWayToVoters();
  } else if (auto* shunning = std::get_if<wire::Shunning>(&reply->what)) {
    Adopt(std::move(*shunning));
    if (voice_) voice_->NoteView(View(), shunning_);
  } else if (const auto asked = asked_.extract(reply->id)) {
    active_at_ = loop_.Now();
    SpareQuickTick();
    asked.mapped().on_reply(std::move(reply->what));
  } else if (const auto* pong = std::get_if<wire::Pong>(&reply->what)) {
    OnPong(*pong);
  }
  return {};
}

void GatewayLink::OnClosed(const Error& why) {
  Error error = why;  // It may be the channel's.
  if (!ever_answered_) {
    tried_.push_back(address_);
    if (wire::IsWrongKey(error)) wrong_key_ = error;
    error = wrong_key_.value_or(error);
  }
  if (error.code == Code::kUnavailable && !awaited_.empty()) error.message += "; " + awaited_;
  connection_.reset();
  awaiting_pong_ = false;
  ++failures_;
  for (const auto& [id, asked] : std::exchange(asked_, {})) asked.on_reply(error);
}

void GatewayLink::OnPong(const wire::Pong& pong) {
  if (pong.held) {
    const auto asked = asked_.find(pong.held->first);
    if (asked != asked_.end() && asked->second.on_held) asked->second.on_held(pong.held->second);
    return;
  }
  if (awaiting_pong_) lull_.Note(silence_.length(), loop_.Now());
  if (awaiting_pong_ && voice_) {
    const Instant arrived = connection_->channel().LastArrival();
    voice_->delay().Note(arrived - pinged_at_, pinged_at_ <= dialled_at_, arrived);
  }
  awaiting_pong_ = false;
  if (pong.healthy || !pong.awaiting.empty()) awaited_ = pong.awaiting;
  slack_ = std::clamp<Timeout>(pong.slack, 0ms, 1min);
  voter_calls_.NoteGatewaysAnswer(pong);
  if (voice_ && pong.healthy) {
    voice_->NoteView(View(), shunning_);
    voice_->NoteAnswered(connection_->channel().LastArrival());
  } else if (voice_) {
    voice_->NoteUnanswered();
  }
  pong.healthy ? NoteHeard() : CallVotersIfDue({});
  const auto needs_leader = [](const auto& entry) { return entry.second.needs_leader; };
  if (!pong.healthy && loop_.Now() - dialled_at_ > kLeastStay &&
      std::ranges::all_of(asked_, needs_leader)) {
    MoveOn(awaited_.empty() ? "has no leader; `sluice status` says what is awaited"
                            : "has no leader");
  }
}

void GatewayLink::CopyWayToVoters() {
  const std::uint64_t wanted = HashOf(View(), voter_calls_.spread().count());
  if (std::exchange(way_made_for_, wanted) == wanted) return;
  way_to_voters_ = std::make_shared<const WayToVoters>(voter_calls_.WayIn(map_, credentials()));
}

void GatewayLink::OnVotersAnswer() {
  if (voice_) voice_->NoteVotersAnswered();
  NoteHeard();
}

void GatewayLink::NoteHeard() {
  CopyWayToVoters();
  hooks_.on_heard(loop_.Now() - std::exchange(heard_at_, loop_.Now()));
}

void GatewayLink::CallVotersIfDue(Duration awake) {
  if (!voter_calls_.Due(awake)) return;
  auto words = in_crowd_ ? voice_->TakeWordsForVoters() : std::vector<wire::Word>();
  if (!words) return;
  wire::Ping ping = hooks_.ping();
  ping.words = *std::move(words);
  if (voice_) ping.late = voice_->TakeLate(/*again=*/true);
  voter_calls_.Renew(ping, voter_calls_.WayIn(map_, credentials()));
}

void GatewayLink::Heed(wire::Shunning shunning) {
  if (shunning.version > shunning_.version) Adopt(std::move(shunning));
}

void GatewayLink::NoteWitness(Instant asked_at) {
  if (!awaiting_pong_ || asked_at < pinged_at_ || witnessed_at_) return;
  witnessed_at_ = loop_.Now();
  witness_took_ = *witnessed_at_ - asked_at;
  if (tick_.at - *witnessed_at_ > kShortestTick) Arm(kShortestTick);
}

// Two answers that stood in one queue may come in either order.
bool GatewayLink::AwaitsWitness() const {
  const Instant now = loop_.Now();
  return node_ && failures_ == 0 && silence_.length() < kPatienceWithoutWitness &&
         now - witnessed_at_.value_or(now) < kShortestTick / 2;
}

// The gateway's own word is taken whatever its version, so no list can outstay a cluster's restart.
// It leaves only at the news, so a client that can reach no other node may come back and stay.
void GatewayLink::Adopt(wire::Shunning shunning) {
  const bool leave = connection_ && node_ && shunning.Has(*node_) && !shunning_.Has(*node_);
  const bool changed = !shunning.verdicts.empty() || !shunning_.verdicts.empty();
  shunning_ = std::move(shunning);
  shunning_.Mark(map_);
  if (changed && !map_.nodes.empty()) hooks_.on_map(map_);
  if (leave) MoveOn("is slower than the others");
}

Status GatewayLink::Dial() {
  if (connection_) return {};
  if (!ever_answered_ || failures_ >= kFailuresBeforeRereading) {
    Result<wire::ClusterFile> cluster = source_();
    if (!ever_answered_ && !cluster) return Fail(std::move(cluster.error()));
    // Once attached to one cluster, a client never strays to its successor.
    if (!ever_answered_ ||
        (cluster && cluster->credentials.cluster_id == credentials().cluster_id)) {
      if (cluster->credentials.key != credentials().key) wrong_key_.reset();
      cluster_ = std::move(*cluster);
    }
  }
  address_ = Choose();
  Identify();
  const std::span<const Card> cards = node_ ? map_.nodes[*node_].cards : cluster_.CardsAt(address_);
  io::Receiver& user = *this;
  connection_ = std::make_unique<GatewayConnection>(
      wire::DialAnyCard(loop_, address_, cards, turn_++, credentials()), user);
  silence_.ForgetChannel();
  if (voice_) voice_->NoteUnanswered();
  SendPing();
  dialled_at_ = pinged_at_;
  return {};
}

Address GatewayLink::Choose() {
  if (const std::optional<Address> answering = scouts_.Answered()) {
    scouts_.Recall();
    return *answering;
  }
  // With a slow name server each new name is silent, and the first has been found by now.
  // Only straight after a silence, since that one may now refuse.
  if (!silent_.empty() && silent_.size() % kSilencesBeforeReturning == 0 &&
      address_ == silent_.back() && address_ != silent_.front()) {
    return silent_.front();
  }
  // A silent gateway's whole rack may have gone.
  const auto last = std::ranges::find(map_.nodes, address_, &ClusterMap::Node::control);
  const NodeId doubted = silences_ > 0 && last != map_.nodes.end() ? last->rack : kNoNode;
  std::vector<const Address*> choices;
  std::vector<const Address*> in_that_rack;
  for (std::size_t id = 0; id < map_.nodes.size(); ++id) {
    const ClusterMap::Node& node = map_.nodes[id];
    if (TakesPuts(node.state) && node.ailment == Ailment::kNone && node.control != address_ &&
        !hooks_.suspected(id)) {
      (doubted != kNoNode && node.rack == doubted ? in_that_rack : choices)
          .push_back(&node.control);
    }
  }
  if (choices.empty()) choices = std::move(in_that_rack);
  wire::NodeAddresses contacts;
  if (choices.empty() || failures_ >= kFailuresBeforeRereading) {
    contacts = failures_ == 0 ? cluster_.Contacts() : cluster_.ContactsAndSpares();
    for (const auto& [id, contact] : contacts) {
      if (contact != address_) choices.push_back(&contact);
    }
  }
  // A first answer must come within one call's time, so each contact has its turn before any
  // repeat.
  const auto tried = [&](const Address* choice) { return std::ranges::count(tried_, *choice) > 0; };
  if (std::ranges::all_of(choices, tried)) {
    tried_.clear();
    silent_.clear();
  }
  std::erase_if(choices, tried);
  return choices.empty() ? address_ : *choices[loop_.Random() % choices.size()];
}

void GatewayLink::ConnectWithin(Timeout left) {
  hurried_ = left >= 2 * kLeastPatience && left <= kFirstPatience / 2;
  if (left < duration_cast<Timeout>(2 * patience_))
    patience_ = std::max<Duration>(left / 2, kLeastPatience);
}

void GatewayLink::Identify() {
  const auto node = std::ranges::find(map_.nodes, address_, &ClusterMap::Node::control);
  node_.reset();
  if (node != map_.nodes.end()) node_ = node - map_.nodes.begin();
}

Status GatewayLink::Send(std::uint64_t id, Timeout patience, wire::Request::What what) {
  const std::size_t items = ItemsOf(what);
  Bytes head = Encode(wire::ControlMessage(wire::Request{id, patience, std::move(what)}));
  if (Status fits = CheckSize(items, head.size(), map_); !fits) return fits;
  connection_->channel().Send({std::move(head)});
  return {};
}

void GatewayLink::SendPing(std::vector<wire::Word> words) {
  if (voice_) voice_->AddOwnWord(words);
  wire::Ping ping = hooks_.ping();
  ping.words = std::move(words);
  if (voice_) ping.late = voice_->TakeLate(/*again=*/false);
  ping.attached = ever_answered_;
  ping.in_crowd = pinged_in_crowd_ = in_crowd_;
  ping.seen = seen_;
  (void)Send(kUnasked, {}, std::move(ping));
  pinged_at_ = loop_.Now();
  awaiting_pong_ = true;
  witnessed_at_.reset();
  silence_.End();
  excuse_.Renew();
}

std::uint64_t GatewayLink::View() const {
  std::uint64_t view = HashOf(map_.era, map_.version, shunning_.version.first);
  for (const NodeId voter : voter_calls_.voters()) view = HashOf(view, voter);
  return view;
}

void GatewayLink::JoinHost() {
  if (!voice_) std::ignore = voice_.emplace(loop_, credentials(), session_).Attend();
}

void GatewayLink::JoinInWithHost(Duration period, Duration late) {
  const Instant now = loop_.Now();
  if (ever_answered_ && now - began_at_ >= kAgeOfJoining) JoinHost();
  spoken_for_ = false;
  in_crowd_ = voice_ && voice_->Attend();
  if (!in_crowd_) return;
  if (auto news = voice_->NewsFor(View(), shunning_)) Heed(*std::move(news));
  if (voice_->WantsWord()) voice_->Leave(WordOf(hooks_.ping()));
  // While this process did not run, it left no word, and the voice is not to blame for that.
  const Instant planned = now - std::min(late, kLongestLeaseGap);
  const Instant at = voice_->SpokenForAt();
  spoken_for_ = at > planned - kLeasePeriod;
  if (!spoken_for_ || std::exchange(spoken_for_at_, at) == at) return;
  // The period that has just ended is yet to be counted.
  voter_calls_.NoteSpokenFor(std::max(planned - at, Duration()) - period - slack_);
  NoteHeard();
}

void GatewayLink::PingIfDue() {
  const Instant now = loop_.Now();
  const bool waits = !asked_.empty() && now - active_at_ >= kShortestTick / 2;
  const bool may_be_due = now - pinged_at_ >= kLeasePeriod;
  if (!in_crowd_) {
    if (waits || may_be_due) SendPing();
    return;
  }
  std::vector<wire::Word> words = voice_->TakeWords();
  const bool has_cause = voice_->HasCauseToPing(pinged_at_, View(), shunning_);
  if (!words.empty() ||
      (may_be_due &&
       (!spoken_for_ || !pinged_in_crowd_ || has_cause || voice_->OwesOwnPing(pinged_at_))) ||
      (waits &&
       (has_cause || voice_->MayWatch(now - active_at_, now - std::max(active_at_, pinged_at_))))) {
    SendPing(std::move(words));
  }
}

void GatewayLink::Withdraw(std::uint64_t id) {
  if (asked_.erase(id) > 0) (void)Send(id, {}, wire::Cancel{});
}

void GatewayLink::Arm(PlannedTick tick) {
  tick_ = tick;
  timer_ = std::make_unique<io::Lifetime>();
  loop_.After(tick.at - loop_.Now(), timer_->Guard([this] { Tick(tick_.period); }));
}

// It would wake the process for nothing. One that asks all the time does better to keep its timer.
void GatewayLink::SpareQuickTick() {
  constexpr int kMostSpared = 4;
  if (!displaced_tick_ || !asked_.empty() || awaiting_pong_ || spared_ticks_ == kMostSpared) return;
  ++spared_ticks_;
  Arm(*std::exchange(displaced_tick_, std::nullopt));
}

void GatewayLink::Tick(Duration period) {
  const Duration late = loop_.Now() - tick_.at;
  displaced_tick_.reset();
  spared_ticks_ = 0;
  JoinInWithHost(period, late);
  // Unless another node is prompt, calls to the voters would stand in that queue too.
  const bool unsent = connection_ && awaiting_pong_ &&
                      (!witnessed_at_ || witness_took_ >= io::kLeastJam) &&
                      io::WaitsAtCard(connection_->channel());
  if (!unsent) CallVotersIfDue(period);
  if (unsent && loop_.Now() - pinged_at_ >= io::kLeastJam) silence_.End();
  if (loop_.Now() - left_at_ > kMostGatewayPatience) left_.reset();
  if (connection_) Watch(period);
  if (ever_answered_) (void)Dial();
  const Duration age = asked_.empty() ? 2 * kLongestTick : loop_.Now() - active_at_;
  Arm(std::clamp(age / 2, kShortestTick, kLongestTick));
  hooks_.on_tick(late);
}

// Silence is counted in planned ticks, so a stall of this process is not held against the node.
void GatewayLink::Watch(Duration period) {
  const Instant now = loop_.Now();
  const Duration queued = in_crowd_ ? voice_->delay().At(now) : Duration();
  const Duration silence = silence_.Listen(
      &connection_->channel(), excuse_.Deduct(std::min(period, now - pinged_at_), queued));
  if (!awaiting_pong_) {
    if (now - patience_changed_at_ > kPatienceHalfLife) {
      patience_ = std::max(patience_ / 2, kLeastPatience);
      patience_changed_at_ = now;
    }
    return PingIfDue();
  }
  if (scouts_.Answered().value_or(address_) != address_) return MoveOn("does not answer");
  // Other calls need most voters, so that trying nodes in turn soon finds one.
  const bool any_will_do = !std::ranges::all_of(std::views::values(asked_), &Asked::needs_leader);
  const bool turns_are_slow = silences_ >= kSilencesBeforeScouting ||
                              patience_ == kMostGatewayPatience || (hurried_ && !ever_answered_);
  if (any_will_do && turns_are_slow && !scouts_.Answered() && now - scouted_at_ >= kFirstPatience) {
    scouts_.SendOut(loop_, cluster_);
    scouted_at_ = now;
  }
  // A node that its peers find silent too is not worth a long wait.
  const bool written_off = node_ && shunning_.Silent(*node_);
  const Duration patience =
      std::clamp(kLullMargin * lull_.At(now), patience_, kMostGatewayPatience);
  if (silence < (written_off ? std::min(patience, kLongestLeaseGap) : patience) + slack_ ||
      (!written_off && AwaitsWitness())) {
    if (node_ && silence >= kShortestTick / 2) hooks_.on_doubt(*node_);
    return;
  }
  patience_ = std::min(2 * patience_, kMostGatewayPatience);
  patience_changed_at_ = now;
  if (node_) hooks_.on_silent(*node_);
  if (voice_) voice_->NoteSilentGateway();
  ++silences_;
  if (!ever_answered_) silent_.push_back(address_);
  const bool others_are_prompt = witnessed_at_ && kRoundTripsToConnect * witness_took_ < silence;
  if (written_off || others_are_prompt || map_.nodes.size() < 2) return MoveOn("does not answer");
  LeaveFor(
      fmt::format("{} does not answer, nor does any other node promptly, so this host's own link "
                  "may be overloaded or cut",
                  FormatAddress(address_)));
}

// On a connection that has served, and is about to be left while it may hold requests back.
void GatewayLink::KeepListening() {
  std::map<std::uint64_t, OnHeld> listeners;
  for (const auto& [id, asked] : asked_) {
    if (asked.on_held) listeners.emplace(id, asked.on_held);
  }
  if (failures_ > 0 || listeners.empty()) return;
  for (const auto& [id, asked] : asked_) {
    if (!asked.on_held) (void)Send(id, {}, wire::Cancel{});
  }
  left_ = std::move(connection_);
  left_->Leave(std::move(listeners));
  left_at_ = loop_.Now();
}

}  // namespace sluice::client
