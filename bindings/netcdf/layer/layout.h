// How a file's variables appear in a step.
#pragma once

#include "dataset/roles.h"
#include "layer/shares.h"
#include "layer/tiles.h"

namespace sluice::netcdf {

// The step's attribute that names the file's unlimited dimension.
using dataset::kRecordDimension;

struct Layout {
  // What this file gives of one array.
  struct Part {
    Source piece;                // Without its data,
    std::uint64_t offset_bytes;  // which is so far into the variable's.
    bool has_copies = false;     // Other tiles may have the same elements.
    bool has_edges = false;      // Its neighbours have its first and last line too.
  };

  // It has an array for each variable, in their order. A file with no record dimension is one step,
  // and has no fixed arrays.
  static Layout Of(const Header& header, const Tile& tile);

  // For a file that several ranks share. Rank 0 gives the variables that all of them have.
  static Layout Of(const Header& header, const Tile& tile, const Shares& shares);

  // Whether no other tile has any of this one's elements of that array.
  [[nodiscard]] bool IsOnlyOfTile(std::size_t id) const {
    return parts[id] && !parts[id]->has_copies && !parts[id]->has_edges &&
           !declaration.arrays[id].shared;
  }

  Declaration declaration;
  std::vector<std::optional<Part>>
      parts;  // Of a shared file, only those that this rank gives whole.
};

}  // namespace sluice::netcdf
