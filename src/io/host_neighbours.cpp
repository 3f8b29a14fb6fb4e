#include "io/host_neighbours.h"

#include <fcntl.h>
#include <glob.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <filesystem>

#include <boost/container/flat_map.hpp>

#include "io/doorbell.h"
#include "io/huge_pages.h"
#include "io/shared_segment.h"
#include "io/thread_states.h"
#include "io/threads.h"

namespace sluice::io {
namespace {

constexpr const char* kFolder = "/dev/shm";
constexpr int kMostTries = 100;
constexpr Duration kSightingLife = 2ms;
constexpr std::uint64_t kMuchUseBytes = 4 * kMiB;

std::string Prefix() { return fmt::format(".sluice-flow-{}-", geteuid()); }

// Whoever uses a file holds a shared lock on it.
void RemoveIfUnused(const Descriptor& file, const std::filesystem::path& path) {
  struct stat info {};
  if (flock(file.get(), LOCK_EX | LOCK_NB) == 0 && fstat(file.get(), &info) == 0 &&
      info.st_nlink > 0) {
    unlink(path.c_str());
  }
}

Descriptor Open(const std::filesystem::path& path, int flags) {
  return Descriptor(open(path.c_str(), flags | O_RDWR | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK, 0600));
}

// A directory_iterator would end the process if memory ran out.
void RemoveLeftovers() {
  glob_t found{};
  const std::unique_ptr<glob_t, decltype(&globfree)> owner(&found, &globfree);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): only its expansion of a tilde is.
  glob(fmt::format("{}/{}*", kFolder, Prefix()).c_str(), GLOB_NOSORT, nullptr, &found);
  for (const char* path : std::span(found.gl_pathv, found.gl_pathc))
    RemoveIfUnused(Open(path, 0), path);
}

// Empty if this process cannot share it. It never waits for a lock, whose holder may be stopped.
Descriptor Join(const std::filesystem::path& path) {
  for (int tries = 0; tries < kMostTries; ++tries, sched_yield()) {
    Descriptor file = Open(path, O_CREAT | O_APPEND);
    struct stat info {};
    if (!file) break;
    if (flock(file.get(), LOCK_SH | LOCK_NB) < 0) continue;
    if (fstat(file.get(), &info) < 0 || info.st_uid != geteuid()) break;
    if (info.st_nlink == 0) continue;
    if (info.st_size == 0) RemoveLeftovers();
    return file;
  }
  return {};
}

class HostNeighbours final : public Neighbours, private Watcher {
 public:
  HostNeighbours(EpollLoop& loop, std::string_view name, std::size_t bytes, Task on_ring)
      : loop_(loop), on_ring_(std::move(on_ring)), bell_(loop.Random()) {
    struct stat network {};
    stat("/proc/self/ns/net", &network);
    path_ = fmt::format("{}/{}{}-{}", kFolder, Prefix(), network.st_ino, name);
    file_ = Join(path_);
    if (file_) shared_ = ShareSegment(file_, bytes, loop.Random());
    void* const at =
        shared_ ? shared_.get()
                : mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (at == MAP_FAILED) throw std::bad_alloc();
    memory_ = {static_cast<std::byte*>(at), bytes};

    if (bell_.socket()) std::ignore = loop.Watch(bell_.socket(), *this, EPOLLIN);
  }
  HostNeighbours(const HostNeighbours&) = delete;
  HostNeighbours& operator=(const HostNeighbours&) = delete;
  ~HostNeighbours() override {
    loop_.Unwatch(bell_.socket());
    enlarger_.Join();
    if (!shared_) munmap(memory_.data(), memory_.size());
    if (file_) RemoveIfUnused(file_, path_);
  }

  ByteSpan memory() override { return memory_; }
  // On a thread of its own, since neighbours may be waiting for this one.
  void NoteTaken(std::uint64_t start, std::uint64_t bytes) override {
    if (!shared_ || start > kMuchUseBytes || bytes <= kMuchUseBytes - start) return;
    auto started = io::Thread::Start([memory = memory_] { FillWithHugePages(memory); });
    if (started) enlarger_ = std::move(*started);
  }
  [[nodiscard]] Bell own_bell() const override { return bell_.name(); }
  void Ring(Bell bell) override { bell_.Ring(bell); }
  [[nodiscard]] Thread own_thread() const override { return OwnThread(); }
  // A get has up to 16 shares, whose few carriers are asked after at the same moment.
  Sighting Sight(Thread thread) override {
    const Instant now = loop_.Now();
    if (now - sighted_at_ > kSightingLife) {
      runnable_.clear();
      sighted_at_ = now;
    }
    if (const auto known = runnable_.find(thread); known != runnable_.end()) return known->second;
    const Descriptor* const record = bell_.RecordOf(thread);
    const Sighting sighting = record != nullptr ? SightByRecord(*record) : SightByNumber(thread);
    if (sighting.state == Sighting::State::kRunnable) runnable_.emplace(thread, sighting);
    return sighting;
  }

 private:
  void Serve(std::uint32_t /*events*/) override {
    bell_.Answer();
    on_ring_();
  }

  EpollLoop& loop_;
  Task on_ring_;
  Doorbell bell_;
  std::filesystem::path path_;
  Descriptor file_;
  SharedSegment shared_;
  ByteSpan memory_;
  io::Thread enlarger_;
  boost::container::flat_map<Thread, Sighting> runnable_;
  Instant sighted_at_;  // None of those is older.
};

}  // namespace

std::unique_ptr<Neighbours> MeetOnHost(EpollLoop& loop, std::string_view name, std::size_t bytes,
                                       Task on_ring) {
  return std::make_unique<HostNeighbours>(loop, name, bytes, std::move(on_ring));
}

}  // namespace sluice::io
