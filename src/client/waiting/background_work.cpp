#include "client/waiting/background_work.h"

#include "base/effort.h"

namespace sluice::client {
namespace {

// Less than the time in which an interrupt must be noticed.
constexpr std::uint64_t kMostUnitsOnLoop = 4'000'000;

// False if it was stopped.
bool RunWithin(const std::function<void()>& attempt, std::uint64_t units,
               const std::atomic<bool>* stop = nullptr) {
  try {
    const Effort effort(units, stop);
    attempt();
    return true;
  } catch (const Effort::Stopped&) {
    return false;
  }
}

}  // namespace

bool BackgroundWork::TryOnLoop(const std::function<void()>& attempt,
                               std::optional<std::uint64_t> units) const {
  if (threaded_ && !units) return RunWithin(attempt, kMostUnitsOnLoop);
  if (threaded_ && units > kMostUnitsOnLoop) return false;
  attempt();
  return true;
}

BackgroundWork::Job::Job(BackgroundWork& background)
    : background_(background), place_(background.jobs_.insert(background.jobs_.end(), this)) {
  if (background.jobs_.size() == 1) turn.Setter()(true);
}

BackgroundWork::Job::~Job() {
  stop_ = true;
  thread_.Join();
  std::list<Job*>& jobs = background_.jobs_;
  const bool had_turn = place_ == jobs.begin();
  jobs.erase(place_);
  if (!had_turn || jobs.empty()) return;
  io::Survive(
      [&] { background_.loop_.Post([wake = jobs.front()->turn.Setter()] { wake(true); }); });
}

void BackgroundWork::Job::Start(const std::function<void()>& attempt) {
  const auto run = [this, &attempt, end = done.Setter(), shortage = io::Shortage::OfThisThread()] {
    const io::Shortage::Scope scope(shortage);
    io::Survive([&] {
      if (RunWithin(attempt, UINT64_MAX, &stop_)) background_.loop_.Post([end] { end(true); });
    });
  };
  if (Result<io::Thread> started = io::Thread::Start(run)) {
    thread_ = std::move(*started);
  } else {
    run();  // A late answer is better than none.
  }
}

}  // namespace sluice::client
