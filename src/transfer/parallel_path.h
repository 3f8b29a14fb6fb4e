// A data path that spreads a large transfer over several threads, when one thread is its limit.
//
// Whether it is depends on the links and on what else wants the cores, so it is observed: each
// large transfer tells how many threads the next one of its kind gets. The first gets one.
// A put that has one takes more on its way, as soon as that one has been seen to be its limit.
#pragma once

#include <functional>
#include <memory>

#include "transfer/jobs/transfer.h"

namespace sluice::transfer {

struct Parallelism {
  // For a client: up to four threads, if the process may use that many cores.
  static Parallelism OfThisProcess();

  std::size_t most_threads = 1;  // The loop's own is one of them.
  // Less would not repay waking a thread, nor its connections to the nodes.
  std::uint64_t least_section_bytes = 16 * kMiB;
  // Starts a watch on the calling thread. Reading it gives the share of the time since then that
  // the thread has been running, or nothing if another thread reads it.
  using Watch = std::function<std::optional<double>()>;
  std::function<Watch()> start_watch;
  Duration watch_period = 10ms;  // For a put on one thread.
};

// `loop` is a real one.
[[nodiscard]] std::unique_ptr<DataPath> CreateParallelPath(io::Loop& loop,
                                                           const wire::Credentials& credentials,
                                                           Parallelism parallelism);

}  // namespace sluice::transfer
