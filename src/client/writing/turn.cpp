#include "client/writing/turn.h"

#include <algorithm>

#include "client/writing/bundle.h"
#include "client/writing/draft.h"

namespace sluice::client {
namespace {

// Longer than it takes to be granted room that is there.
constexpr Duration kWaitsAfter = 100ms;

}  // namespace

Turn::Turn(io::Loop& loop, WriterState& writer, PutCall* put)
    : loop_(loop),
      writer_(writer),
      place_(
          writer.queue.insert(put != nullptr && put->ahead_of ? *put->ahead_of : writer.queue.end(),
                              {reached.Setter(), put})) {
  if (writer.queue.size() == 1) {
    writer.highest_queued = 0;
    place_->wake(true);
  }
  if (put == nullptr) return;
  if (!put->draft && !put->ahead_of) put->serial = writer.puts_queued++;
  if (put->bundle) writer.puts_queued += put->bundle->size();
  writer.highest_queued = std::max(writer.highest_queued, put->step);
  if (put->step < writer.highest_queued) PassWhenItMay();
}

Turn::~Turn() {
  const bool was_first = place_ == writer_.queue.begin();
  writer_.queue.erase(place_);
  if (!was_first || writer_.queue.empty()) return;
  const Queued& next = writer_.queue.front();
  if (next.put != nullptr && next.put->saved) return;  // It has been woken.
  io::Survive([&] { loop_.Post([wake = next.wake] { wake(true); }); });
}

std::vector<PutCall*> Turn::Line(std::size_t most) const {
  PutCall* const own = place_->put;
  std::vector<PutCall*> line;
  if (own->draft) {
    if (place_->acting != own) line = own->draft->Unsaved(most);
    if (line.size() < most && (own->seal || !own->pieces.empty())) line.push_back(own);
    return line;
  }
  for (auto next = place_; next != writer_.queue.end() && line.size() < most; ++next) {
    PutCall* const put = next->put;
    if (put == nullptr || put->step != own->step || put->draft || put->tries == nullptr) break;
    if (!put->saved) line.push_back(put);
  }
  return line;
}

void Turn::WakeSaved() const {
  std::vector<std::function<void(bool)>> wakes;
  for (auto next = std::next(place_); next != writer_.queue.end(); ++next) {
    if (next->put == nullptr || next->put->step != place_->put->step) break;
    if (next->put->saved) wakes.push_back(next->wake);
  }
  if (wakes.empty()) return;
  loop_.Post([wakes = std::move(wakes)] {
    for (const auto& wake : wakes) wake(true);
  });
}

bool Turn::MayPass() const {
  const PutCall* first = writer_.queue.front().acting;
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

bool TakeAwaited(const WriterState& writer) {
  bool is_awaited = false;
  for (const Queued& call : writer.queue) {
    UnsavedPuts::Notice* const notice = call.put != nullptr ? call.put->notice.get() : nullptr;
    if (notice == nullptr || notice->polled.exchange(false) || notice->waiters > 0)
      is_awaited = true;
  }
  return is_awaited;
}

}  // namespace sluice::client
