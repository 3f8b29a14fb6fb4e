// Which boxes of which arrays a put holds, or a get asks for.
#pragma once

#include <string>
#include <vector>

#include "sluice/model.h"

namespace sluice::migration::v2 {

// The same non-empty box of consecutive arrays with elements of one size. A rank's tile of 400
// fields is one patch, so metadata follows the decomposition, not the number of arrays.
struct Patch {
  std::uint32_t first_array = 0;
  std::uint32_t arrays = 1;
  std::uint32_t element_bytes = 0;
  Box box;
  std::uint64_t offset = 0;  // In the put, where the arrays follow one another, packed.

  [[nodiscard]] std::uint64_t array_bytes() const;
  [[nodiscard]] std::uint64_t end() const { return offset + arrays * array_bytes(); }
  bool operator==(const Patch&) const = default;
};

using Layout = std::vector<Patch>;

// Adds a non-empty box of one array, extending the last patch if it can.
void Append(Layout& layout, std::uint32_t array, std::uint32_t element_bytes, const Box& box);
[[nodiscard]] inline std::uint64_t BytesOf(const Layout& layout) {
  return layout.empty() ? 0 : layout.back().end();
}
// Whether Append could have made this layout from boxes of the declared arrays. Safe on any input.
[[nodiscard]] bool Matches(const Layout& layout, const Declaration& declaration);
// "array 'temp' [0:4, 8:12]": where two patches that overlap first do so.
[[nodiscard]] std::string DescribeOverlap(const Patch& a, const Patch& b,
                                          const Declaration& declaration);

}  // namespace sluice::migration::v2
