// What one fragment adds to an array's statistics. See docs/formats.md.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <limits>
#include <type_traits>

#include "wire/data_messages.h"

namespace sluice::summary {

using Elements = wire::ReadSelection::Elements;
using Part = wire::ReadSelection::Part;
using ElementBytes = std::array<std::byte, 8>;

struct Partial {
  std::uint32_t count = 0;
  std::int32_t exponent = 0;
  std::int64_t sum = 0;  // Times 2^exponent. It means nothing if a value is infinite.
  std::uint64_t least = std::numeric_limits<std::uint64_t>::max();  // As a key.
  std::uint64_t most = 0;
  // The part's bytes before its first whole element, and after its last.
  ElementBytes head{};
  ElementBytes tail{};
};
static_assert(sizeof(Partial) == wire::kSummaryBytes);

[[nodiscard]] inline std::size_t HeadBytes(const Part& part, std::size_t element_bytes) {
  return std::min(RoundUp(part.from, element_bytes), part.to) - part.from;
}

// Keys are in the order of their numbers, so extremes of any type are joined alike.
inline constexpr std::uint64_t kKeyOfZero = std::uint64_t{1} << 63U;

template <class T>
std::uint64_t KeyOf(T number) {
  if constexpr (std::is_floating_point_v<T>) {
    const auto bits = std::bit_cast<std::uint64_t>(static_cast<double>(number));
    return bits < kKeyOfZero ? bits ^ kKeyOfZero : ~bits;
  } else if constexpr (std::is_signed_v<T>) {
    return static_cast<std::uint64_t>(std::int64_t{number}) ^ kKeyOfZero;
  } else {
    return number;
  }
}

}  // namespace sluice::summary
