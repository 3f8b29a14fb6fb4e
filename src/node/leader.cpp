#include "node/leader.h"

#include <spdlog/spdlog.h>

namespace sluice::node {
namespace {

constexpr std::size_t kMaxUncommittedEntries = 2;
constexpr std::size_t kRememberedBatches = 32;
constexpr std::size_t kMaxEntryBytes = 256 * kKiB;
// Every entry wakes every node, so a large cluster gets fewer and larger ones.
constexpr Duration kEntryGapPerNode = 10us;

constexpr Duration kPulsePeriod = 50ms;
constexpr Duration kGreetingPeriod = 250ms;
constexpr Duration kReviewPeriod = 50ms;

}  // namespace

Duration HeartbeatPeriod(const core::State& state) {
  return std::max<Duration>(100ms, 250us * state.nodes.size());
}

Leader::Leader(const Self& self, const core::State& state, consensus::Member& member, Feed& feed,
               Proposer& proposer)
    : self_(self),
      state_(state),
      member_(member),
      feed_(feed),
      proposer_(proposer),
      term_(member.term()),
      warden_(state),
      ticked_at_(self.loop.Now()) {
  spdlog::info("node {} leads in term {}", self.id(), term_);
}

void Leader::Receive(NodeId from, wire::Propose proposal) {
  // Logging a batch twice is harmless, except that it adds load just when the feed is lagging.
  auto& taken = taken_.try_emplace(from, kRememberedBatches).first->second;
  if (std::ranges::find(taken, proposal.token) != taken.end()) return;
  taken.push_back(proposal.token);
  batches_.push_back(std::move(proposal.batch));
  FlushSoon();
}

void Leader::Receive(NodeId from, const wire::Heartbeat& heartbeat) {
  warden_.Hear(from, heartbeat);
}

void Leader::FlushSoon() {
  if (batches_.empty() || std::exchange(flush_posted_, true)) return;
  io::Task flush = lifetime_.Guard([this] { Flush(); });
  // Timers are coarse, so a short gap is not worth waiting out.
  const Duration gap = next_entry_at_ - self_.loop.Now();
  gap > 500us ? self_.loop.After(gap, std::move(flush)) : self_.loop.Post(std::move(flush));
}

void Leader::Flush() {
  flush_posted_ = false;
  if (member_.Uncommitted() >= kMaxUncommittedEntries || !member_.Leading()) return;
  std::vector<Bytes> entry;
  for (std::size_t bytes = 0; !batches_.empty() && bytes < kMaxEntryBytes; batches_.pop_front()) {
    bytes += entry.emplace_back(std::move(batches_.front())).size();
  }
  const Instant now = self_.loop.Now();
  next_entry_at_ = now + kEntryGapPerNode * state_.nodes.size();
  member_.Propose(Encode(entry), now);  // If it is lost, its nodes send their batches again.
  FlushSoon();
}

void Leader::Tick() {
  const Instant now = self_.loop.Now();
  warden_.Advance(now - std::exchange(ticked_at_, now));
  if (pulses_.Due(now, kPulsePeriod)) feed_.Pulse(term_);
  if (greetings_.Due(now, kGreetingPeriod)) {
    for (const core::Node& node : state_.nodes) {
      if (!node.removed &&
          !warden_.HeardWithin(node.info.id, 3 * HeartbeatPeriod(state_) + SlackFor(state_))) {
        feed_.Greet(node.info.id);
      }
    }
  }
  if (reviews_.Due(now, kReviewPeriod)) Review();
  FlushSoon();
}

void Leader::Review() {
  if (!review_in_flight_) {
    std::vector<core::Command> commands = warden_.Review(member_.Voters());
    review_in_flight_ = !commands.empty();
    for (core::Command& command : commands) {
      if (const auto* death = std::get_if<core::DeclareDead>(&command)) {
        spdlog::warn("node {} is silent; its fragments will be rebuilt", death->node.node);
      }
      Proposer::Done done;
      if (&command == &commands.back()) {
        done = lifetime_.Guard([this](const core::Outcome&) { review_in_flight_ = false; });
      }
      proposer_.Propose(std::move(command), std::move(done));
    }
  }
  member_.Steer(warden_.Candidates(), self_.loop.Now());
}

}  // namespace sluice::node
