// Which boxes of which arrays a put holds, or a get asks for.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/checksum.h"
#include "geometry/box_index.h"
#include "sluice/model.h"

namespace sluice::core {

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

// Layouts of one declaration, indexed by place. Steps share a tiling for as long as their
// decomposition repeats, so a layout is checked for overlap once, not once a step.
class Tiling {
 public:
  // Layouts are numbered from 0, in the order added.
  using Slot = std::uint32_t;
  // All that a put of a known layout needs, so that it takes one look-up and leaves the boxes cold.
  struct Tile {
    Slot slot = 0;
    std::uint64_t bytes = 0;
    std::uint64_t metadata_bytes = 0;  // The layout's, and its place's here.
  };
  using Visit = std::function<void(Slot slot, const Patch& patch)>;

  explicit Tiling(const Declaration& declaration);

  [[nodiscard]] std::size_t axes() const { return axes_; }
  [[nodiscard]] std::optional<Tile> Find(const Digest& layout) const {
    const auto found = tiles_.find(layout);
    return found != tiles_.end() ? std::optional(found->second) : std::nullopt;
  }
  [[nodiscard]] const Digest& DigestAt(Slot slot) const { return layouts_[slot].first; }
  [[nodiscard]] const std::shared_ptr<const Layout>& LayoutAt(Slot slot) const {
    return layouts_[slot].second;
  }
  Slot Add(const Digest& digest, std::shared_ptr<const Layout> layout,
           std::uint64_t metadata_bytes = 0);
  void ForEachOverlap(const Patch& patch, const Visit& visit) const;

 private:
  struct Entry {
    Slot slot = 0;
    std::uint32_t patch = 0;
  };

  std::size_t axes_;  // The arrays' numbers are one more axis.
  geometry::BoxIndex index_;
  std::vector<Entry> entries_;
  std::vector<std::pair<Digest, std::shared_ptr<const Layout>>> layouts_;
  boost::unordered_flat_map<Digest, Tile> tiles_;
};

}  // namespace sluice::core
