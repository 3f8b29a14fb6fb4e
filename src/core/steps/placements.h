// Where one buffer's puts are stored. It is a few flat arrays, so a put allocates nothing and a
// step is freed at once, however many puts it has.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/codec.h"
#include "base/striping.h"

namespace sluice::core {

// A Placement that borrows its nodes. One from a buffer lasts until the buffer next changes.
struct PlacementView {
  PutId put{};
  Striping striping;
  std::span<const NodeId> nodes;

  [[nodiscard]] Placement Copy() const { return {put, striping, {nodes.begin(), nodes.end()}}; }
};

struct Placements {
  struct Entry {
    PutId put{};
    Striping striping;
    std::uint64_t first_node = 0;
  };
  std::vector<Entry> entries;  // In the order of the buffer's puts.
  std::vector<NodeId> nodes;
  Unsaved<boost::unordered_flat_map<PutId, std::uint32_t>> by_id;

  class Iterator {
   public:
    Iterator(const Placements& placements, std::size_t index) : of_(&placements), index_(index) {}
    PlacementView operator*() const { return (*of_)[index_]; }
    void operator++() { ++index_; }
    bool operator==(const Iterator&) const = default;

   private:
    const Placements* of_;
    std::size_t index_;
  };
  [[nodiscard]] Iterator begin() const { return {*this, 0}; }
  [[nodiscard]] Iterator end() const { return {*this, entries.size()}; }

  [[nodiscard]] PlacementView operator[](std::size_t index) const;
  [[nodiscard]] bool Has(PutId put) const { return by_id->contains(put); }
  [[nodiscard]] std::optional<PlacementView> Find(PutId put) const;

  // Its id is new here.
  void Add(const Placement& placement);
  // The put is here, and has such a fragment.
  void Move(PutId put, std::uint32_t fragment, NodeId to);
  void RebuildLookup();
};

// Calls `visit(node, length, earlier)` for each fragment, where `earlier` are the nodes before it
// in its stripe. The placement has a node for each fragment of a valid striping.
void ForEachFragment(const Placement& placement, const auto& visit) {
  const Striping striping = placement.striping;
  std::span<const NodeId> rest = placement.nodes;
  for (std::uint64_t stripe = 0; !rest.empty(); ++stripe, rest = rest.subspan(striping.width())) {
    for (std::uint32_t column = 0; column < striping.width(); ++column) {
      visit(rest[column], striping.Length(stripe, column), rest.first(column));
    }
  }
}

}  // namespace sluice::core
