// One end of a channel, which keeps all that it receives.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "io/loop.h"
#include "sim/fakes/rng.h"

namespace sluice::io {

inline Bytes BytesOf(std::string_view text) {
  const ByteView bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

inline Bytes Pattern(std::size_t length) {
  sim::Rng rng(length);
  Bytes bytes(length);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(rng.Next());
  return bytes;
}

struct Recorder final : Receiver {
  void Adopt(std::unique_ptr<Channel> adopted) {
    channel = std::move(adopted);
    channel->Start(*this);
  }

  Landing OnHead(ByteView head, std::size_t body_bytes) override {
    heads.emplace_back(reinterpret_cast<const char*>(head.data()), head.size());
    const bool skip = heads.back() == "skip";
    arriving.assign(skip ? 0 : body_bytes, std::byte{});
    if (heads.back() == "hang up") channel.reset();
    if (arriving.empty()) return {};
    return {ByteSpan(arriving).first(body_bytes / 3), ByteSpan(arriving).subspan(body_bytes / 3)};
  }
  bool MayGather(std::size_t head_bytes) override {
    long_heads.push_back(head_bytes);
    return may_gather;
  }
  void OnBody() override { bodies.push_back(std::move(arriving)); }
  void OnClosed(const Error& why) override {
    closed = why;
    channel.reset();
  }

  bool may_gather = true;
  std::vector<std::size_t> long_heads;
  std::vector<std::string> heads;
  std::vector<Bytes> bodies;
  Bytes arriving;
  std::optional<Error> closed;
  std::unique_ptr<Channel> channel;
};

}  // namespace sluice::io
