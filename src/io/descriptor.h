// What every system call here needs: an owned descriptor, a retry on EINTR, and errno in words.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

namespace sluice::io {

class Descriptor {
 public:
  Descriptor() = default;
  // A program that has closed its standard streams may still print to their numbers, or replace
  // them. So none of those is kept.
  explicit Descriptor(int fd) : fd_(fd) {
    if (fd < 0 || fd > STDERR_FILENO) return;
    fd_ = fcntl(fd, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
    close(fd);
  }
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor() {
    if (fd_ >= 0) close(fd_);
  }

  explicit operator bool() const { return fd_ >= 0; }
  [[nodiscard]] int get() const { return fd_; }
  // False if that reports the failure of an earlier write.
  [[nodiscard]] bool Close() { return close(std::exchange(fd_, -1)) == 0; }
  void KeepOpenUntilExit() && { fd_ = -1; }

 private:
  int fd_ = -1;
};

// The host program's signal handlers may interrupt any call.
template <class Call>
auto Uninterrupted(Call call) {
  auto result = call();
  while (result < 0 && errno == EINTR) result = call();
  return result;
}

inline std::string ErrnoText(int error = errno) { return std::generic_category().message(error); }

}  // namespace sluice::io
