#include "node/gateway/sleepers.h"

#include <algorithm>

namespace sluice::node {
namespace {

// A cancelled request's place lasts no longer than this.
constexpr Duration kLongestSleep = 1s;
constexpr std::size_t kRousedAtOnce = 256;

}  // namespace

io::Signal<bool> Sleepers::Sleep(const std::string& name, Instant until) {
  io::Signal<bool> woken;
  by_name_[name].push_back({std::min(until, loop_.Now() + kLongestSleep), woken.Setter()});
  return woken;
}

void Sleepers::Wake(const std::string& name) {
  if (const auto woken = by_name_.extract(name)) Rouse(std::move(woken.mapped()));
}

void Sleepers::WakeAll() {
  for (auto& [name, sleepers] : std::exchange(by_name_, {})) Rouse(std::move(sleepers));
}

void Sleepers::WakeAtOnce(const std::string& name) {
  const auto woken = by_name_.extract(name);
  if (woken.empty()) return;
  for (const Sleeper& sleeper : woken.mapped()) sleeper.wake(true);
}

void Sleepers::Tick() {
  roused_in_tick_ = 0;
  const auto due = [now = loop_.Now()](const Sleeper& sleeper) { return sleeper.until <= now; };
  std::vector<std::string> names;
  for (const auto& [name, sleepers] : by_name_) {
    if (std::ranges::any_of(sleepers, due)) names.push_back(name);
  }
  for (const std::string& name : names) Wake(name);
}

void Sleepers::Rouse(std::vector<Sleeper> sleepers) {
  for (Sleeper& sleeper : sleepers) {
    if (in_line_.empty() && ++roused_in_tick_ <= kRousedAtOnce) {
      sleeper.wake(true);
      continue;
    }
    if (in_line_.empty()) loop_.Post(lifetime_.Guard([this] { RouseSlice(); }));
    in_line_.push_back(std::move(sleeper));
  }
}

void Sleepers::RouseSlice() {
  const Instant end = loop_.Now() + io::kTimeSlice;
  do {
    in_line_.front().wake(true);
    in_line_.pop_front();
  } while (!in_line_.empty() && loop_.Now() < end);
  if (!in_line_.empty()) loop_.Post(lifetime_.Guard([this] { RouseSlice(); }));
}

}  // namespace sluice::node
