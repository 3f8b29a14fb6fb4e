// Finds the puts of a step by the place of their boxes.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/records/boxes.h"
#include "core/records/place_table.h"

namespace sluice::core {

// Layouts of one declaration that do not overlap, indexed by place. Steps share a tiling for as
// long as their decomposition repeats, so a layout is checked for overlap once, not once a step.
class Tiling {
 public:
  // Layouts are numbered from 0, in the order added.
  using Slot = std::uint32_t;
  // All that a put of a known layout needs, so that it takes one look-up and leaves the boxes cold.
  struct Tile {
    Slot slot = 0;
    std::uint64_t bytes = 0;
    std::uint64_t metadata_bytes = 0;  // With the lists that it was the first here to use.
    std::uint64_t table_bytes = 0;     // Of its listing, if it has one.
  };
  // All that a snapshot needs.
  struct Saved {
    std::uint32_t axes = 0;  // The arrays' numbers make one.
    Bytes outlines;          // Each as a byte string.
  };
  // What adding a layout takes, beyond its outline.
  struct Addition {
    std::uint64_t indexed_boxes = 0;
    std::uint64_t uses_of_lists = 0;
    std::map<Digest, BoxListPtr> new_lists{};
  };
  using Visit = std::function<void(Slot slot, const Patch& patch)>;

  [[nodiscard]] static std::uint32_t AxesFor(const Declaration& declaration);

  explicit Tiling(const Declaration& declaration);
  Tiling(std::shared_ptr<Saved> saved, const Boxes::FindList& find);

  [[nodiscard]] const std::shared_ptr<Saved>& saved() const { return saved_; }
  [[nodiscard]] std::size_t axes() const { return saved_->axes; }
  [[nodiscard]] std::size_t size() const { return layouts_.size(); }
  [[nodiscard]] std::optional<Tile> Find(const Digest& layout) const;
  // The two loads that Find would wait for, one after the other. The second guesses the slot.
  void PrefetchBucket(const Digest& layout) const { by_digest_.Prefetch(layout.low); }
  [[nodiscard]] std::optional<Slot> PrefetchTile(const Digest& layout) const {
    return by_digest_.Find(layout.low, [this](Slot slot) {
      StartLoading(&layouts_[slot]);
      StartLoading(&layouts_[slot].metadata_bytes);
      return true;
    });
  }
  [[nodiscard]] const Digest& DigestAt(Slot slot) const { return layouts_[slot].digest; }
  [[nodiscard]] std::uint64_t MetadataAt(Slot slot) const { return layouts_[slot].metadata_bytes; }
  [[nodiscard]] ByteView OutlineAt(Slot slot) const;
  [[nodiscard]] Boxes BoxesAt(Slot slot) const;
  [[nodiscard]] std::optional<Patch> ListingAt(Slot slot) const;
  [[nodiscard]] std::vector<Digest> Lists() const;

  [[nodiscard]] Addition AdditionOf(const Boxes& boxes) const;
  Slot Add(const Boxes& boxes);

  // Each stored patch that meets the box in any of the arrays [first, end).
  void ForEachOverlap(std::uint32_t first, std::uint32_t end, const Box& box,
                      const Visit& visit) const;
  // One of the cutting's boxes that overlaps a stored patch, if any does.
  [[nodiscard]] std::optional<std::uint32_t> FindOverlap(const Cutting& cutting) const;
  // ForEachOverlap in pieces, by the boxes' places in the index, which are the same on every
  // replica. It begins at `from`, and takes its work from `effort`, at 1 a patch. If that runs out,
  // it gives the place at which to go on.
  [[nodiscard]] std::optional<std::uint32_t> ForSomeOverlaps(const Patch& wanted,
                                                             std::uint32_t from,
                                                             std::int64_t& effort,
                                                             const Visit& visit) const;
  [[nodiscard]] std::size_t indexed_boxes() const { return indexed_.size(); }

 private:
  static constexpr std::uint32_t kLongTable = (1U << 31U) - 1;

  struct Entry {
    Digest digest;
    std::uint64_t bytes = 0;
    std::uint64_t start = 0;  // In the outlines.
    std::uint32_t metadata_bytes = 0;
    std::uint32_t has_listing : 1 = 0;
    std::uint32_t table_bytes : 31 = 0;  // Of that. At kLongTable, only the outline says.
  };
  // A part of a layout, or else one box of a list that is indexed for some parts.
  struct Indexed {
    std::uint32_t owner = 0;  // A slot, or a place in `users_`.
    std::uint32_t at : 31 = 0;
    std::uint32_t of_list : 1 = 0;
  };
  struct Use {
    Slot slot = 0;
    std::uint32_t at = 0;
    std::uint32_t first_array = 0;
    std::uint32_t end_array = 0;
  };
  // A list is indexed once for the arrays of its first use, and once more for all its other uses.
  struct Known {
    BoxListPtr list;
    std::optional<std::uint32_t> other_users;
  };

  // A list is met once for each box, so it is opened only the first time.
  using Opened = boost::unordered_flat_map<const Use*, Cutting>;

  void VisitIndexed(Indexed found, std::uint32_t first, std::uint32_t end, Opened& opened,
                    const Visit& visit) const;
  [[nodiscard]] Cutting CuttingAt(Slot slot, std::uint32_t at) const;
  Slot Index(const Boxes& boxes, std::uint64_t start);
  void IndexUse(const Cutting& cutting, Slot slot);

  std::shared_ptr<Saved> saved_;
  std::vector<Entry> layouts_;
  PlaceTable by_digest_;
  geometry::BoxIndex index_;
  std::vector<Indexed> indexed_;  // As `index_` numbers them.
  std::map<Digest, Known> lists_;
  std::vector<std::vector<Use>> users_;
};

}  // namespace sluice::core
