// What the ledger keeps about a catalog that has ever been cut into pages. Other steps have none.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include <boost/container/flat_map.hpp>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/spread.h"
#include "protocol/catalog_commands.h"

namespace sluice::core {

// Each in another failure domain. That is as many as the ledger has voters, and three more than
// any parity, for a few hundred bytes a put.
inline constexpr std::size_t kPageCopies = 5;

// One cutting of a catalog into pages. See catalogs/edition.h.
struct Edition {
  struct Page {
    Checksum checksum = 0;
    std::vector<NodeId> holders{};  // In the order in which they return it.
  };

  LogIndex cut_at = 0;  // Names it among its step's.
  Checksum checksum = 0;
  std::uint64_t bytes = 0;
  std::uint32_t page_bytes = 0;
  std::vector<Page> pages{};
  boost::container::flat_map<NodeId, PagesOnNode> holders{};
  // It was cut while too few disks worked, for a catalog that could not stay. So some holders may
  // have their pages only in memory, until their disks work again.
  bool makeshift = false;

  [[nodiscard]] std::uint64_t OffsetOf(std::size_t page) const { return page * page_bytes; }
  [[nodiscard]] std::size_t LengthOf(std::size_t page) const {
    return std::min<std::uint64_t>(page_bytes, bytes - OffsetOf(page));
  }
};

// What nodes may know of a step's placements without them.
struct PlacementSummary {
  struct Part {
    std::uint64_t fragments = 0;  // The sum of their FragmentMarks.
    std::uint8_t widest = 0;      // The most nodes that a stripe with one of them has.
    NodeId domain = kNoNode;      // The node's, at the time.
  };

  boost::container::flat_map<NodeId, Part> parts;
  bool any_misplaced = false;  // At the time.
  // While it is being made: how many puts it covers, and the map by which they were judged.
  std::uint32_t puts = 0;
  std::uint64_t map_version = 0;
  std::uint8_t narrowest_crowded = 0;  // Of the stripes that crowded a rack. 0 if none did.
  LogIndex racks_changed_at = 0;       // The state's, at the time.
  // The worst that a fragment had, with dead and draining nodes in their places. Release 0.6.0
  // did not note it.
  std::optional<Company> company{};

  [[nodiscard]] Part PartOf(NodeId node) const {
    const auto found = parts.find(node);
    return found != parts.end() ? found->second : Part{};
  }
};

// Sums of these tell sets of one step's fragments apart.
constexpr std::uint64_t FragmentMark(PutId put, std::uint32_t index) {
  std::uint64_t mark = static_cast<std::uint64_t>(put) + (index + 1ULL) * 0x9E3779B97F4A7C15;
  mark = (mark ^ (mark >> 32U)) * 0x9E3779B97F4A7C15;
  return mark ^ (mark >> 32U);
}

struct CatalogRecord {
  std::optional<Edition> edition;  // Always, unless the catalog is here.
  // What it has been wanted for since it last left. If it is here, that is why.
  CatalogUse use = CatalogUse::kNone;
  LogIndex wanted_at = 0;
  LogIndex left_at = 0;

  PlacementSummary summary;                 // Whole, unless it is here.
  std::map<std::uint32_t, Bytes> returned;  // Pages, while it is returning.

  // Its parts of the ledger's sums of the same names.
  std::uint64_t metadata_bytes = 0;
  std::uint64_t page_bytes = 0;
  std::uint64_t settled_metadata = 0;
};

struct Catalogs {
  std::map<Generation, CatalogRecord> records;
  std::set<Generation> wanted;    // Those with a use that are away,
  std::set<Generation> recalled;  // and those that are returning or here.
  Unsaved<std::set<std::pair<std::uint64_t, Generation>>> away;  // By what their return adds.

  [[nodiscard]] const CatalogRecord* Find(Generation generation) const {
    const auto found = records.find(generation);
    return found != records.end() ? &found->second : nullptr;
  }
  [[nodiscard]] const Edition* FindEdition(Generation generation) const {
    const CatalogRecord* record = Find(generation);
    return record != nullptr && record->edition ? &*record->edition : nullptr;
  }
};

}  // namespace sluice::core
