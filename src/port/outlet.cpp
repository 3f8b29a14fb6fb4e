#include "port/outlet.h"

#include <algorithm>

namespace sluice::port {
namespace {

// The kernel does not say when a card's queue has drained, and timers are no finer than this.
constexpr Duration kLookPeriod = 1ms;
// A look that finds a longer queue shrinks the bound, by one part in so many.
constexpr Duration kShortQueue = 1ms;
constexpr std::uint64_t kShrinkingParts = 16;
// One that finds none lets it grow. Beside puts, the card often idles only because TCP's
// acknowledgements queue behind them.
constexpr std::uint64_t kGrowingParts = 8;
constexpr std::uint64_t kGrowingPartsBesidePuts = 64;
constexpr std::uint64_t kLeastBoundBytes = 32 * kKiB;
constexpr std::uint64_t kMostBoundBytes = 64 * kMiB;
// Packets for a peer that has vanished can stay in the host for seconds.
constexpr Duration kLongestWatch = 50ms;
// Each costs a system call at every look.
constexpr std::size_t kMostSenders = 64;
// Beyond this, reads are answered at once.
constexpr std::uint64_t kMostHeapBytes = kMiB;
// A thread that puts keep busy sends one byte of replies for so many that it stores, or for
// each one if they never pause.
constexpr std::uint64_t kStoredPerSent = 4;
// Each turn polls the network and ends a packet. Small replies share one up to the size of a full
// fragment, which a put may have to wait for anyway.
constexpr std::uint64_t kLeastBytesATurn = 256 * kKiB;
constexpr std::uint64_t kMostBytesATurn = 8 * kMiB;

}  // namespace

bool Outlet::MustWait() {
  if (heap_bytes_ > kMostHeapBytes) return false;
  return !empty() || BesidePuts() || pace_.binds() || !LinkHasRoom();
}

void Outlet::Add(Read read, bool for_repair) {
  read.asked_at = loop_.Now();
  read.heap_bytes += 2 * sizeof read;
  heap_bytes_ += read.heap_bytes;
  lines_[for_repair ? 1 : 0].push_back(std::move(read));
  ServeLater();
}

void Outlet::NoteSent(const std::shared_ptr<const io::Channel>& channel, std::uint64_t bytes) {
  queued_bytes_ += bytes;
  sent_bytes_ += bytes;
  pace_.NoteSent(bytes);
  std::erase_if(senders_, [&](const Sender& sender) { return sender.key == channel.get(); });
  if (senders_.size() == kMostSenders) senders_.erase(senders_.begin());
  senders_.push_back({channel, channel.get(), loop_.Now()});
}

bool Outlet::BesidePuts() const { return precedence_.Owed(loop_.Now()).has_value(); }

bool Outlet::PutsGoFirst() const {
  const std::optional<Duration> owed = precedence_.Owed(loop_.Now());
  return owed && *owed < store::Precedence::kMostPatience;
}

std::uint64_t Outlet::TakeBytesForTurn() {
  const std::uint64_t stored = std::exchange(stored_bytes_, 0);
  if (!BesidePuts()) return kMostBytesATurn;
  return std::min(PutsGoFirst() ? stored / kStoredPerSent : stored, kMostBytesATurn);
}

bool Outlet::LinkHasRoom() {
  if (loop_.Now() - adapted_at_ >= kLookPeriod) {
    Measure();
    Adapt();
  } else if (queued_bytes_ >= bound_bytes_ && !was_full_) {
    Measure();
  }
  was_full_ |= queued_bytes_ >= bound_bytes_;
  return queued_bytes_ < bound_bytes_;
}

std::deque<Outlet::Read>& Outlet::NextLine() {
  if (lines_[next_line_].empty()) next_line_ ^= 1;
  return lines_[next_line_];
}

Duration Outlet::UntilItsTurn() {
  if (!pace_.binds()) return {};
  if (!turn_) {
    const Read& next = NextLine().front();
    if (next.alive.expired()) return {};
    turn_ = pace_.Book(next.reply_bytes, next.asked_at, loop_.Now());
  }
  return *turn_ - loop_.Now();
}

void Outlet::Measure() {
  queued_bytes_ = 0;
  std::erase_if(senders_, [this, now = loop_.Now()](const Sender& sender) {
    const auto channel = sender.channel.lock();
    if (!channel || now - sender.sent_at > kLongestWatch) return true;
    const std::optional<std::size_t> bytes = channel->BytesAtCard();
    queued_bytes_ += bytes.value_or(0);
    return !bytes;
  });
}

void Outlet::Adapt() {
  const Duration since = std::min<Duration>(loop_.Now() - adapted_at_, kLongestWatch);
  if (was_full_ && queued_bytes_ == 0) {
    bound_bytes_ += bound_bytes_ / (PutsGoFirst() ? kGrowingPartsBesidePuts : kGrowingParts);
  } else if (since * queued_bytes_ > kShortQueue * sent_bytes_) {
    bound_bytes_ -= bound_bytes_ / kShrinkingParts;
  }
  bound_bytes_ = std::clamp(bound_bytes_, kLeastBoundBytes, kMostBoundBytes);
  adapted_at_ = loop_.Now();
  sent_bytes_ = 0;
  was_full_ = false;
}

// A task runs after the network's events, so on a busy thread all puts that are there go first.
void Outlet::ServeLater() {
  if (empty() || std::exchange(due_, true)) return;
  const auto serve = lifetime_.Guard([this] { Serve(); });
  if (!LinkHasRoom()) return loop_.After(adapted_at_ + kLookPeriod - loop_.Now(), serve);
  const Duration wait = std::min(UntilItsTurn(), kLookPeriod);  // The pace may be lifted meanwhile.
  wait > 0s ? loop_.After(wait, serve) : loop_.Post(serve);
}

void Outlet::Serve() {
  const std::uint64_t allowed = TakeBytesForTurn();
  for (std::uint64_t served = 0; !empty() && LinkHasRoom();) {
    if (served > allowed && served + NextLine().front().reply_bytes > kLeastBytesATurn) break;
    if (UntilItsTurn() > 0s) break;
    turn_.reset();
    std::deque<Read>& line = NextLine();
    next_line_ ^= 1;
    const Read read = std::move(line.front());
    line.pop_front();
    heap_bytes_ -= read.heap_bytes;
    if (const auto alive = read.alive.lock()) {
      served += read.reply_bytes;
      read.serve();
    }
  }
  due_ = false;
  ServeLater();
}

}  // namespace sluice::port
