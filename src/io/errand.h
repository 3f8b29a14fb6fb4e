// A short send that a channel leaves to another thread. Internal to this layer.
#pragma once

#include <mutex>
#include <optional>

#include "base/basics.h"
#include "io/descriptor.h"

namespace sluice::io {

// It is made once, by whichever thread gets to it first. So the channel never waits for a sender
// that has yet to start, and its later bytes cannot overtake these.
class Errand {
 public:
  // The socket must stay open until Run or TryRun has returned bytes.
  Errand(const Descriptor& socket, Bytes bytes) : socket_(socket.get()), bytes_(std::move(bytes)) {}

  // Returns the bytes that the socket did not take.
  ByteView Run();
  // The same, or nothing while another thread is making the send.
  std::optional<ByteView> TryRun();

 private:
  ByteView SendOnce();

  const int socket_;
  const Bytes bytes_;
  std::mutex mutex_;
  std::optional<std::size_t> sent_;
};

}  // namespace sluice::io
