// Where a file lies in the whole grid. No netCDF call says so, but models' attributes do.
#pragma once

#include <map>
#include <set>
#include <string>

#include "layer/header.h"
#include "settings/rules.h"

namespace sluice::netcdf {

// The file's indices [skipped, skipped + owned) are the whole grid's from `start`. The rest are
// copies of what other tiles own.
struct Split {
  std::uint64_t start = 0;
  std::uint64_t owned = 0;
  std::uint64_t length = 0;  // Of the whole grid.
  std::uint64_t skipped = 0;
  std::string direction{};   // Cells and their edges share one.
  bool shares_ends = false;  // Its neighbours, if it has any, own its first and last index too.
};

struct Tile {
  Rank number = 0;
  std::uint32_t count = 1;
  std::map<std::size_t, Split> splits{};  // By dimension.
  std::set<std::string> left_out{};       // Attributes that differ from tile to tile.
  bool may_have_own_folder = false;
};

// A file that is no tile is the only one of its grid.
[[nodiscard]] Result<Tile> TileOf(const Header& header, const Rule& rule, const fs::path& path);

struct Stretch {
  Box box;
  std::string shared_as{};  // What all tiles that have it call it. Empty if no other does.
};

// Cuts a tile's box of that variable where other tiles may have the same elements.
[[nodiscard]] std::vector<Stretch> StretchesOf(const Box& box, const Variable& variable,
                                               const Tile& tile);

// MITgcm defines, writes and syncs the variables of its first record one at a time.
[[nodiscard]] bool IsOfMitgcm(const Header& header);

// Without the tile's number, which is the last in the name: "state.t001.nc" gives "state.nc".
[[nodiscard]] fs::path JoinedPath(const fs::path& path);
// MITgcm may make a folder for each process, with the next free number: "mnc_0003" gives "mnc".
[[nodiscard]] fs::path JoinedFolder(const fs::path& folder);
// Where that joined folder, and the notes of its tiles, lie.
[[nodiscard]] fs::path HomeOf(const fs::path& folder);

}  // namespace sluice::netcdf
