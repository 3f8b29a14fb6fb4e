// What is asked of the directory of a step's index lists, and what it answers.
//
// The directory says which puts hold which cells. Its parts live in nodes' memory, any node can
// make any part from the puts' tables, and nothing is lost with them. Each of so many shares has
// the lists of some puts. Each of as many bands has one stretch of the cells, gathered from all
// the shares. Clients ask bands. See journal/directory-of-lists.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "directory/table_format.h"
#include "protocol/packed_placement.h"

namespace sluice::directory {

// Bands and shares trade the square of this in messages.
inline constexpr std::uint32_t kMostParts = 128;

// The step whose lists are meant.
struct Subject {
  // The put that would complete it, which is stored, and not yet in the ledger.
  struct LastPut {
    Digest layout;
    core::Patch last_patch;  // Its listing, if it has lists.
    core::PackedPlacement placement;
  };
  std::string stream;
  Step step = 0;
  LogIndex index = 0;  // By then the ledger had the other puts.
  Digest cut;          // Names the lists, so that steps which are cut alike share a directory.
  std::uint32_t parts = 0;
  std::optional<LastPut> last_put{};
};

// What a list's indices count. A cell is a point of these axes.
struct Numbering {
  Dims shape;
  std::uint32_t axis = 0;
  std::uint32_t axes = 1;
  auto operator<=>(const Numbering&) const = default;
};

// Where each run of cells begins and ends, in turn.
using Cells = geometry::Picks;

// What some puts hold of some cells of one numbering.
struct Excerpt {
  struct Run {
    std::uint64_t first = 0;
    std::uint32_t count = 0;
    std::uint32_t place = 0;  // Of the first, in the whole list.
  };
  struct Use {
    std::uint32_t entry = 0;
    std::uint64_t offset = 0;  // As in a Table.
  };
  // One list of one put.
  struct List {
    Digest layout;
    Rank participant = 0;
    std::uint32_t count = 0;  // Of the whole list.
    std::vector<Use> uses{};
  };
  std::vector<TableEntry> entries;  // With 0 for their list and its count, so that puts share them.
  std::vector<std::pair<List, std::vector<Run>>> lists;
};

struct Question {
  enum class Of : std::uint8_t { kBand, kShare };
  enum class For : std::uint8_t { kNumberings, kCells, kOverlap };
  Subject subject;
  Of of = Of::kBand;
  std::uint32_t part = 0;
  For what = For::kNumberings;
  Numbering numbering{};  // These two are for kCells.
  Cells cells{};
};

using Numberings = std::vector<std::pair<Numbering, geometry::Picks>>;  // With the arrays of each.
using Excerpts = std::vector<std::pair<Numbering, Excerpt>>;

struct Answer {
  std::optional<Error> error{};
  Numberings numberings{};  // A band gives those of the whole step.
  Excerpts excerpts{};      // For kOverlap: a cell of which two puts hold an element, or nothing.
  std::optional<std::uint64_t> rest{};  // It leaves out the cells from this one on.
};

}  // namespace sluice::directory
