#include "held_streams.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <map>
#include <mutex>
#include <ranges>

#include "patience.h"
#include "ranks.h"

namespace sluice::adios {
namespace {

struct Hold {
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

// The others wait for the exit code. No rank exits until all have come to MPI_Finalize.
void EndHoldsAtFinalize() {
  Holder& holder = TheHolder();
  if (holder.process != ::getpid() || holder.has_failed) return;
  const std::scoped_lock lock(holder.mutex);
  std::erase_if(holder.holds, [](const auto& stream) {
    const bool ends = std::ranges::any_of(std::views::values(stream.second), &Hold::may_be_awaited);
    if (ends) End(stream.second);
    return ends;
  });
}

void EndHoldsUnlessFailed(int exit_code, void* /*unused*/) {
  if (exit_code == 0) return EndAllHolds();
  TheHolder().has_failed = true;  // A later handler may yet call MPI_Finalize.
}

}  // namespace

void HoldStream(const std::string& stream, const Settings& settings, Rank rank, Writer writer,
                bool may_be_awaited) {
  Holder& holder = TheHolder();
  const std::scoped_lock lock(holder.mutex);
  holder.holds[{settings.cluster_file, stream}].insert_or_assign(
      rank,
      Hold{std::move(writer), std::max(settings.open_timeout, kLeastPatience), may_be_awaited});
  if (std::exchange(holder.process, ::getpid()) != 0) return;
  Ranks::AtFinalize(EndHoldsAtFinalize);
  std::ignore = ::on_exit(EndHoldsUnlessFailed, nullptr);
}

bool HoldsStream(const std::string& stream, const Settings& settings) {
  const std::scoped_lock lock(TheHolder().mutex);
  return TheHolder().holds.contains({settings.cluster_file, stream});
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
