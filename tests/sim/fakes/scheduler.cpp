#include "sim/fakes/scheduler.h"

#include <algorithm>
#include <iterator>

namespace sluice::sim {

void Scheduler::At(Instant when, Strand* strand, io::Task task) {
  if (strand != nullptr && strand->dead) return;
  heap_.push_back({std::max(when, now_), next_order_++, strand, std::move(task)});
  std::push_heap(heap_.begin(), heap_.end(), Later{});
}

bool Scheduler::Step(Instant deadline) {
  if (heap_.empty() || heap_.front().when > deadline) {
    now_ = std::max(now_, deadline);
    return false;
  }
  std::pop_heap(heap_.begin(), heap_.end(), Later{});
  Event event = std::move(heap_.back());
  heap_.pop_back();
  now_ = event.when;
  if (event.strand != nullptr && event.strand->paused) {
    event.strand->held.push_back(std::move(event.task));
    return true;
  }
  ++events_;
  Trace(event.order + static_cast<std::uint64_t>(now_.time_since_epoch().count()));
  event.task();
  return true;
}

void Scheduler::RunFor(Duration span) {
  const Instant deadline = now_ + span;
  while (Step(deadline)) {
  }
}

bool Scheduler::RunUntil(const std::function<bool()>& done, Duration limit) {
  const Instant deadline = now_ + limit;
  while (!done()) {
    if (!Step(deadline)) return done();
  }
  return true;
}

void Scheduler::Resume(Strand& strand) {
  strand.paused = false;
  // What was held back comes before anything that is due just now.
  std::vector<Event> due;
  while (!heap_.empty() && heap_.front().when == now_) {
    std::pop_heap(heap_.begin(), heap_.end(), Later{});
    due.push_back(std::move(heap_.back()));
    heap_.pop_back();
  }
  for (io::Task& task : std::exchange(strand.held, {})) At(now_, &strand, std::move(task));
  for (Event& event : due) At(now_, event.strand, std::move(event.task));
}

void Scheduler::End(Strand& strand) {
  strand.dead = true;
  // Destroying a task may schedule others, so the heap is made whole first.
  const auto held = std::exchange(strand.held, {});
  const auto ended = std::partition(heap_.begin(), heap_.end(),
                                    [&](const Event& event) { return event.strand != &strand; });
  const std::vector<Event> dropped(std::make_move_iterator(ended),
                                   std::make_move_iterator(heap_.end()));
  heap_.erase(ended, heap_.end());
  std::make_heap(heap_.begin(), heap_.end(), Later{});
}

}  // namespace sluice::sim
