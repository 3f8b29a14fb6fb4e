#include "transfer/converted.h"

#include <algorithm>
#include <array>

namespace sluice::transfer {

void Converted::Gather(const std::byte* base, std::uint64_t from, ByteSpan out) const {
  const std::size_t given = conversion.in_bytes();
  const std::size_t stored = conversion.out_bytes();
  std::array<std::byte, 8 * kKiB> chunk;  // NOLINT: written before it is read
  const auto convert = [&](std::uint64_t element, ByteSpan elements) {
    const ByteSpan in = ByteSpan(chunk).first(elements.size() / stored * given);
    geometry::Gather(base, source, element * given, in);
    conversion.Apply(in, elements);
  };
  for (std::size_t made = 0; !out.empty(); from += made, out = out.subspan(made)) {
    if (from % stored == 0 && out.size() >= stored) {
      made = std::min(out.size() / stored, chunk.size() / given) * stored;
      convert(from / stored, out.first(made));
    } else {
      std::array<std::byte, sizeof(double)> element{};
      convert(from / stored, ByteSpan(element).first(stored));
      made = std::min(stored - from % stored, out.size());
      std::ranges::copy(ByteView(element).subspan(from % stored, made), out.begin());
    }
  }
}

}  // namespace sluice::transfer
