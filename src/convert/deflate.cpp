#include "convert/deflate.h"

#include <bit>

namespace sluice::convert {
namespace {

// The first bytes of all elements, then the second bytes, and so on.
template <std::size_t kSize>
void Shuffle(ByteView values, ByteSpan planes) {
  const std::size_t count = values.size() / kSize;
  const std::byte* __restrict const from = values.data();
  std::byte* __restrict const to = planes.data();
  for (std::size_t each = 0; each < count; ++each) {
    for (std::size_t plane = 0; plane < kSize; ++plane)
      to[plane * count + each] = from[each * kSize + plane];
  }
}

}  // namespace

ByteView Deflate(const Libraries& libraries, ByteView values, std::size_t element, int level,
                 ByteSpan scratch) {
  if (level == 0) return values;
  constexpr std::array kBySize{Shuffle<1>, Shuffle<2>, Shuffle<4>, Shuffle<8>};
  const ByteSpan planes = scratch.first(values.size());
  const ByteSpan rest = scratch.subspan(RoundUp(values.size(), 64));
  kBySize.at(std::countr_zero(element))(values, planes);
  std::size_t length = rest.size();
  if (libraries.compress2(rest.data(), &length, planes.data(), planes.size(), level) != 0)
    throw std::bad_alloc();
  return rest.first(length);
}

}  // namespace sluice::convert
