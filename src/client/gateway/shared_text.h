// A short message in memory that a host's processes share. Any of them may write it at any time,
// or stop halfway, so a reader gets it whole or not at all.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <optional>

#include "base/checksum.h"
#include "base/codec.h"

namespace sluice::client {

template <class T, std::size_t kMostBytes = 192>
class SharedText {
 public:
  // False if it is too long.
  bool Write(const T& value) {
    const Bytes bytes = Encode(value);
    if (bytes.size() > sizeof(Text)) return false;
    Text text{};
    std::ranges::copy(bytes, std::as_writable_bytes(std::span(text)).begin());
    for (std::size_t i = 0; i < text.size(); ++i)
      text_[i].store(text[i], std::memory_order_relaxed);
    length_ = bytes.size();
    sum_ = DigestOf(bytes).low;
    return true;
  }

  [[nodiscard]] std::optional<T> Read() const {
    const std::uint64_t sum = sum_;
    Text text;
    for (std::size_t i = 0; i < text.size(); ++i)
      text[i] = text_[i].load(std::memory_order_relaxed);
    const ByteView bytes = std::as_bytes(std::span(text)).first(std::min(size(), sizeof text));
    if (DigestOf(bytes).low != sum) return std::nullopt;
    Result<T> value = Decode<T>(bytes);
    if (!value) return std::nullopt;
    return *std::move(value);
  }

  [[nodiscard]] std::size_t size() const { return length_; }

 private:
  using Text = std::array<std::uint64_t, kMostBytes / sizeof(std::uint64_t)>;

  std::atomic<std::uint64_t> sum_;
  std::atomic<std::uint64_t> length_;
  std::array<std::atomic<std::uint64_t>, std::tuple_size_v<Text>> text_;
};

}  // namespace sluice::client
