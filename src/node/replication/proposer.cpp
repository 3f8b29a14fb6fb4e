#include "node/replication/proposer.h"

#include "protocol/combined_commits.h"

namespace sluice::node {
namespace {

// No timer decides when a batch is full: commands gather while earlier batches are on their way.
// The nodes share this many, so that a large cluster does not swamp its leader.
constexpr std::size_t kBatchesInFlight = 72;
constexpr std::size_t kLeastBatchesPerNode = 2;

}  // namespace

Proposer::Proposer(const Self& self, const core::Overview& state, Uplink& uplink, const Feed& feed)
    : self_(self),
      state_(state),
      uplink_(uplink),
      feed_(feed),
      most_in_flight_(
          std::max(kBatchesInFlight / self.cluster.founders.size(), kLeastBatchesPerNode)),
      flusher_(self.loop, [this] { Flush(); }) {}

void Proposer::Propose(core::Command command, Done done) {
  queue_.emplace_back(std::move(command), std::move(done));
  FlushSoon();
}

void Proposer::OnApplied(core::Answered batch) {
  const auto flight = in_flight_.extract(batch.serial);
  if (flight.empty()) return;  // It was sent twice.
  const std::vector<Done>& callbacks = flight.mapped().callbacks;
  for (std::size_t index = 0; index < std::min(callbacks.size(), batch.outcomes.size()); ++index) {
    if (callbacks[index]) callbacks[index](std::move(batch.outcomes[index]));
  }
  FlushSoon();
}

void Proposer::OnSkipped() {
  for (auto& [serial, flight] : in_flight_) flight.proposal.token = Token{self_.loop.Random()};
}

void Proposer::Tick() {
  if (!feed_.InTouch()) return;
  for (auto& [serial, flight] : in_flight_) {
    // A new leader may have it among its entries, and a second copy would hold up everything.
    if (SlowLinkAllowance(flight.proposal.batch.size()) > 0s && !feed_.CaughtUp()) continue;
    if (flight.route != feed_.route() || self_.loop.Now() >= flight.resend_at) Send(flight);
  }
}

bool Proposer::Stuck() const {
  return !in_flight_.empty() &&
         self_.loop.Now() - in_flight_.begin()->second.first_sent_at > Timeouts(state_).stuck;
}

void Proposer::FlushSoon() {
  if (!queue_.empty() && in_flight_.size() < most_in_flight_) flusher_.Soon();
}

void Proposer::Flush() {
  core::Batch batch{.origin = self_.info.incarnation, .serial = ++serial_};
  InFlight& flight = in_flight_[batch.serial];
  for (; !queue_.empty() && batch.commands.size() < kMaxBatchCommands; queue_.pop_front()) {
    batch.commands.push_back(std::move(queue_.front().first));
    flight.callbacks.push_back(std::move(queue_.front().second));
  }
  batch.commands = core::Combine(std::move(batch.commands));
  flight.proposal = {self_.id(), Token{self_.loop.Random()}, Encode(batch)};
  flight.proposal.checksum = ChecksumOf(flight.proposal.batch);
  flight.first_sent_at = self_.loop.Now();
  Send(flight);
  FlushSoon();
}

void Proposer::Send(InFlight& flight) {
  // A slow leader is not helped by more copies: wait as long again as has passed already.
  const Instant now = self_.loop.Now();
  const Timeouts timeouts(state_);
  flight.resend_at = now + std::clamp(now - flight.first_sent_at, timeouts.resend, timeouts.stuck);
  flight.resend_at += SlowLinkAllowance(flight.proposal.batch.size());
  flight.route = feed_.route();
  uplink_.Send(flight.proposal);
}

}  // namespace sluice::node
