#include "held_streams.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <cstdlib>
#include <map>
#include <mutex>
#include <ranges>

#include "client/archive_calls.h"
#include "io/threads.h"
#include "patience.h"
#include "ranks.h"

namespace sluice::adios {
namespace {

struct Hold {
  Client client;
  Writer writer;
  Timeout patience;
  bool may_be_awaited;  // By a reader in the same job, for which MPI_Finalize waits in turn.
};

// By cluster and stream. On another communicator, a process may have had another rank.
using Holds = std::map<std::pair<std::string, std::string>, std::map<Rank, Hold>>;

struct Holder {
  std::mutex mutex;
  Holds holds;
  pid_t process = 0;  // That will end them. Its forked children must not.
  std::atomic<bool> has_failed = false;
  // Looks for readers of the same job, while the program's thread is in MPI_Finalize.
  io::Thread watcher;
  std::condition_variable exiting;
  bool exits = false;
  std::uint32_t job_size = 1;
};

// A program may close its streams as it exits, so this is never destroyed.
Holder& TheHolder() {
  static auto& holder = *new Holder;
  return holder;
}

Holds::node_type TakeHold(const std::string& stream, const Settings& settings) {
  const std::scoped_lock lock(TheHolder().mutex);
  return TheHolder().holds.extract({settings.cluster_file, stream});
}

// It fails if other ranks have taken the stream over. After any other failure, readers are told
// that the writer is lost.
void End(const std::map<Rank, Hold>& holds) {
  for (const auto& [rank, hold] : holds) std::ignore = hold.writer.Close(hold.patience);
}

void EndAllHolds() {
  Holder& holder = TheHolder();
  if (holder.process != ::getpid() || holder.has_failed) return;
  const std::scoped_lock lock(holder.mutex);
  for (const auto& [name, hold] : std::exchange(holder.holds, {})) End(hold);
  holder.process = 0;
}

// A stream that has had no step may not have heard of its readers.
bool IsAwaited(const std::string& stream, const Hold& hold) {
  const Result<wire::StreamImage> image =
      client::ArchiveCalls(hold.client).Read({stream, 0}, hold.patience);
  return image && (image->has_reader_in_mpi_job || image->end == 0);
}

// Gives whether others may yet be. The caller has the lock.
bool EndAwaitedHolds(Holds& holds, bool asks) {
  bool is_any_left = false;
  std::erase_if(holds, [&](const auto& stream) {
    const auto ranks = std::views::values(stream.second);
    const auto hold = std::ranges::find_if(ranks, &Hold::may_be_awaited);
    if (hold == ranks.end()) return false;
    const bool ends = !asks || IsAwaited(stream.first.second, *hold);
    if (ends) End(stream.second);
    is_any_left = is_any_left || !ends;
    return ends;
  });
  return is_any_left;
}

// The others wait for the exit code. No rank exits until all have come to MPI_Finalize.
void EndHoldsAtFinalize() {
  // So that all ranks of a job ask at most a few thousand times a second.
  constexpr Duration kPauseOfEachRank = 250us;
  constexpr Duration kLeastPause = 250ms;
  Holder& holder = TheHolder();
  if (holder.process != ::getpid() || holder.has_failed) return;
  const std::scoped_lock lock(holder.mutex);
  if (!EndAwaitedHolds(holder.holds, /*asks=*/true)) return;
  const Duration pause = kLeastPause + kPauseOfEachRank * holder.job_size;
  Result<io::Thread> watcher = io::Thread::Start([&holder, pause] {
    std::unique_lock watching(holder.mutex);
    while (!holder.exiting.wait_for(watching, pause, [&] { return holder.exits; }) &&
           EndAwaitedHolds(holder.holds, /*asks=*/true)) {
    }
  });
  if (watcher) {
    holder.watcher = std::move(*watcher);
  } else {
    EndAwaitedHolds(holder.holds, /*asks=*/false);
  }
}

void StopWatching() {
  Holder& holder = TheHolder();
  if (holder.process != ::getpid()) return;
  {
    const std::scoped_lock lock(holder.mutex);
    holder.exits = true;
  }
  holder.exiting.notify_one();
  holder.watcher.Join();
}

void EndHoldsUnlessFailed(int exit_code, void* /*unused*/) {
  StopWatching();
  if (exit_code == 0) return EndAllHolds();
  TheHolder().has_failed = true;  // A later handler may yet call MPI_Finalize.
}

}  // namespace

void HoldStream(const std::string& stream, const Settings& settings, Rank rank, Client client,
                Writer writer, bool may_be_awaited) {
  Holder& holder = TheHolder();
  const std::scoped_lock lock(holder.mutex);
  holder.holds[{settings.cluster_file, stream}].insert_or_assign(
      rank, Hold{std::move(client), std::move(writer),
                 std::max(settings.open_timeout, kLeastPatience), may_be_awaited});
  if (std::exchange(holder.process, ::getpid()) != 0) return;
  holder.job_size = Ranks::World().value_or(Ranks()).size();
  Ranks::AtFinalize(EndHoldsAtFinalize);
  std::ignore = ::on_exit(EndHoldsUnlessFailed, nullptr);
}

bool HoldsStream(const std::string& stream, const Settings& settings) {
  const std::scoped_lock lock(TheHolder().mutex);
  return TheHolder().holds.contains({settings.cluster_file, stream});
}

bool HoldsUnreadSteps(const std::string& stream, const Settings& settings) {
  std::unique_lock lock(TheHolder().mutex);
  const auto holds = TheHolder().holds.find({settings.cluster_file, stream});
  if (holds == TheHolder().holds.end()) return false;
  const Hold hold = holds->second.begin()->second;
  lock.unlock();
  const Result<wire::StreamImage> image =
      client::ArchiveCalls(hold.client).Read({stream}, hold.patience);
  return !image || std::ranges::any_of(image->steps, [&](const wire::StepImage& step) {
    return step.step >= settings.first_step.value_or(0);
  });
}

void EndHeldStream(const std::string& stream, const Settings& settings) {
  if (const auto held = TakeHold(stream, settings)) End(held.mapped());
}

void HandOverHeldStream(const std::string& stream, const Settings& settings, Rank rank) {
  std::unique_lock lock(TheHolder().mutex);
  const auto holds = TheHolder().holds.find({settings.cluster_file, stream});
  if (holds == TheHolder().holds.end()) return;
  const auto held = holds->second.extract(rank);
  if (holds->second.empty()) TheHolder().holds.erase(holds);
  lock.unlock();
  if (held) std::ignore = held.mapped().writer.Detach(held.mapped().patience);
}

}  // namespace sluice::adios
