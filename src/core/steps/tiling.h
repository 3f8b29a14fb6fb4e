// Finds the puts of a step by the place of their boxes.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/checksum.h"
#include "geometry/box_index.h"
#include "protocol/layout.h"

namespace sluice::core {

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
    std::uint64_t table_bytes = 0;     // Of its listing, if it has one.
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
