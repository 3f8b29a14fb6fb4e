// Keeps long computations off a client's loop, which renews its lease and times its calls.
//
// Work begins on the loop. If it exerts too much for that (see base/effort.h), it is stopped, and
// begun again on a thread of its own, one at a time. See journal/long-work-in-clients.md.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <optional>

#include "io/coroutine.h"
#include "io/threads.h"

namespace sluice::client {

class BackgroundWork {
 public:
  explicit BackgroundWork(io::Loop& loop) : loop_(loop) {}

  // Until then all work is done on the loop, as it must be on the simulator's.
  void UseThread() { threaded_ = true; }

  // `work` returns a Result, and shares nothing that changes with the loop's other calls. Once the
  // coroutine is destroyed, it no longer runs. If it runs out of memory, only this call fails.
  //
  // Work that cannot be begun twice gives about how many `units` it takes.
  template <class Work>
  io::Coroutine<std::invoke_result_t<Work>> Run(Work work,
                                                std::optional<std::uint64_t> units = {}) {
    std::optional<std::invoke_result_t<Work>> result;
    const std::function<void()> attempt = [&] {
      try {
        result.emplace(work());
      } catch (const std::bad_alloc&) {
        result.emplace(Fail(Code::kSystem, "out of memory"));
      }
    };
    if (!TryOnLoop(attempt, units)) {
      Job job(*this);
      co_await job.turn;
      job.Start(attempt);
      co_await job.done;
    }
    co_return std::move(result).value();
  }

 private:
  class Job {
   public:
    explicit Job(BackgroundWork& background);
    Job(const Job&) = delete;
    Job& operator=(const Job&) = delete;
    ~Job();

    void Start(const std::function<void()>& attempt);

    io::Signal<bool> turn;
    io::Signal<bool> done;

   private:
    BackgroundWork& background_;
    std::list<Job*>::iterator place_;
    std::atomic<bool> stop_ = false;
    io::Thread thread_;
  };

  [[nodiscard]] bool TryOnLoop(const std::function<void()>& attempt,
                               std::optional<std::uint64_t> units) const;

  io::Loop& loop_;
  bool threaded_ = false;
  std::list<Job*> jobs_;  // The first has its turn.
};

}  // namespace sluice::client
