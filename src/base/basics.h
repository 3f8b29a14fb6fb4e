// Vocabulary that every layer uses: bytes, time, identifiers and failure.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <source_location>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "sluice/error.h"

namespace sluice {

using namespace std::chrono_literals;

using Bytes = std::vector<std::byte>;
using ByteView = std::span<const std::byte>;
using ByteSpan = std::span<std::byte>;

inline constexpr std::uint64_t kKiB = 1024;
inline constexpr std::uint64_t kMiB = 1024 * kKiB;
inline constexpr std::uint64_t kGiB = 1024 * kMiB;
inline constexpr std::size_t kCacheLineBytes = 64;

// Only ever monotonic time, and only from an io::Loop, so that the simulator can supply it.
using Instant = std::chrono::steady_clock::time_point;
using Duration = std::chrono::steady_clock::duration;

// Small and dense, so it indexes vectors.
using NodeId = std::uint16_t;
inline constexpr NodeId kNoNode = 0xFFFF;
inline constexpr std::size_t kMinNodes = 3;
inline constexpr std::size_t kMaxNodes = 4096;

// Position in the replicated log.
using LogIndex = std::uint64_t;

// Names one buffer for ever. The ledger counts them up from 1.
enum class Generation : std::uint64_t {};
// The rest are drawn at random by whoever they name, and are never 0.
enum class PutId : std::uint64_t {};        // one attempt to store a put
enum class Incarnation : std::uint64_t {};  // one run of a node's process
enum class SessionId : std::uint64_t {};    // one client, and its lease
enum class Token : std::uint64_t {};        // one writer, pin or rewind, so that repeats are known

constexpr std::uint64_t DivideUp(std::uint64_t value, std::uint64_t unit) {
  return (value + unit - 1) / unit;
}
constexpr std::uint64_t RoundUp(std::uint64_t value, std::uint64_t unit) {
  return DivideUp(value, unit) * unit;
}

// Converts to any Result: `return Fail(Code::kConflict, "step {} differs", step);`
template <class... Args>
[[nodiscard]] tl::unexpected<Error> Fail(Code code, fmt::format_string<Args...> format,
                                         Args&&... args) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}
[[nodiscard]] inline tl::unexpected<Error> Fail(Error error) {
  return tl::unexpected(std::move(error));
}

[[noreturn]] void Panic(std::string_view broken,
                        std::source_location where = std::source_location::current());

// Aborts, in release builds too. For our own invariants: bad input is an Error.
inline void Check(bool holds, std::string_view invariant,
                  std::source_location where = std::source_location::current()) {
  if (!holds) [[unlikely]] {
    Panic(invariant, where);
  }
}

}  // namespace sluice
