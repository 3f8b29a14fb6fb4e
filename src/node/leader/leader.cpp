#include "node/leader/leader.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "core/cluster/voter_sites.h"

namespace sluice::node {
namespace {

constexpr std::size_t kMaxUncommittedEntries = 2;
constexpr std::size_t kRememberedBatches = 32;
constexpr std::size_t kMaxEntryBytes = 256 * kKiB;
// Every entry wakes every node, so a large cluster gets fewer and larger ones.
constexpr Duration kEntryGapPerNode = 10us;

// The leader does not know which nodes have left their place in the tree, or how often.
constexpr unsigned kLikelyDetours = 3;
constexpr Duration kGreetingPeriod = 5 * kPulsePeriod;
constexpr int kUnhinderedPart = 3;

// Whether that holds for any upstream that the node may well have. kNoNode stands for the leader.
bool AnyUpstream(const Tree& tree, NodeId node, const std::function<bool(NodeId)>& holds) {
  return std::ranges::any_of(std::views::iota(0U, kLikelyDetours + 1),
                             [&](unsigned detours) { return holds(tree.Above(node, detours)); });
}

}  // namespace

Leader::Leader(const Self& self, const core::State& state, consensus::Member& member, Peers& peers,
               Feed& feed, Proposer& proposer, const StepTimer& step_timer, Outreach& outreach,
               const LogClock& clock)
    : self_(self),
      state_(state),
      member_(member),
      peers_(peers),
      feed_(feed),
      proposer_(proposer),
      step_timer_(step_timer),
      outreach_(outreach),
      clock_(clock),
      term_(member.term()),
      warden_(state, feed.lifeline().spread),
      catalogs_(state, self.catalogs),
      slow_nodes_(state, term_, feed.shunning(), self.loop.Now()),
      bodies_(state),
      flusher_(self.loop, [this] { Flush(); }),
      ticked_at_(self.loop.Now()) {
  spdlog::info("node {} leads in term {}", self.id(), term_);
  batches_.push_back(Encode(core::Batch{.commands = {core::BeginReign{self.loop.Random()}}}));
}

void Leader::Receive(wire::Upward upward) {
  for (wire::Propose& proposal : upward.batches) Take(std::move(proposal));
  for (const wire::Heartbeat& heartbeat : upward.heartbeats) {
    warden_.Hear(heartbeat);
    slow_nodes_.Hear(heartbeat, self_.loop.Now());
  }
  for (const wire::Report& report : upward.reports) peers_.Send(report.probe.asker, report);
  FlushSoon();
}

void Leader::Receive(NodeId watcher, wire::Complaints complaints) {
  slow_nodes_.Hear(watcher, std::move(complaints), self_.loop.Now());
}

void Leader::Take(wire::Propose proposal) {
  if (ChecksumOf(proposal.batch) != proposal.checksum) {
    spdlog::warn("a batch from node {} was damaged on its way, and will be sent again",
                 proposal.node);
    return;
  }
  // Logging a batch twice is harmless, except that it adds load just when the feed is lagging.
  auto& taken = taken_.try_emplace(proposal.node, kRememberedBatches).first->second;
  if (std::ranges::find(taken, proposal.token) != taken.end()) return;
  taken.push_back(proposal.token);
  batches_.push_back(std::move(proposal.batch));
}

void Leader::OnChanges(const core::Changes& changes) {
  warden_.OnChanges(changes);
  commits_.NoteApplied(state_.index, self_.loop.Now());
}

void Leader::FlushSoon() {
  if (!batches_.empty()) flusher_.Soon();
}

void Leader::Flush() {
  if (member_.Uncommitted() >= kMaxUncommittedEntries || !member_.Leading()) return;
  std::vector<Bytes> entry;
  for (std::size_t bytes = 0; !batches_.empty() && bytes < kMaxEntryBytes; batches_.pop_front()) {
    Bytes& batch = entry.emplace_back(std::move(batches_.front()));
    if (SlowLinkAllowance(batch.size()) > 0s) {
      bodies_.Trim(batch, state_.index + member_.Uncommitted() + 1);
      sending_until_ = std::max(sending_until_, self_.loop.Now() + SlowLinkAllowance(batch.size()));
    }
    bytes += batch.size();
  }
  if (batches_.empty()) flusher_.HoldFor(kEntryGapPerNode * state_.NodeCount());
  const Instant now = self_.loop.Now();
  commits_.NoteProposed(state_.index + member_.Uncommitted() + 1, now);
  // If it is lost, its nodes send their batches again.
  member_.Propose(core::EntryOf(std::move(entry), clock_.At(now)), now);
  FlushSoon();
}

void Leader::Tick() {
  const Instant now = self_.loop.Now();
  warden_.Advance(now - std::exchange(ticked_at_, now));
  ReviewHealth();
  if (pulses_.Due(now, kPulsePeriod)) Pulse();
  if (greetings_.Due(now, kGreetingPeriod)) CallOnTheSilent();
  if (reviews_.Due(now, Timeouts(state_).heartbeat_period / 2)) Review();
  FlushSoon();
}

void Leader::Pulse() {
  feed_.Pulse(term_, slow_nodes_.shunning(), {VoterNodes(), warden_.spread()},
              SilentFor(Timeouts(state_).in_touch));
}

std::vector<NodeId> Leader::VoterNodes() const {
  std::vector<NodeId> voters;
  for (const consensus::Seat& voter : member_.Voters()) voters.push_back(voter.node);
  return voters;
}

// The top of the tree must be told who leads, as must those whom a detour has taken there, and the
// voters, since the last leader is one of them. Any other node may be silent only because a relay
// has failed, so it is reached directly, long before it would be declared dead.
void Leader::CallOnTheSilent() {
  const Timeouts timeouts(state_);
  const std::vector<consensus::Seat> voters = member_.Voters();
  for (const core::Node& node : state_.nodes) {
    const NodeId id = node.info.id;
    if (node.removed || warden_.HeardWithin(id, timeouts.resend)) continue;
    const bool suspect = warden_.SilenceOf(id) > timeouts.suspect;
    const bool votes = std::ranges::count(voters, id, &consensus::Seat::node) > 0;
    const auto is_leader = [](NodeId above) { return above == kNoNode; };
    if (suspect || votes || AnyUpstream(feed_.tree(), id, is_leader)) feed_.Greet(id);
    if (suspect) peers_.Send(id, wire::Summons{});
  }
}

// The nodes below a relay that has fallen sick would be the last to hear of it.
void Leader::ReviewHealth() {
  const Instant now = self_.loop.Now();
  if (!slow_nodes_.Review(step_timer_.At(now), now)) return;
  const Tree before = feed_.tree();
  Pulse();
  for (NodeId node = 0; node < state_.nodes.size(); ++node) {
    const auto shunned = [this](NodeId above) { return slow_nodes_.shunning().Has(above); };
    if (AnyUpstream(before, node, shunned)) feed_.Greet(node);
  }
  if (slow_nodes_.shunning().Has(self_.id())) Steer();
}

std::vector<NodeId> Leader::SilentFor(Duration period) const {
  std::vector<NodeId> silent;
  for (const core::Node& node : state_.nodes) {
    if (!node.removed && warden_.SilenceOf(node.info.id) > period) silent.push_back(node.info.id);
  }
  return silent;
}

void Leader::Review() {
  outreach_.Review(SilentFor(Timeouts(state_).suspect), VoterNodes());
  if (!review_in_flight_) {
    std::vector<core::Command> verdicts = warden_.Review(member_.Voters());
    for (const Receipt& node : slow_nodes_.Unreachable(self_.loop.Now())) {
      verdicts.emplace_back(core::DeclareDead{node});
    }
    std::ranges::move(catalogs_.Review(self_.loop.Now()), std::back_inserter(verdicts));
    Log(std::move(verdicts));
  }
  if (const std::optional<wire::Clocks> clocks = warden_.TakeClocks()) {
    for (const consensus::Seat& voter : member_.Voters()) peers_.Send(voter.node, *clocks);
  }
  Steer();
}

// Not through the proposer, which would hand them to the next leader. By then a client or a node
// that they blame may long be back.
void Leader::Log(std::vector<core::Command> verdicts) {
  if (verdicts.empty()) return;
  core::Batch batch;
  for (core::Command& verdict : verdicts) {
    if (const auto* death = std::get_if<core::DeclareDead>(&verdict)) {
      spdlog::warn("node {} is silent; its fragments will be rebuilt", death->node.node);
    }
    const bool last = &verdict == &verdicts.back();
    batch.commands.push_back(std::move(verdict));
    if (batch.commands.size() == kMaxBatchCommands || last) {
      batches_.push_back(Encode(std::exchange(batch, {})));
    }
  }
  review_in_flight_ = true;
  proposer_.Propose(core::Barrier{},
                    lifetime_.Guard([this](const core::Outcome&) { review_in_flight_ = false; }));
}

void Leader::Steer() {
  std::vector<consensus::Candidate> candidates = warden_.Candidates();
  const std::optional<NodeId> heir = outreach_.BetterLeader();
  for (consensus::Candidate& node : candidates) {
    node.slow = heir ? node.seat.node != heir : IsTooSlowForOffice(node.seat.node);
  }
  member_.Steer(candidates, core::VoterLosses(state_), self_.loop.Now());
}

// Load would follow the lead to the next node. And a verdict is on the data port: if this leader's
// entries commit far sooner than that answers, the queue is only that of its data threads.
bool Leader::IsTooSlowForOffice(NodeId node) const {
  const Instant now = self_.loop.Now();
  const wire::Verdict verdict = slow_nodes_.shunning().On(node);
  if (verdict.ailment == Ailment::kNone || now < sending_until_) return false;
  if (node != self_.id()) return true;
  if (slow_nodes_.MayBeOnlyLoad(node, now)) return false;
  const bool runs = verdict.ailment == Ailment::kSlowLink || verdict.ailment == Ailment::kMending;
  return !runs || !commits_.IsUnder(verdict.wait / kUnhinderedPart, now);
}

}  // namespace sluice::node
