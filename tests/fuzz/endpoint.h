// One end of a channel, which keeps what it receives.
#pragma once

#include <deque>
#include <optional>

#include "io/loop.h"

namespace sluice::fuzz {

class Endpoint final : public io::Receiver {
 public:
  struct Received {
    Bytes head;
    Bytes body;
  };

  explicit Endpoint(std::unique_ptr<io::Channel> channel) : channel_(std::move(channel)) {
    channel_->Start(*this);
  }

  void Send(Bytes head, Bytes body = {}) {
    const auto owner = std::make_shared<const Bytes>(std::move(body));
    channel_->Send({std::move(head), {*owner}, owner});
  }

  std::deque<Received> frames;
  std::optional<Error> closed;

 private:
  io::Landing OnHead(ByteView head, std::size_t body_bytes) override {
    frames.push_back({{head.begin(), head.end()}, Bytes(body_bytes)});
    return {frames.back().body};
  }
  void OnClosed(const Error& why) override { closed = why; }

  std::unique_ptr<io::Channel> channel_;
};

}  // namespace sluice::fuzz
