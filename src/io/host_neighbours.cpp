#include "io/host_neighbours.h"

#include <fcntl.h>
#include <glob.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <filesystem>

#include "io/shared_segment.h"

namespace sluice::io {
namespace {

constexpr const char* kFolder = "/dev/shm";
constexpr int kMostTries = 100;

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

// A name in the abstract namespace, which goes with its socket.
sockaddr_un AddressOf(Neighbours::Bell bell) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "sluice-bell-{:016x}", bell);
  return address;
}

class HostNeighbours final : public Neighbours, private Watcher {
 public:
  HostNeighbours(EpollLoop& loop, std::string_view name, std::size_t bytes, Task on_ring)
      : loop_(loop),
        on_ring_(std::move(on_ring)),
        bell_(loop.Random()),
        socket_(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
    struct stat network {};
    stat("/proc/self/ns/net", &network);
    path_ = fmt::format("{}/{}{}-{}", kFolder, Prefix(), network.st_ino, name);
    file_ = Join(path_);
    if (file_) shared_ = ShareSegment(file_, bytes, bell_);
    void* const at =
        shared_ ? shared_.get()
                : mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (at == MAP_FAILED) throw std::bad_alloc();
    memory_ = {static_cast<std::byte*>(at), bytes};

    const sockaddr_un address = AddressOf(bell_);
    if (bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
      std::ignore = loop.Watch(socket_, *this, EPOLLIN);
    }
  }
  HostNeighbours(const HostNeighbours&) = delete;
  HostNeighbours& operator=(const HostNeighbours&) = delete;
  ~HostNeighbours() override {
    loop_.Unwatch(socket_);
    if (!shared_) munmap(memory_.data(), memory_.size());
    if (file_) RemoveIfUnused(file_, path_);
  }

  ByteSpan memory() override { return memory_; }
  [[nodiscard]] Bell own_bell() const override { return bell_; }
  void Ring(Bell bell) override {
    const sockaddr_un address = AddressOf(bell);
    sendto(socket_.get(), nullptr, 0, MSG_NOSIGNAL, reinterpret_cast<const sockaddr*>(&address),
           sizeof address);
  }

 private:
  void Serve(std::uint32_t /*events*/) override {
    std::array<mmsghdr, 16> rings{};  // More than a socket queues.
    recvmmsg(socket_.get(), rings.data(), rings.size(), 0, nullptr);
    on_ring_();
  }

  EpollLoop& loop_;
  Task on_ring_;
  Bell bell_;
  Descriptor socket_;
  std::filesystem::path path_;
  Descriptor file_;
  SharedSegment shared_;
  ByteSpan memory_;
};

}  // namespace

std::unique_ptr<Neighbours> MeetOnHost(EpollLoop& loop, std::string_view name, std::size_t bytes,
                                       Task on_ring) {
  return std::make_unique<HostNeighbours>(loop, name, bytes, std::move(on_ring));
}

}  // namespace sluice::io
