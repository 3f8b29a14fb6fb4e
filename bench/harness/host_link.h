// What hosts say to their coordinator, and it to them.
#pragma once

#include <functional>
#include <thread>
#include <variant>

#include "base/codec.h"
#include "harness/hosts.h"
#include "io/loop.h"

namespace sluice::bench {

struct Hello {
  Digest workload;
  std::uint32_t hosts = 0;
  std::uint32_t host_index = 0;
};
struct Welcome {
  std::string stream;
};
// A follower sends one, and the coordinator answers with its own time.
struct Clock {
  Nanos now = 0;
};
struct Joined {};
struct Verdict {
  std::optional<std::string> failure;
};
// Levels go both ways: a host's own up, and the run's down. Either end may give a Verdict.
using HostMessage =
    std::variant<Hello, Welcome, Clock, Joined, Levels, std::vector<StepRecord>, Verdict>;

class HostLink final : io::Receiver {
 public:
  // The link must outlive both callbacks' calls.
  HostLink(std::unique_ptr<io::Channel> channel, std::function<void(HostMessage)> on_message,
           std::function<void(const Error&)> on_closed)
      : channel_(std::move(channel)),
        on_message_(std::move(on_message)),
        on_closed_(std::move(on_closed)) {
    channel_->Limit(kGiB, 0);
    channel_->Start(*this);
  }

  [[nodiscard]] bool IsOpen() const { return channel_ != nullptr; }
  void Send(const HostMessage& message) {
    if (channel_) channel_->Send({.head = Encode(message)});
  }

 private:
  io::Landing OnHead(ByteView head, std::size_t /*body_bytes*/) override {
    if (Result<HostMessage> message = Decode<HostMessage>(head)) {
      on_message_(*std::move(message));
    } else {
      OnClosed(message.error());
    }
    return {};
  }

  void OnClosed(const Error& why) override {
    on_closed_(why);
    channel_.reset();
  }

  std::unique_ptr<io::Channel> channel_;
  std::function<void(HostMessage)> on_message_;
  std::function<void(const Error&)> on_closed_;
};

// A thread that has `loop` call `on_change` whenever this host's levels move. Destroying it stops
// the board.
[[nodiscard]] inline std::jthread RelayLevels(const Board& board, io::Loop& loop,
                                              std::function<void(const Levels&)> on_change) {
  return std::jthread([&board, &loop, on_change](const std::stop_token& stop) {
    const std::stop_callback wake(stop, [&board] { board.Stop(); });
    for (std::optional<Levels> levels; (levels = board.AwaitLocalChange(levels));) {
      loop.Post([on_change, now = *levels] { on_change(now); });
    }
  });
}

}  // namespace sluice::bench
