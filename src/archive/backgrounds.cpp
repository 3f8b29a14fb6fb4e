#include "archive/backgrounds.h"

#include <algorithm>
#include <cstring>
#include <limits>

#include "archive/with_type.h"
#include "protocol/declaration.h"

namespace sluice::archive {
namespace {

// xarray compares as float64, which tells only integers below 2^53 from their neighbours.
template <std::integral T>
constexpr T kHighest = std::min<std::uint64_t>(std::numeric_limits<T>::max(), (1ULL << 53U) - 1);

}  // namespace

Background::Background(const Manifest& manifest, std::size_t array)
    : dtype_(manifest.declaration.arrays[array].dtype) {
  const ArraySpec& spec = manifest.declaration.arrays[array];
  // A declared fill value marks what is missing, unless it is zero, which may well be data.
  if (std::ranges::any_of(spec.fill, [](std::byte part) { return part != std::byte{}; })) {
    fixed_ = spec.fill;
  } else if (manifest.FilledBytes(array) != core::ArrayBytes(spec)) {
    fixed_ = WithType(dtype_, []<class T>(T) -> Bytes {
      if constexpr (!std::integral<T>) return FillValue(T(std::numeric_limits<float>::quiet_NaN()));
      return {};
    });
    searches_ = fixed_.empty();
  }
}

void Background::Avoid(ByteView elements) {
  taken_ |= WithType(dtype_, [&]<class T>(T value) {
    std::bitset<kCandidates> seen;
    if constexpr (std::integral<T>) {
      for (std::size_t at = 0; at < elements.size(); at += sizeof value) {
        std::memcpy(&value, &elements[at], sizeof value);
        const std::uint64_t below = std::uint64_t{kHighest<T>} - static_cast<std::uint64_t>(value);
        if (below < kCandidates) seen[below] = true;
      }
    }
    return seen;
  });
}

Bytes Background::Element() const {
  if (!searches_) return fixed_;
  return WithType(dtype_, [&]<class T>(T) -> Bytes {
    if constexpr (std::integral<T>) {
      const std::size_t candidates = sizeof(T) == 1 ? 256 : kCandidates;
      for (std::size_t below = 0; below < candidates; ++below) {
        if (!taken_[below]) return FillValue(static_cast<T>(kHighest<T> - below));
      }
    }
    return {};
  });
}

}  // namespace sluice::archive
