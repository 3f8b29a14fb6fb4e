// The virtual clock, and the loops that share it. Everything runs on the caller's thread.
#pragma once

#include <vector>

#include "io/loop.h"
#include "sim/fakes/rng.h"

namespace sluice::sim {

// What stands for a thread: its events can be held back, or dropped for good.
struct Strand {
  bool paused = false;
  io::Sighting::State paused_as = io::Sighting::State::kBlocked;  // To its neighbours.
  bool dead = false;
  std::vector<io::Task> held;
};

class Scheduler {
 public:
  explicit Scheduler(std::uint64_t seed) : rng_(seed) {}

  [[nodiscard]] Instant Now() const { return now_; }
  Rng& rng() { return rng_; }

  // Events at the same instant run in the order given. With no strand, nothing can stop the task.
  void At(Instant when, Strand* strand, io::Task task);
  void After(Duration delay, io::Task task) { At(now_ + delay, nullptr, std::move(task)); }

  void RunFor(Duration span);
  // Asks `done` after every event. False if `limit` passed first.
  [[nodiscard]] bool RunUntil(const std::function<bool()>& done, Duration limit = 60s);

  void Resume(Strand& strand);
  // Destroys the strand's tasks, now and whenever it is given more.
  void End(Strand& strand);

  [[nodiscard]] std::uint64_t events() const { return events_; }
  // A hash of all that has happened: equal in two runs only if they were the same.
  [[nodiscard]] std::uint64_t trace() const { return trace_; }
  void Trace(std::uint64_t fact) { trace_ = Rng(trace_ ^ fact).Next(); }

 private:
  struct Event {
    Instant when;
    std::uint64_t order = 0;
    Strand* strand = nullptr;
    io::Task task;
  };
  struct Later {
    bool operator()(const Event& a, const Event& b) const {
      return std::tie(a.when, a.order) > std::tie(b.when, b.order);
    }
  };

  // False, with the clock at `deadline`, if nothing is due by then.
  bool Step(Instant deadline);

  Rng rng_;
  Instant now_ = Instant(1h);
  std::vector<Event> heap_;
  std::uint64_t next_order_ = 0;
  std::uint64_t events_ = 0;
  std::uint64_t trace_ = 0;
};

}  // namespace sluice::sim
