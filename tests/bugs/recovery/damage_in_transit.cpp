// Preloaded, this damages the length of the first "ocean" that arrives while the file $FAULT
// exists, and then deletes that file.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

// NOLINTNEXTLINE(readability-*): libc's name.
extern "C" ssize_t recvmsg(int socket, msghdr* message, int flags) {
  const ssize_t received = syscall(SYS_recvmsg, socket, message, flags);
  std::size_t left = std::max<ssize_t>(received, 0);
  for (std::size_t part = 0; part < message->msg_iovlen && left > 0; ++part) {
    const iovec& into = message->msg_iov[part];
    const std::size_t length = std::min(left, into.iov_len);
    auto* const found = static_cast<char*>(memmem(into.iov_base, length, "\5ocean", 6));
    const char* const fault = std::getenv("FAULT");  // NOLINT(concurrency-*): nobody sets any.
    if (found != nullptr && fault != nullptr && unlink(fault) == 0) *found = '\xff';
    left -= length;
  }
  return received;
}
