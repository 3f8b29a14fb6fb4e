#include "archive/series/stored_once.h"

#include <numeric>

#include "archive/compression.h"
#include "archive/files.h"
#include "geometry/box.h"

namespace sluice::archive {
namespace {

Status ForEachTile(const Series& series, SourceStep& step, const Client& client, const auto& use) {
  const auto storage = std::make_shared<const Storage>(series.storage());
  Bytes values(geometry::Elements(series.tile) * SizeOf(storage->dtype()));
  Status status;
  for (const Tile& tile : TilesStoredOnce(series)) {
    const Chunk chunk{.array = step.Find(series.declared.name).value(),
                      .box = tile.box,
                      .bytes = values.size(),
                      .storage = storage};
    if (status) status = step.Get(client, {chunk}, values);
    if (status) status = use(tile, values);
  }
  return status;
}

}  // namespace

std::vector<Tile> TilesStoredOnce(const Series& series) {
  return geometry::Elements(series.declared.shape) > 0 ? TilesOf(series, 0) : std::vector<Tile>();
}

std::filesystem::path FileOfTile(const Series& series, const Tile& tile) {
  return std::filesystem::path(series.variables.front()) /
         (tile.key.empty() ? "0" : tile.key.substr(1));
}

Result<std::vector<Checksum>> ChecksumsOfTiles(const Series& series, SourceStep& step,
                                               const Client& client) {
  std::vector<Checksum> all;
  const auto add = [&](const Tile& /*tile*/, ByteView values) {
    all.push_back(ChecksumOf(values));
    return Status();
  };
  return ForEachTile(series, step, client, add).map([&] { return std::move(all); });
}

Checksum ChecksumOfAll(std::span<const Checksum> tiles) {
  if (tiles.empty()) return 0;
  return std::accumulate(tiles.begin() + 1, tiles.end(), tiles.front(),
                         [](Checksum all, Checksum next) { return HashOf(all, next); });
}

Status SaveValues(const std::filesystem::path& archive, const Series& series, SourceStep& step,
                  const Client& client) {
  const auto save = [&](const Tile& tile, ByteView values) {
    return Save(archive / FileOfTile(series, tile), Compress(values, SizeOf(series.form.dtype)));
  };
  return ForEachTile(series, step, client, save).and_then([&] {
    return SyncFolder(archive / series.variables.front());
  });
}

}  // namespace sluice::archive
