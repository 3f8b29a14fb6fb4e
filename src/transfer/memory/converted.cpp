#include "transfer/memory/converted.h"

#include <algorithm>
#include <array>

#include "base/text.h"

namespace sluice::transfer {

void Converted::Gather(const std::byte* base, std::uint64_t from, ByteSpan out) const {
  const std::size_t given = conversion.in_bytes();
  const std::size_t stored = conversion.out_bytes();
  std::array<std::byte, 8 * kKiB> chunk;  // NOLINT: written before it is read
  const auto convert = [&](std::uint64_t element, ByteSpan elements) {
    const ByteSpan in = ByteSpan(chunk).first(elements.size() / stored * given);
    geometry::Gather(base, source, element * given, in);
    if (!conversion.Apply(in, elements)) overflowed = true;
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

Status Converted::TakeOverflow() const {
  if (!overflowed.exchange(false)) return {};
  const DType to = conversion.to();
  return Fail(Code::kInvalidArgument,
              "array {} has a value that is too large for {}, which ends at {}: use {}, or declare "
              "it as the fill value or `missing_value` if it marks missing data",
              Quoted(array), DTypeName(to), to == DType::kFloat16 ? "65504" : "3.4e38",
              to == DType::kFloat16 ? "bfloat16 or float32" : "float64");
}

}  // namespace sluice::transfer
