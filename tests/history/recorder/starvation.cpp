#include "starvation.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>

namespace sluice::history {
namespace {

using WaitsForCores = std::map<std::filesystem::path, std::chrono::nanoseconds>;

WaitsForCores ReadWaitsForCores() {
  WaitsForCores waits;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::int64_t running = 0;
    std::int64_t waiting = 0;
    std::ifstream(thread.path() / "schedstat") >> running >> waiting;
    waits.emplace(thread.path(), waiting);
  }
  return waits;
}

}  // namespace

std::chrono::milliseconds TimeStarved() {
  constexpr std::chrono::milliseconds kPeriod{100};
  static std::mutex mutex;
  static std::chrono::steady_clock::time_point read_at;
  static WaitsForCores earlier;
  static std::chrono::nanoseconds total;

  const std::scoped_lock lock(mutex);
  if (const auto now = std::chrono::steady_clock::now(); now - read_at >= kPeriod) {
    WaitsForCores waits = ReadWaitsForCores();
    std::chrono::nanoseconds most{};
    for (const auto& [thread, waited] : waits) most = std::max(most, waited - earlier[thread]);
    total += most;
    earlier = std::move(waits);
    read_at = now;
  }
  return std::chrono::floor<std::chrono::milliseconds>(total);
}

}  // namespace sluice::history
