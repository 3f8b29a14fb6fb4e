#include "io/thread_states.h"

#include <sys/stat.h>

#include <array>
#include <csignal>
#include <cstdio>

namespace sluice::io {
namespace {

constexpr int kNumberBits = 32;
// PF_EXITING and PF_SIGNALED. Such a thread may run for long, to free memory or to dump its core.
constexpr unsigned kDyingFlags = 0x4 | 0x400;

// A /proc that was mounted outside the namespace numbers its threads otherwise.
bool ProcHasOwnNumbers() {
  std::array<char, 64> link{};
  return readlink("/proc/thread-self", link.data(), link.size() - 1) > 0 &&
         link.data() == fmt::format("{}/task/{}", getpid(), gettid());
}

Neighbours::Thread FindOwnThread() {
  struct stat space {};
  const bool shared = ProcHasOwnNumbers() && stat("/proc/self/ns/pid", &space) == 0;
  auto number = static_cast<std::uint32_t>(space.st_ino);
  if (!shared) std::ignore = getentropy(&number, sizeof number);  // A space of its own.
  return std::uint64_t{number} << kNumberBits | static_cast<std::uint32_t>(gettid());
}

}  // namespace

Neighbours::Thread OwnThread() {
  static thread_local Neighbours::Thread own = 0;
  // The thread that forked has another number in the child.
  [[maybe_unused]] static const int registered = pthread_atfork(nullptr, nullptr, [] { own = 0; });
  if (own == 0) own = FindOwnThread();
  return own;
}

std::uint32_t SpaceOf(Neighbours::Thread thread) { return thread >> kNumberBits; }

Sighting SightByNumber(Neighbours::Thread thread) {
  const auto number = static_cast<pid_t>(thread);
  if (number <= 0 || SpaceOf(thread) != SpaceOf(OwnThread())) return {};
  const std::string path = fmt::format("/proc/{0}/task/{0}/stat", number);
  if (const Descriptor record{open(path.c_str(), O_RDONLY | O_CLOEXEC)}) {
    return SightByRecord(record);
  }
  // /proc may only be hiding it.
  if (kill(number, 0) < 0 && errno == ESRCH) return {Sighting::State::kHalted};
  return {};
}

Descriptor OpenOwnRecord() {
  return Descriptor(open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC));
}

Sighting SightByRecord(const Descriptor& record) {
  std::array<char, 512> text{};
  if (pread(record.get(), text.data(), text.size() - 1, 0) < 0) {
    return {errno == ESRCH ? Sighting::State::kHalted : Sighting::State::kUnknown};
  }
  // As in proc_pid_stat(5). The thread's name, in brackets, may hold any character.
  const std::size_t name_end = std::string_view(text.data()).rfind(')');
  char letter = 0;
  unsigned flags = 0;
  long long user_ticks = 0;
  long long kernel_ticks = 0;
  if (name_end == std::string_view::npos) return {};
  // NOLINTNEXTLINE(*-string-to-number-conversion): the kernel wrote the numbers.
  if (std::sscanf(&text[name_end], ") %c %*s %*s %*s %*s %*s %u %*s %*s %*s %*s %lld %lld", &letter,
                  &flags, &user_ticks, &kernel_ticks) != 4) {
    return {};
  }
  const Duration cpu_time = (user_ticks + kernel_ticks) * (Duration(1s) / sysconf(_SC_CLK_TCK));
  if (letter == 'T' || letter == 'Z' || (flags & kDyingFlags) != 0)
    return {Sighting::State::kHalted, cpu_time};
  return {letter == 'R' ? Sighting::State::kRunnable : Sighting::State::kBlocked, cpu_time};
}

}  // namespace sluice::io
