#include "io/lending.h"

#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <optional>

namespace sluice::io {
namespace {

// A shorter span is cheaper to copy than to give a system call of its own,
constexpr std::size_t kLeastFileBytes = 32 * kKiB;
// or a pipe.
constexpr std::size_t kLeastMemoryBytes = 96 * kKiB;
// Takes a fragment of the usual size in one call.
constexpr int kPipeBytes = 256 * kKiB;

// splice has no MSG_NOSIGNAL, and this may be somebody else's program.
class HeldSigpipe {
 public:
  HeldSigpipe() {
    sigemptyset(&sigpipe_);
    sigaddset(&sigpipe_, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &sigpipe_, &before_);
    sigset_t pending;
    programs_own_ = sigismember(&before_, SIGPIPE) == 1 && sigpending(&pending) == 0 &&
                    sigismember(&pending, SIGPIPE) == 1;
  }
  HeldSigpipe(const HeldSigpipe&) = delete;
  HeldSigpipe& operator=(const HeldSigpipe&) = delete;
  ~HeldSigpipe() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

  // After a call that may have raised it.
  void Discard() const {
    constexpr timespec kNoWait{};
    if (!programs_own_) Uninterrupted([&] { return sigtimedwait(&sigpipe_, nullptr, &kNoWait); });
  }

 private:
  sigset_t sigpipe_{};
  sigset_t before_{};
  bool programs_own_ = false;  // One was pending already, and a second would merge with it.
};

// The bytes that a call moved.
template <class Call>
std::size_t Moved(Call call) {
  return std::max<ssize_t>(Uninterrupted(call), 0);
}

void Skip(iovec& part, std::size_t bytes) {
  part = {static_cast<std::byte*>(part.iov_base) + bytes, part.iov_len - bytes};
}

// Where `part` is in the lender's file, if it is to be lent from there.
std::optional<off_t> OffsetIn(const MappedFile* lender, const iovec& part) {
  if (lender == nullptr || part.iov_len < kLeastFileBytes) return std::nullopt;
  const std::uintptr_t offset = reinterpret_cast<std::uintptr_t>(part.iov_base) -
                                reinterpret_cast<std::uintptr_t>(lender->bytes().data());
  if (offset >= lender->bytes().size()) return std::nullopt;
  return static_cast<off_t>(offset);
}

}  // namespace

bool Pipe::Open() {
  if (inlet_) return true;
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) < 0) return false;
  outlet_ = Descriptor(ends[0]);
  inlet_ = Descriptor(ends[1]);
  // Past the user's pipe-user-pages-soft it stays at 8 KiB, through which lending costs twice a
  // copy.
  if (fcntl(inlet_.get(), F_SETPIPE_SZ, kPipeBytes) < 0) Close();
  return static_cast<bool>(inlet_);
}

std::size_t Pipe::Lend(const Descriptor& socket, iovec part, bool more) {
  if (!Open()) return 0;
  const HeldSigpipe sigpipe;
  const std::size_t length = part.iov_len;
  while (part.iov_len > 0) {
    const std::size_t piped = Moved([&] { return vmsplice(inlet_.get(), &part, 1, 0); });
    if (piped == 0) break;
    const unsigned flags = more || piped < part.iov_len ? SPLICE_F_MORE : 0;
    const std::size_t sent =
        Moved([&] { return splice(outlet_.get(), nullptr, socket.get(), nullptr, piped, flags); });
    Skip(part, sent);
    if (sent < piped) {
      sigpipe.Discard();
      Close();  // That takes back what the socket had no room for.
      break;
    }
  }
  return length - part.iov_len;
}

std::size_t SendSome(const Descriptor& socket, Segments& segments, const MappedFile* lender,
                     Pipe& pipe) {
  const std::span<iovec> parts = segments.parts();
  const auto from_memory = [&](std::size_t index) {
    return segments.lendable(index) && parts[index].iov_len >= kLeastMemoryBytes;
  };
  std::size_t total = 0;
  for (std::size_t first = 0, end = 0; first < parts.size(); first = end) {
    end = first + 1;
    iovec& part = parts[first];
    std::size_t lent = 0;
    if (std::optional<off_t> offset = OffsetIn(lender, part)) {
      lent = Moved(
          [&] { return sendfile(socket.get(), lender->descriptor(), &*offset, part.iov_len); });
    } else if (from_memory(first)) {
      lent = pipe.Lend(socket, part, end < parts.size());
    }
    total += lent;
    Skip(part, lent);
    if (part.iov_len == 0) continue;

    // Containers may forbid lending, and some memory cannot be lent. Only this shows a full socket.
    std::size_t offered = part.iov_len;
    for (; end < parts.size() && !OffsetIn(lender, parts[end]) && !from_memory(end); ++end) {
      offered += parts[end].iov_len;
    }
    const msghdr message{.msg_iov = &part, .msg_iovlen = end - first};
    const int flags = MSG_NOSIGNAL | (end < parts.size() ? MSG_MORE : 0);
    const std::size_t copied = Moved([&] { return sendmsg(socket.get(), &message, flags); });
    total += copied;
    if (copied < offered) break;
  }
  return total;
}

}  // namespace sluice::io
