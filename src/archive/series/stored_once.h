// The arrays that have no step axis: fixed ones, and the coordinates of axes. Each tile is a chunk.
#pragma once

#include "archive/series/source_step.h"
#include "archive/series/tiles.h"

namespace sluice::archive {

// Of the step's values, as the series would store them.
[[nodiscard]] Result<std::vector<Checksum>> ChecksumsOfTiles(const Series& series, SourceStep& step,
                                                             const Client& client);
[[nodiscard]] Checksum ChecksumOfAll(std::span<const Checksum> tiles);
// Into the variable's folder. They are on the disk when it succeeds.
[[nodiscard]] Status SaveValues(const std::filesystem::path& archive, const Series& series,
                                SourceStep& step, const Client& client);

[[nodiscard]] std::vector<Tile> TilesStoredOnce(const Series& series);
// Within a store.
[[nodiscard]] std::filesystem::path FileOfTile(const Series& series, const Tile& tile);

}  // namespace sluice::archive
