#include "migration/v2/protocol/layout.h"

#include <algorithm>

#include "base/text.h"
#include "geometry/box.h"
#include "migration/v2/protocol/listing.h"

namespace sluice::migration::v2 {

std::uint64_t Patch::array_bytes() const { return geometry::Elements(box.count) * element_bytes; }

void Append(Layout& layout, std::uint32_t array, std::uint32_t element_bytes, const Box& box) {
  if (!layout.empty()) {
    Patch& last = layout.back();
    if (last.first_array + last.arrays == array && last.element_bytes == element_bytes &&
        last.box == box) {
      ++last.arrays;
      return;
    }
  }
  layout.push_back({array, 1, element_bytes, box, BytesOf(layout)});
}

bool Matches(const Layout& layout, const Declaration& declaration) {
  std::uint64_t offset = 0;
  std::uint64_t pieces = 0;
  for (const Patch& patch : layout) {
    if (ListingOf(patch)) {
      return &patch == &layout.back() && patch.offset == offset &&
             !__builtin_add_overflow(offset, patch.array_bytes(), &offset);
    }
    pieces += patch.arrays;
    if (patch.arrays == 0 || patch.offset != offset || pieces > kMaxPieces ||
        std::uint64_t{patch.first_array} + patch.arrays > declaration.arrays.size()) {
      return false;
    }
    for (const ArraySpec& array :
         std::span(declaration.arrays).subspan(patch.first_array, patch.arrays)) {
      if (SizeOf(array.dtype) != patch.element_bytes || !geometry::Inside(patch.box, array.shape) ||
          patch.array_bytes() == 0 ||
          __builtin_add_overflow(offset, patch.array_bytes(), &offset)) {
        return false;
      }
    }
  }
  return true;
}

std::string DescribeOverlap(const Patch& a, const Patch& b, const Declaration& declaration) {
  if (IsListing(a)) return "the arrays that it put against index lists";
  return fmt::format("array {} {}",
                     Quoted(declaration.arrays[std::max(a.first_array, b.first_array)].name),
                     geometry::Describe(geometry::Intersect(a.box, b.box).value_or(a.box)));
}

}  // namespace sluice::migration::v2
