#include "archive/series/tiles.h"

#include "archive/chunks.h"
#include "archive/series/growing_chunk.h"
#include "dataset/points.h"
#include "geometry/box.h"

namespace sluice::archive {
namespace {

// A chunk then has four rows or more, and a step of 64 MiB has work for eight threads.
constexpr std::uint64_t kTileBytes = 8 * kMiB;
// Small tiles share a get. A thread keeps a round's worth of them in memory.
constexpr std::uint64_t kBundleBytes = 512 * kKiB;
constexpr std::size_t kTilesInBundle = 24;

}  // namespace

std::vector<Tile> TilesOf(const Series& series, std::size_t number) {
  std::vector<Tile> tiles;
  Dims grid = series.tile;
  std::ranges::transform(series.declared.shape, series.tile, grid.begin(), DivideUp);
  dataset::ForEachPoint(geometry::Whole(grid), [&](const Dims& place) {
    Tile& tile = tiles.emplace_back(Tile{number, {place, series.tile}, ""});
    std::ranges::transform(place, series.tile, tile.box.start.begin(), std::multiplies());
    for (const std::uint64_t index : place) tile.key += fmt::format(".{}", index);
  });
  return tiles;
}

Dims TileShapeOf(const Recipe& recipe, const Manifest& step, std::size_t array, DType stored) {
  const DType widest = recipe.Reduces() ? TypeOfMean(stored) : stored;
  return ChunkShapeOf(step, array, kTileBytes / SizeOf(widest));
}

std::vector<Bundle> BundlesOf(const Catalog& catalog) {
  std::vector<Bundle> bundles;
  for (std::size_t number = 0; number < catalog.series.size(); ++number) {
    const Series& series = catalog.series[number];
    if (series.coordinate || geometry::Elements(series.declared.shape) == 0) continue;
    const std::uint64_t bytes = geometry::Elements(series.tile) * SizeOf(series.form.dtype);
    const auto has_room = [&](const Bundle& bundle) {
      return bundle.bytes + bytes <= kBundleBytes && bundle.tiles.size() < kTilesInBundle &&
             catalog.series[bundle.tiles.front().series].since == series.since;
    };
    for (Tile& tile : TilesOf(series, number)) {
      if (bundles.empty() || !has_room(bundles.back())) bundles.emplace_back();
      bundles.back().tiles.push_back(std::move(tile));
      bundles.back().bytes += bytes;
    }
  }
  return bundles;
}

std::vector<std::filesystem::path> ChunkFilesOf(const std::filesystem::path& archive,
                                                const Catalog& catalog, const Series& series,
                                                std::size_t statistic, std::uint64_t rows) {
  if (geometry::Elements(series.declared.shape) == 0) return {};
  const ArraySpec variable = catalog.Variable(series, statistic);
  const std::size_t row_bytes = geometry::Elements(series.tile) * SizeOf(variable.dtype);
  std::vector<std::filesystem::path> files;
  for (const Tile& tile : TilesOf(series, 0)) {
    for (std::uint64_t chunk = 0; chunk < DivideUp(rows, ChunkForm::RowsFor(row_bytes)); ++chunk) {
      files.push_back(archive / variable.name / fmt::format("{}{}", chunk, tile.key));
    }
  }
  return files;
}

}  // namespace sluice::archive
