// One connection to a gateway. Once the client has left it, it still takes the reasons why requests
// are held: behind a long queue, those arrive before a new connection could even be made.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "io/loop.h"

namespace sluice::client {

class GatewayConnection final : private io::Receiver {
 public:
  using OnHeld = std::function<void(Error)>;

  // `user` may destroy it in any call.
  GatewayConnection(std::unique_ptr<io::Channel> channel, io::Receiver& user);

  [[nodiscard]] io::Channel& channel() const { return *channel_; }
  // Its user hears nothing more, and has no more use of its channel. `listeners` is by request.
  void Leave(std::map<std::uint64_t, OnHeld> listeners);

 private:
  io::Landing OnHead(ByteView head, std::size_t body_bytes) override;
  void OnClosed(const Error& why) override;

  std::unique_ptr<io::Channel> channel_;
  io::Receiver* user_;
  std::map<std::uint64_t, OnHeld> listeners_;
};

}  // namespace sluice::client
