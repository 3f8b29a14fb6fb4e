#include "node/gateway/reply_room.h"

namespace sluice::node {
namespace {

constexpr std::size_t kMostShortLines = 256;
// For a shared answer, one caller's copy of it, and the encoding.
constexpr std::size_t kBytesPerLine = kKiB;
// About as long as it takes to make a line.
constexpr Duration kRestPerLine = 1us;
constexpr Duration kLookPeriod = 2ms;

}  // namespace

ReplyRoom::ReplyRoom(io::Loop& loop, std::function<bool()> is_clear, Lend lend)
    : loop_(loop), is_clear_(std::move(is_clear)), lend_(std::move(lend)) {}

io::Coroutine<ReplyRoom::Turn> ReplyRoom::Enter(std::size_t lines) {
  if (lines <= kMostShortLines) co_return nullptr;
  // Callers that give up may come again and again while one turn lasts.
  std::erase_if(waiting_, [](const auto& place) { return place.expired(); });
  const auto called = std::make_shared<io::Signal<bool>>();
  waiting_.push_back(called);
  if (!std::exchange(taken_, true)) LetNextIn();
  io::Signal<bool>& signal = *called;
  co_await signal;
  if (lines > lent_for_lines_) {
    loan_.reset();
    loan_ = lend_(kBytesPerLine * (lent_for_lines_ = lines));
  }
  const auto rest = [this, lines](const void* /*room*/) { LookAfter(kRestPerLine * lines); };
  co_return Turn(this, rest);
}

void ReplyRoom::LetNextIn() {
  while (!waiting_.empty() && waiting_.front().expired()) waiting_.pop_front();
  if (waiting_.empty()) {
    taken_ = false;
    lent_for_lines_ = 0;
    return loan_.reset();
  }
  if (!is_clear_()) return LookAfter(kLookPeriod);
  const auto call = waiting_.front().lock()->Setter();
  waiting_.pop_front();
  call(true);
}

void ReplyRoom::LookAfter(Duration delay) {
  loop_.After(delay, lifetime_.Guard([this] { LetNextIn(); }));
}

}  // namespace sluice::node
