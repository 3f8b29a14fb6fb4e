#include "unit/consensus/group.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"

namespace sluice::consensus {
namespace {

constexpr Duration kTickInterval = 20ms;
constexpr Duration kSteerInterval = 100ms;
constexpr Duration kDeadAfter = 1500ms;
constexpr std::size_t kMaxUncommitted = 200;

struct State {
  LogIndex applied = 0;
  std::uint64_t hash = 0;
  Bytes padding;
};

}  // namespace

void Group::Node::Apply(LogIndex index, ByteView entry) {
  Check(index == applied_ + 1, "entries are applied in order");
  hash_ = hash_ * 31 + ChecksumOf(entry);
  group_.Observe(++applied_, hash_);
  std::uint64_t number = 0;
  if (entry.size() >= sizeof number) std::memcpy(&number, entry.data(), sizeof number);
  group_.newest_committed_ = std::max(group_.newest_committed_, number);
}

Bytes Group::Node::Snapshot() const {
  return Encode(State{applied_, hash_, Bytes(group_.load.state_bytes)});
}

Roster Group::Node::RosterFor(const std::set<NodeId>& /*members*/,
                              std::span<const ByteView> /*unapplied*/) {
  Roster roster;
  for (const Node& node : group_.nodes_) roster.living[node.id_] = node.domain;
  return roster;
}

Bytes Group::Node::Salvage(std::span<const ByteView> /*unapplied*/, const Disks& /*disks*/,
                           const Lack& /*lack*/, LogIndex /*era*/) {
  group_.violation_ = "the log was salvaged";
  return Snapshot();
}

void Group::Node::Restore(ByteView snapshot) {
  const Result<State> state = Decode<State>(snapshot);
  if (!state || state->applied <= applied_) return;
  applied_ = state->applied;
  hash_ = state->hash;
  group_.Observe(applied_, hash_);
}

Group::Group(std::size_t nodes, std::uint64_t seed, std::size_t domains) : rng(seed) {
  while (size() < nodes) {
    const NodeId id = size();
    nodes_.emplace_back(*this, id).domain = static_cast<NodeId>(id % domains);
    Restart(id);
  }
}

void Group::Found() {
  const Bytes genesis = Encode(State{kGenesisIndex});
  nodes_[0].member->Found(ChooseVoters(CandidatesFor(0)), genesis, now_);
}

void Group::Kill(NodeId node) {
  Node& victim = nodes_.at(node);
  victim.member.reset();
  victim.applied_ = 0;
  victim.paused_until = {};
  ++victim.run_;
  reports_.erase(node);
}

void Group::Restart(NodeId node) {
  Kill(node);
  Node& fresh = nodes_[node];
  fresh.member = Member::Open(node, fresh.disk, fresh, rng.Below(UINT64_MAX), now_).value();
}

void Group::RestartAll() {
  for (NodeId node = 0; node < size(); ++node) Restart(node);
}

void Group::Run(Duration duration) {
  for (const Instant end = now_ + duration; now_ < end;) Step();
}

std::optional<Duration> Group::RunUntil(const std::function<bool()>& done, Duration limit) {
  const Instant start = now_;
  for (; !done(); Step()) {
    if (now_ - start >= limit) return std::nullopt;
  }
  return now_ - start;
}

std::optional<Duration> Group::RunUntilCommit(Duration limit) {
  return RunUntil([this, before = proposed_] { return newest_committed_ > before; }, limit);
}

bool Group::Settle(std::size_t voters, Duration limit) {
  const auto running = [&](const Seat& seat) {
    const auto& member = nodes_[seat.node].member;
    return member && member->seat() == seat && member->HasLog();
  };
  const auto settled = [&, before = proposed_] {
    if (newest_committed_ <= before || Leader() == kNoNode) return false;
    const std::vector<Seat> seats = nodes_[Leader()].member->Voters();
    return seats.size() == voters && std::ranges::all_of(seats, running);
  };
  return RunUntil(settled, limit).has_value();
}

NodeId Group::Leader() const {
  NodeId leader = kNoNode;
  for (const Node& node : nodes_) {
    if (!node.member || !node.member->Leading()) continue;
    if (leader == kNoNode || node.member->term() > nodes_[leader].member->term()) leader = node.id_;
  }
  return leader;
}

std::vector<NodeId> Group::Voters() const {
  std::vector<NodeId> voters;
  if (Leader() == kNoNode) return voters;
  for (const Seat& seat : nodes_[Leader()].member->Voters()) voters.push_back(seat.node);
  std::ranges::sort(voters);
  return voters;
}

void Group::Post(NodeId from, NodeId to, Bytes message) {
  if (on_send) on_send(from, to, message);
  if (to >= size() || !Linked(from, to) || rng.Percent(network.drop_percent)) return;
  Packet packet{from, to, nodes_[to].run_, std::move(message)};
  Instant& arrival = link_busy_until_[{from, to}];
  arrival = std::max(arrival, now_ + network.delay + rng.Between(0ms, network.jitter));
  if (rng.Percent(network.repeat_percent)) {
    packets_.emplace(arrival + rng.Between(0ms, 1000ms), packet);
  }
  packets_.emplace(arrival, std::move(packet));
}

void Group::Observe(LogIndex index, std::uint64_t hash) {
  if (index == history_.size() + 1) history_.push_back(hash);
  if (violation_.empty() && (index > history_.size() || history_[index - 1] != hash)) {
    violation_ = fmt::format("hosts disagree at index {}", index);
  }
}

bool Group::Awake(NodeId node) const {
  return nodes_[node].member && nodes_[node].paused_until <= now_;
}

bool Group::Linked(NodeId from, NodeId to) const { return !network.cuts.contains({from, to}); }

std::vector<Candidate> Group::CandidatesFor(NodeId leader) {
  std::vector<Candidate> candidates;
  for (const Node& node : nodes_) {
    Report& report = reports_[leader].try_emplace(node.id_, Report{{node.id_}, now_}).first->second;
    const bool heard = Awake(node.id_) && Linked(node.id_, leader);
    if (heard) report = {node.member->seat(), now_};
    const bool fit = now_ - report.at < kDeadAfter && !node.draining;
    candidates.push_back({report.seat, node.domain, fit, heard});
  }
  return candidates;
}

void Group::Step() {
  now_ += 1ms;
  Deliver();
  for (NodeId node = 0; node < size(); ++node) {
    if (!Awake(node)) continue;
    const Duration phase = now_.time_since_epoch() + node * 7ms;
    if (phase % kTickInterval == 0ms) nodes_[node].member->Tick(now_);
    if (nodes_[node].member->Leading()) {
      Lead(node, steering && phase % kSteerInterval == 0ms);
    } else {
      reports_.erase(node);
    }
  }
  if (load.feed) Feed();
}

void Group::Deliver() {
  while (!packets_.empty() && packets_.begin()->first <= now_) {
    Packet packet = std::move(packets_.extract(packets_.begin()).mapped());
    Node& node = nodes_[packet.to];
    if (!node.member || node.run_ != packet.run) continue;
    if (Awake(packet.to)) {
      node.member->Receive(packet.from, packet.message, now_);
    } else {
      packets_.emplace(node.paused_until, std::move(packet));
    }
  }
}

void Group::Lead(NodeId node, bool steer) {
  Member& member = *nodes_[node].member;
  if (leader_of_term_.try_emplace(member.term(), member.seat().id).first->second !=
      member.seat().id) {
    violation_ = fmt::format("two leaders in term {}", member.term());
  }
  if (member.Uncommitted() < kMaxUncommitted && rng.Percent(load.propose_percent)) {
    Bytes entry(load.entry_bytes);
    std::memcpy(entry.data(), &++proposed_, sizeof proposed_);
    Check(member.Propose(entry, now_), "a leader takes proposals");
  }
  if (steer) member.Steer(CandidatesFor(node), losses, now_);
}

void Group::Feed() {
  const auto from = static_cast<NodeId>(rng.Below(size()));
  const auto to = static_cast<NodeId>(rng.Below(size()));
  if (!Awake(from) || !Awake(to) || !Linked(from, to)) return;
  if (nodes_[from].applied_ <= nodes_[to].applied_) return;
  nodes_[to].applied_ = nodes_[from].applied_;
  nodes_[to].hash_ = nodes_[from].hash_;
}

}  // namespace sluice::consensus
