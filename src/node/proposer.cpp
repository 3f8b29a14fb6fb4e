#include "node/proposer.h"

namespace sluice::node {
namespace {

// No timer decides when a batch is full: commands gather while earlier batches are on their way.
// The nodes share this many, so that a large cluster does not swamp its leader.
constexpr std::size_t kBatchesInFlight = 72;
constexpr std::size_t kLeastBatchesPerNode = 2;
constexpr std::size_t kMaxBatchCommands = 1024;
constexpr Duration kResendAfter = 300ms;
constexpr Duration kStuckAfter = 3s;

}  // namespace

Proposer::Proposer(const Self& self, const core::State& state, Peers& peers, const Feed& feed)
    : self_(self), state_(state), peers_(peers), feed_(feed) {}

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
    if (flight.term != feed_.term() || self_.loop.Now() >= flight.resend_at) Send(flight);
  }
}

bool Proposer::Stuck() const {
  return !in_flight_.empty() && self_.loop.Now() - in_flight_.begin()->second.first_sent_at >
                                    kStuckAfter + 4 * SlackFor(state_);
}

void Proposer::FlushSoon() {
  const std::size_t share =
      std::max(kBatchesInFlight / self_.cluster.founders.size(), kLeastBatchesPerNode);
  if (flush_posted_ || queue_.empty() || in_flight_.size() >= share) return;
  flush_posted_ = true;
  self_.loop.Post(lifetime_.Guard([this] { Flush(); }));
}

void Proposer::Flush() {
  flush_posted_ = false;
  core::Batch batch{.origin = self_.info.incarnation, .serial = ++serial_};
  InFlight& flight = in_flight_[batch.serial];
  for (; !queue_.empty() && batch.commands.size() < kMaxBatchCommands; queue_.pop_front()) {
    batch.commands.push_back(std::move(queue_.front().first));
    flight.callbacks.push_back(std::move(queue_.front().second));
  }
  flight.proposal = {Token{self_.loop.Random()}, Encode(batch)};
  flight.first_sent_at = self_.loop.Now();
  Send(flight);
  FlushSoon();
}

void Proposer::Send(InFlight& flight) {
  // A slow leader is not helped by more copies: wait as long again as has passed already.
  const Instant now = self_.loop.Now();
  flight.resend_at =
      now + std::clamp(now - flight.first_sent_at, kResendAfter, kStuckAfter) + SlackFor(state_);
  flight.term = feed_.term();
  peers_.Send(feed_.leader(), flight.proposal);
}

}  // namespace sluice::node
