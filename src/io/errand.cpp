#include "io/errand.h"

#include <sys/socket.h>

#include <algorithm>

namespace sluice::io {

ByteView Errand::Run() {
  const std::scoped_lock lock(mutex_);
  return SendOnce();
}

std::optional<ByteView> Errand::TryRun() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return std::nullopt;
  return SendOnce();
}

ByteView Errand::SendOnce() {
  if (!sent_) {
    const ssize_t sent =
        Uninterrupted([this] { return send(socket_, bytes_.data(), bytes_.size(), MSG_NOSIGNAL); });
    sent_ = std::max<ssize_t>(sent, 0);
  }
  return ByteView(bytes_).subspan(*sent_);
}

}  // namespace sluice::io
