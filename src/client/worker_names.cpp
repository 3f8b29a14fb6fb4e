#include "client/worker_names.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <cerrno>
#include <fstream>
#include <map>
#include <mutex>
#include <span>
#include <sstream>
#include <string>

#include "base/checksum.h"
#include "io/descriptor.h"

namespace sluice::client {
namespace {

// Each takes a descriptor, and a process may have workers of thousands of streams.
constexpr int kMostPresences = 16;

std::uint64_t HashOfWords(std::string_view words) {
  return ChecksumOf(std::as_bytes(std::span(words)));
}

std::uint64_t HashOfProgram() {
  utsname host{};
  uname(&host);
  std::ostringstream words;
  words << &host.nodename[0] << ' ' << std::ifstream("/proc/self/cmdline").rdbuf();
  return HashOfWords(words.str());
}

// Holds a number for this process alone. The kernel frees a name in the abstract namespace however
// its process ends, and nothing can connect to the socket, which does not listen.
struct HostLock {
  // Gives 0, or the reason.
  int Take(std::uint64_t number) {
    holder = io::Descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    sockaddr_un address{.sun_family = AF_UNIX};
    fmt::format_to(&address.sun_path[1], "sluice-worker-{:016x}", number);
    const auto* const name = reinterpret_cast<const sockaddr*>(&address);
    return bind(holder.get(), name, sizeof address) == 0 ? 0 : errno;
  }

  io::Descriptor holder;
};

// A process's place among those of its program.
struct ProcessPlace {
  ProcessPlace() {
    const std::uint64_t program = HashOfProgram();
    int refusal = EADDRINUSE;
    for (std::uint64_t number = 0; refusal == EADDRINUSE; ++number) {
      id = HashOf(program, number);
      refusal = lock.Take(id);
    }
    if (refusal != 0) id = HashOf(id, getpid());  // It will return as a stranger.
  }

  HostLock lock;
  std::uint64_t id = 0;
};

struct HeldName : NamedWorker {
  std::shared_ptr<const ProcessPlace> place;
  HostLock presence;  // Of its group.
};

struct NamesInUse {
  pid_t process = getpid();
  std::mutex mutex;
  std::weak_ptr<const ProcessPlace> place;
  std::map<core::WorkerName, std::weak_ptr<const HeldName>> names;
};

// A forked child leaves its parent's alone, whose mutex may be locked.
NamesInUse& NamesOfThisProcess() {
  static std::atomic<NamesInUse*> own = nullptr;
  NamesInUse* found = own.load();
  if (found != nullptr && found->process == getpid()) return *found;
  auto fresh = std::make_unique<NamesInUse>();
  return own.compare_exchange_strong(found, fresh.get()) ? *fresh.release() : *found;
}

}  // namespace

std::shared_ptr<const NamedWorker> NameWorker(std::string_view stream, std::string_view group) {
  NamesInUse& used = NamesOfThisProcess();
  const std::lock_guard lock(used.mutex);
  if (std::has_single_bit(used.names.size())) {
    std::erase_if(used.names, [](const auto& entry) { return entry.second.expired(); });
  }
  auto held = std::make_shared<HeldName>();
  held->place = used.place.lock();
  if (!held->place) used.place = held->place = std::make_shared<ProcessPlace>();
  const std::uint64_t team = HashOf(HashOfWords(stream), HashOfWords(group));
  for (std::uint64_t number = 0; held->name == 0 || !used.names[held->name].expired(); ++number) {
    held->name = HashOf(held->place->id, team, number);
    held->has_company = number > 0;
  }
  if (!held->has_company && used.place.use_count() <= kMostPresences) {
    held->has_company = held->presence.Take(team) == EADDRINUSE;
  }
  used.names[held->name] = held;
  return held;
}

}  // namespace sluice::client
