#include "io/doorbell.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "io/thread_states.h"

namespace sluice::io {
namespace {

// The low bits of a bell's name are those of its space, which the kernel numbers in turn.
constexpr std::uint64_t kSpaceInBell = 0xfffff;
constexpr std::size_t kRingsAtOnce = 16;  // More than a socket queues.
constexpr std::size_t kMostCallers = 16;  // As many as carry one get.

// A name in the abstract namespace, which goes with its socket.
sockaddr_un AddressOf(Neighbours::Bell bell) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "sluice-bell-{:016x}", bell);
  return address;
}

// A ring that names a thread, with room for what the kernel passes beside it.
struct Introduction {
  explicit Introduction(std::size_t control_bytes) { message.msg_controllen = control_bytes; }
  Introduction(const Introduction&) = delete;
  Introduction& operator=(const Introduction&) = delete;

  template <class T>
  [[nodiscard]] std::optional<T> Passed(int type) {
    for (cmsghdr* part = CMSG_FIRSTHDR(&message); part; part = CMSG_NXTHDR(&message, part)) {
      if (part->cmsg_type != type || part->cmsg_len != CMSG_LEN(sizeof(T))) continue;
      T value{};
      std::memcpy(&value, CMSG_DATA(part), sizeof value);
      return value;
    }
    return std::nullopt;
  }

  // The kernel closes the descriptors for which there is no room.
  static constexpr std::size_t kForUser = CMSG_SPACE(sizeof(ucred));
  static constexpr std::size_t kForRecord = CMSG_LEN(sizeof(int));

  Neighbours::Thread thread = 0;
  iovec body{&thread, sizeof thread};
  alignas(cmsghdr) std::array<std::byte, kForUser + CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &body, .msg_iovlen = 1, .msg_control = control.data()};
};

}  // namespace

Doorbell::Doorbell(std::uint64_t random)
    : name_((random & ~kSpaceInBell) | (SpaceOf(OwnThread()) & kSpaceInBell)),
      socket_(::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  const sockaddr_un address = AddressOf(name_);
  const int on = 1;
  setsockopt(socket_.get(), SOL_SOCKET, SO_PASSCRED, &on, sizeof on);
  if (bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0) {
    socket_ = {};
  }
}

void Doorbell::Ring(Neighbours::Bell other) {
  if (((other ^ name_) & kSpaceInBell) != 0 && RingWithRecord(other)) return;
  const sockaddr_un address = AddressOf(other);
  sendto(socket_.get(), nullptr, 0, MSG_NOSIGNAL, reinterpret_cast<const sockaddr*>(&address),
         sizeof address);
}

bool Doorbell::RingWithRecord(Neighbours::Bell other) {
  const Descriptor record = OpenOwnRecord();
  if (!record) return false;
  sockaddr_un address = AddressOf(other);
  Introduction ring(Introduction::kForRecord);
  ring.thread = OwnThread();
  ring.message.msg_name = &address;
  ring.message.msg_namelen = sizeof address;
  const cmsghdr head{
      .cmsg_len = Introduction::kForRecord, .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  const int number = record.get();
  std::memcpy(ring.control.data(), &head, sizeof head);
  std::memcpy(&ring.control[CMSG_LEN(0)], &number, sizeof number);
  return sendmsg(socket_.get(), &ring.message, MSG_NOSIGNAL) >= 0;
}

// Most hosts have one namespace, and pay one call. On the others the first records are lost.
void Doorbell::Answer() {
  if (has_foreign_callers_) {
    for (std::size_t taken = 0; taken < kRingsAtOnce && TakeOneRing();) ++taken;
    return;
  }
  std::array<mmsghdr, kRingsAtOnce> rings{};
  recvmmsg(socket_.get(), rings.data(), rings.size(), 0, nullptr);
  has_foreign_callers_ = std::ranges::any_of(
      rings, [](const mmsghdr& ring) { return (ring.msg_hdr.msg_flags & MSG_TRUNC) != 0; });
}

// Anyone on the host can ring, and reading a stranger's file might block. So it looks first.
bool Doorbell::TakeOneRing() {
  Introduction peeked(Introduction::kForUser);
  if (recvmsg(socket_.get(), &peeked.message, MSG_PEEK) < 0) return false;
  const std::optional<ucred> sender = peeked.Passed<ucred>(SCM_CREDENTIALS);
  const bool trusted = sender && sender->uid == getuid();
  Introduction ring(Introduction::kForUser + (trusted ? Introduction::kForRecord : 0));
  if (recvmsg(socket_.get(), &ring.message, MSG_CMSG_CLOEXEC) < 0) return false;
  if (const std::optional<int> record = ring.Passed<int>(SCM_RIGHTS)) {
    Caller caller{ring.thread, Descriptor(*record)};
    std::erase_if(callers_, [&](const Caller& known) { return known.thread == ring.thread; });
    if (callers_.size() == kMostCallers) callers_.pop_front();
    callers_.push_back(std::move(caller));
  }
  return true;
}

const Descriptor* Doorbell::RecordOf(Neighbours::Thread thread) const {
  const auto found = std::ranges::find(callers_, thread, &Caller::thread);
  return found == callers_.end() ? nullptr : &found->record;
}

}  // namespace sluice::io
