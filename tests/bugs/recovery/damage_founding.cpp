// Preloaded, this flips a bit in the last of the bytes that the file $FAULT has, when those next
// arrive, and then deletes that file.
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>

// NOLINTNEXTLINE(readability-*): libc's name.
extern "C" ssize_t recvmsg(int socket, msghdr* message, int flags) {
  const ssize_t received = syscall(SYS_recvmsg, socket, message, flags);
  const char* const fault = std::getenv("FAULT");  // NOLINT(concurrency-*): nobody sets any.
  const int file = received > 0 && fault != nullptr ? open(fault, O_RDONLY | O_CLOEXEC) : -1;
  if (file < 0) return received;
  std::array<char, 64> wanted{};
  const ssize_t length = read(file, wanted.data(), wanted.size());
  close(file);
  if (length <= 0) return received;
  const iovec& into = message->msg_iov[0];
  const std::size_t filled = std::min<std::size_t>(received, into.iov_len);
  auto* const found = static_cast<char*>(memmem(into.iov_base, filled, wanted.data(), length));
  if (found != nullptr && unlink(fault) == 0) found[length - 1] ^= 1;
  return received;
}
