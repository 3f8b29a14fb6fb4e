#include "client/writing/turn.h"

#include <algorithm>

namespace sluice::client {
namespace {

// Longer than it takes to be granted room that is there.
constexpr Duration kWaitsAfter = 100ms;

}  // namespace

Turn::Turn(io::Loop& loop, WriterState& writer, const PutCall* put)
    : loop_(loop),
      writer_(writer),
      place_(writer.queue.insert(writer.queue.end(), {reached.Setter(), put})) {
  if (writer.queue.size() == 1) {
    writer.highest_queued = 0;
    place_->wake(true);
  }
  if (put == nullptr) return;
  writer.highest_queued = std::max(writer.highest_queued, put->step);
  if (put->step < writer.highest_queued) PassWhenItMay();
}

Turn::~Turn() {
  const bool was_first = place_ == writer_.queue.begin();
  writer_.queue.erase(place_);
  if (was_first && !writer_.queue.empty()) {
    io::Survive([this] { loop_.Post([wake = writer_.queue.front().wake] { wake(true); }); });
  }
}

bool Turn::MayPass() const {
  const PutCall* first = writer_.queue.front().put;
  const auto comes_before = [this](const Queued& other) {
    return other.put == nullptr || other.put->step <= place_->put->step;
  };
  return first != nullptr && first->waits_since &&
         loop_.Now() - *first->waits_since >= kWaitsAfter &&
         std::none_of(writer_.queue.begin(), place_, comes_before);
}

void Turn::PassWhenItMay() {
  if (reached.await_ready()) return;
  if (!MayPass()) {
    loop_.After(kWaitsAfter, watching_.emplace().Guard([this] { PassWhenItMay(); }));
    return;
  }
  // It keeps its place, so that it holds up no call that was made before it.
  loop_.Post([wake = place_->wake] { wake(true); });
}

bool IsAwaited(const WriterState& writer) {
  return std::ranges::any_of(writer.queue, [](const Queued& call) {
    return call.put == nullptr || !call.put->notice || call.put->notice->awaited;
  });
}

}  // namespace sluice::client
