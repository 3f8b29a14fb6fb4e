#include "client/writing/turned_away.h"

namespace sluice::client {
namespace {

// A put may have an answer of its own to get, as when its step has been declared anew.
constexpr Duration kAllAskAfter = 20s;
constexpr Duration kLookPeriod = 2s;

}  // namespace

TurnedAway::Place::~Place() {
  if (all_.lines_.empty()) return;
  io::Survive([this] {
    const auto line = all_.lines_.find({stream_, step_});
    if (line != all_.lines_.end() && line->second.asker == this) all_.Wake(stream_, step_);
  });
}

io::Signal<bool> TurnedAway::Place::Wait(Instant deadline, LogIndex asked_at) {
  io::Loop& loop = all_.loop_;
  const auto [entry, is_first] = all_.lines_.try_emplace({stream_, step_});
  Line& line = entry->second;
  if (is_first) {
    line.asker = this;
    loop.After(kAllAskAfter,
               line.timer->Guard(std::bind_front(&TurnedAway::Wake, &all_, stream_, step_)));
  }
  io::Signal<bool> woken;
  const Duration left = deadline - loop.Now();
  if (line.asker == this || left <= 0s) {
    woken.Setter()(true);
    return woken;
  }
  if (line.sleepers.empty()) all_.WatchRanks(stream_, step_, line);
  line.asked_at = std::min(line.asked_at, asked_at);
  line.sleepers.emplace_back(woken.Setter());
  if (left < kAllAskAfter) loop.After(left, [wake = woken.Setter()] { wake(true); });
  return woken;
}

void TurnedAway::WatchRanks(const std::string& stream, Step step, const Line& line) {
  const auto hear = [this, stream, step, &line](LogIndex taken_at) {
    taken_at > line.asked_at ? Wake(stream, step) : WatchRanks(stream, step, line);
  };
  loop_.After(kLookPeriod, line.timer->Guard([this, stream, hear, &line] {
    look_(stream, line.timer->Guard(hear));
  }));
}

void TurnedAway::Wake(const std::string& stream, Step step) {
  if (lines_.empty()) return;
  auto line = lines_.extract({stream, step});
  if (line.empty() || line.mapped().sleepers.empty()) return;
  loop_.Post([sleepers = std::move(line.mapped().sleepers)] {
    for (const auto& wake : sleepers) wake(true);
  });
}

}  // namespace sluice::client
