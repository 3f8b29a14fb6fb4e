// How an archive's arrays are cut into pieces of work. It follows from the catalog alone, and is
// part of the format, since sums are saved by bundle.
#pragma once

#include "archive/series/catalog.h"

namespace sluice::archive {

// What one row has of one chunk.
struct Tile {
  std::size_t series = 0;
  Box box;          // At the array's far edges it sticks out.
  std::string key;  // What follows the first number in its chunks' names: ".0.3".
};

// A large tile, or several small ones, which are read in one get.
struct Bundle {
  std::vector<Tile> tiles{};
  std::uint64_t bytes = 0;
};

[[nodiscard]] Dims TileShapeOf(const Recipe& recipe, const Manifest& step, std::size_t array,
                               DType stored);
[[nodiscard]] std::vector<Tile> TilesOf(const Series& series, std::size_t number);
// The arrays that come with a later step add bundles, and change none.
[[nodiscard]] std::vector<Bundle> BundlesOf(const Catalog& catalog);
// Those that hold the first `rows` of a variable. One that has only missing rows need not exist.
[[nodiscard]] std::vector<std::filesystem::path> ChunkFilesOf(const std::filesystem::path& archive,
                                                              const Catalog& catalog,
                                                              const Series& series,
                                                              std::size_t statistic,
                                                              std::uint64_t rows);

}  // namespace sluice::archive
