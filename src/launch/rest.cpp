#include "launch/rest.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>

#include "base/basics.h"
#include "io/descriptor.h"
#include "io/ownership.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarkName = "resting";
// To serve again by itself would be wrong: a `down` that was only suspended still means to delete.
constexpr Duration kLongestRest = 30s;

}  // namespace

bool Rest(const fs::path& memory_folder) {
  const fs::path mark = memory_folder / kMarkName;
  if (!io::IsOwn(memory_folder) ||
      !io::Descriptor(::open(mark.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600))) {
    return false;
  }
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  constexpr timespec kPeriod{.tv_sec = 0, .tv_nsec = 10'000'000};
  const Instant deadline = std::chrono::steady_clock::now() + kLongestRest;
  while (::sigtimedwait(&signals, nullptr, &kPeriod) < 0 &&
         std::chrono::steady_clock::now() < deadline) {
    if (!IsResting(memory_folder)) return io::IsOwn(memory_folder);
  }
  Wake(memory_folder);
  return false;
}

bool IsResting(const fs::path& memory_folder) { return io::IsOwn(memory_folder / kMarkName); }

bool Wake(const fs::path& memory_folder) {
  return ::unlink((memory_folder / kMarkName).c_str()) == 0;
}

}  // namespace sluice::launch
