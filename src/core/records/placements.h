// Where one step's puts are stored. It is a few flat arrays, so a put allocates nothing and a
// step is freed at once, however many puts it has.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include <boost/container/flat_map.hpp>
#include <boost/container/static_vector.hpp>

#include "base/codec.h"
#include "core/records/place_table.h"
#include "protocol/packed_placement.h"

namespace sluice::core {

// By fragment: those that repair has taken to a node which their put did not choose among.
using Moves = boost::container::flat_map<std::uint32_t, NodeId>;
using Stripe = boost::container::static_vector<NodeId, kMaxDataFragments + kMaxParityFragments>;

// A Placement that borrows its nodes. One from a step lasts until the step next changes.
struct PlacementView {
  struct Nodes {
    PackedNodes packed;
    const Moves* moves = nullptr;

    [[nodiscard]] std::size_t size() const { return packed.size(); }
    [[nodiscard]] NodeId operator[](std::size_t fragment) const {
      if (moves == nullptr) return packed[fragment];
      const auto moved = moves->find(fragment);
      return moved != moves->end() ? moved->second : packed[fragment];
    }
  };

  PutId put{};
  Striping striping;
  Nodes nodes;
  ByteView lengths{};

  // Its striping is valid, and its nodes and lengths are sound.
  [[nodiscard]] static PlacementView Of(const PackedPlacement& placement);

  [[nodiscard]] std::uint32_t Length(std::uint64_t fragment) const {
    return LengthOf(striping, lengths, fragment / striping.width(), fragment % striping.width());
  }
  [[nodiscard]] Stripe StripeAt(std::uint64_t stripe) const;
  // False only if the node has none of its fragments. It takes no walk over them.
  [[nodiscard]] bool MayUse(NodeId node) const;
  [[nodiscard]] Placement Copy() const;
};

struct Placements {
  struct Lookups {
    std::vector<std::uint32_t> starts;  // In `packed`.
    PlaceTable by_id;
  };

  // In the order of their commits: each one's id in 8 bytes, its striping, nodes and lengths.
  Bytes packed;
  std::map<std::uint32_t, Moves> moves;  // By placement.
  std::uint64_t moved = 0;               // Fragments, in all of those.
  Unsaved<Lookups> lookups;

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
  [[nodiscard]] Iterator end() const { return {*this, size()}; }

  [[nodiscard]] std::size_t size() const { return lookups->starts.size(); }
  [[nodiscard]] PlacementView operator[](std::size_t index) const;
  [[nodiscard]] bool Has(PutId put) const { return IndexOf(put).has_value(); }
  [[nodiscard]] std::optional<PlacementView> Find(PutId put) const;
  // What Add appends to `packed`.
  [[nodiscard]] static std::size_t BytesOf(const Striping& striping, std::size_t nodes_bytes,
                                           std::size_t lengths);

  // Its id is new here.
  void Add(const PackedPlacement& placement);
  // The put is here, and has such a fragment.
  void Move(PutId put, std::uint32_t fragment, NodeId to);
  void RebuildLookups();

  [[nodiscard]] std::optional<std::uint32_t> IndexOf(PutId put) const;
};

}  // namespace sluice::core
