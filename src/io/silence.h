// How long the peer of a connection has shown no life, by sending anything or by taking a backlog.
#pragma once

#include "io/loop.h"

namespace sluice::io {

class Silence {
 public:
  Silence() = default;
  // A shorter queue than this shows no life by shrinking.
  explicit Silence(std::size_t least_backlog) : least_backlog_(least_backlog) {}

  // `awake` is the time since the last call, less any in which this process did not run: answers
  // may be waiting unread, and that is not the peer's fault. With no channel, the silence goes on.
  Duration Listen(const Channel* channel, Duration awake) {
    const std::uint64_t received = channel != nullptr ? channel->ReceivedBytes() : 0;
    const std::size_t unsent = channel != nullptr ? channel->UnsentBytes() : 0;
    const bool took = unsent < unsent_ && unsent_ >= least_backlog_;
    length_ = received > received_ || took ? Duration() : length_ + awake;
    received_ = received;
    unsent_ = unsent;
    return length_;
  }
  // Nothing was expected of the peer until now.
  void End() { length_ = {}; }
  // The next channel is another, to the same peer.
  void ForgetChannel() { received_ = unsent_ = 0; }

  [[nodiscard]] Duration length() const { return length_; }

 private:
  std::size_t least_backlog_ = 0;
  Duration length_{};
  std::uint64_t received_ = 0;
  std::size_t unsent_ = 0;
};

}  // namespace sluice::io
