// A packed layout, opened for the ledger's checks and searches.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "geometry/box_index.h"
#include "protocol/packed_layout.h"

namespace sluice::core {

// Two or more boxes. It is held once, whichever arrays, puts and steps are cut by it.
struct BoxList {
  struct Lookups {
    std::vector<std::uint32_t> starts;           // In `packed`.
    std::vector<std::uint64_t> elements_before;  // Of each box, and of the list's end.
    Box reach;                                   // From the origin, over all the boxes.
  };

  Bytes packed;
  Unsaved<Lookups> lookups;

  // Null if it is malformed.
  [[nodiscard]] static std::shared_ptr<const BoxList> Open(Bytes packed);

  [[nodiscard]] std::uint32_t size() const { return lookups->starts.size(); }
  [[nodiscard]] Box operator[](std::uint32_t index) const;
  // Two of its boxes that overlap, if any do.
  [[nodiscard]] std::optional<std::pair<std::uint32_t, std::uint32_t>> FindOverlap() const;
};
using BoxListPtr = std::shared_ptr<const BoxList>;

// Some boxes, and the arrays that are cut by them.
struct Cutting {
  LayoutPart part;
  BoxListPtr list;       // If the part names one.
  std::uint32_t at = 0;  // Where the part starts in its outline.

  [[nodiscard]] std::uint32_t boxes() const { return list ? list->size() : 1; }
  [[nodiscard]] Box BoxAt(std::uint32_t index) const { return list ? (*list)[index] : part.box; }
  [[nodiscard]] std::uint32_t first_array() const { return part.runs.front().first_array; }
  [[nodiscard]] std::uint32_t end_array() const { return part.runs.back().end_array(); }
  // The patches that one of the boxes makes, of those that have arrays in [first, end).
  void ForEachPatch(std::uint32_t index, std::uint32_t first, std::uint32_t end,
                    const std::function<void(const Patch&)>& visit) const;
};

struct Boxes {
  using FindList = std::function<BoxListPtr(const Digest&)>;

  Bytes outline;
  std::vector<Cutting> cuttings;
  std::optional<Patch> listing;
  std::uint64_t bytes = 0;

  // Nothing unless Pack could have made it, and `find` has its lists. Safe on any input.
  [[nodiscard]] static std::optional<Boxes> Open(Bytes outline, const FindList& find);

  [[nodiscard]] bool Suit(const Declaration& declaration) const;
  [[nodiscard]] std::uint64_t table_bytes() const;
  [[nodiscard]] Patch FirstPatch() const;
  // The layout of a put with only its boxes of the arrays [first, end). It has some of `first`.
  [[nodiscard]] Boxes Slice(std::uint32_t first, std::uint32_t end) const;
};

}  // namespace sluice::core
