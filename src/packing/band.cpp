#include "packing/band.h"

#include <algorithm>
#include <cstring>

namespace sluice::packing {
namespace {

// Narrower strips are slower, and their edges cost more than their levels gain.
constexpr std::uint64_t kLeastStripElements = 24;
constexpr std::uint64_t kMostRowBytes = 32 * kKiB;

void ForEachRun(const Strip& strip, auto visit) {
  std::size_t done = 0;
  for (std::int64_t start = strip.first; start < strip.end; start += strip.pitch) {
    const std::int64_t from = std::max(start, strip.begin);
    const std::int64_t bytes = std::min(start + strip.width, strip.end) - from;
    if (bytes <= 0) continue;
    visit(from - strip.begin, done, bytes);
    done += bytes;
  }
}

}  // namespace

std::size_t Strip::bytes() const {
  const auto before = [this](std::int64_t offset) {
    const std::int64_t ahead = std::max<std::int64_t>(offset - first, 0);
    return ahead / pitch * width + std::min(ahead % pitch, width);
  };
  return before(end) - before(begin);
}

bool Strip::Crosses(std::int64_t offset, std::uint64_t bytes) const {
  const std::int64_t past = (offset % pitch - first % pitch + 2 * pitch) % pitch;
  return past < width || bytes > static_cast<std::uint64_t>(pitch - past);
}

void Strip::Gather(ByteView band, ByteSpan out) const {
  ForEachRun(*this, [&](std::size_t in_band, std::size_t in_strip, std::size_t bytes) {
    std::memcpy(&out[in_strip], &band[in_band], bytes);
  });
}

void Strip::Scatter(ByteView in, ByteSpan band) const {
  ForEachRun(*this, [&](std::size_t in_band, std::size_t in_strip, std::size_t bytes) {
    std::memcpy(&band[in_band], &in[in_strip], bytes);
  });
}

std::size_t Band::MostElements(const Grid& grid) {
  const std::size_t element = SizeOf(grid.dtype);
  const std::uint64_t strips = grid.row / kLeastStripElements;
  if (strips < 2 || grid.row > kMostRowBytes / element) return 0;
  const std::size_t rows = kMaxBlockBytes / element / DivideUp(grid.row, strips);
  return std::min(rows * grid.row, kMaxBandBytes / element);
}

Band Band::Of(const Grid& grid, std::uint64_t before, std::size_t elements) {
  const std::size_t element = SizeOf(grid.dtype);
  const std::size_t widest = kMaxBlockBytes / element / DivideUp(elements, grid.row);
  return {.bytes = static_cast<std::uint32_t>(elements * element),
          .row = static_cast<std::uint16_t>(grid.row),
          .into_row = static_cast<std::uint16_t>(before % grid.row),
          .element_bytes = static_cast<std::uint16_t>(element),
          .strips = static_cast<std::uint16_t>(DivideUp(grid.row, widest))};
}

bool Band::IsSound() const {
  return bytes <= kMaxBandBytes && into_row < row && element_bytes > 0 && strips > 0 &&
         strips <= row;
}

Strip Band::StripAt(std::int64_t begin, std::size_t index) const {
  const auto edge = [this](std::size_t at) { return static_cast<std::int64_t>(at * row / strips); };
  return {begin, begin + bytes, begin + (edge(index) - into_row) * element_bytes,
          (edge(index + 1) - edge(index)) * element_bytes, std::int64_t{row} * element_bytes};
}

}  // namespace sluice::packing
