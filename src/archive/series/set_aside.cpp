#include "archive/series/set_aside.h"

#include "archive/files.h"
#include "archive/series/publisher.h"
#include "archive/series/share.h"
#include "archive/series/stored_once.h"
#include "archive/zarr.h"
#include "launch/data_folder.h"
#include "wire/settings_file.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

fs::path ShelfOf(const fs::path& archive) { return OwnFolder(archive) / "rewound"; }
// A store that is half written, or half deleted, must not have its name.
fs::path BenchOf(const fs::path& archive) { return ShelfOf(archive) / ".draft"; }

Status Rename(const fs::path& from, const fs::path& to) {
  if (::rename(from.c_str(), to.c_str()) == 0) return {};
  return Fail(wire::FileError("rename", from, errno));
}

Status MakeVariables(const fs::path& archive, const Catalog& catalog, const fs::path& copy) {
  Status status;
  for (const Series& series : catalog.series) {
    for (const std::string& variable : series.variables) {
      if (status) status = launch::CreateFolders(copy / variable);
    }
    for (const Tile& tile : series.coordinate ? TilesStoredOnce(series) : std::vector<Tile>()) {
      const fs::path file = FileOfTile(series, tile);
      if (!status) break;
      status = LoadAll(archive / file).and_then([&](const Bytes& chunk) {
        return Save(copy / file, chunk);
      });
    }
  }
  return status;
}

Status WriteCopy(const fs::path& archive, Catalog catalog, const StepLog& log,
                 std::uint64_t first_row, std::uint64_t end_row, const fs::path& copy, Crew& crew) {
  StepLog tail(copy);
  catalog.id = launch::RandomId();
  const Share share(archive, catalog);
  return WriteGroup(OwnFolder(copy))
      .and_then([&] { return log.CopyRows(first_row, end_row, tail); })
      .and_then([&] { return MakeVariables(archive, catalog, copy); })
      .and_then([&] { return share.CopyRows(log, first_row, end_row, copy, crew); })
      .and_then([&] { return catalog.Write(copy); })
      .and_then([&] { return Publisher(copy, catalog, tail, crew).ShowAfresh(); });
}

}  // namespace

Result<fs::path> SetRowsAside(const fs::path& archive, const Catalog& catalog, const StepLog& log,
                              std::uint64_t first_row, std::uint64_t end_row, Crew& crew) {
  const fs::path bench = BenchOf(archive);
  fs::path place =
      ShelfOf(archive) / fmt::format("{}-{}-{:016x}", log.InRow(first_row).front().step,
                                     log.InRow(end_row - 1).back().step,
                                     HashOf(log.checksum(), catalog.version));
  Status status;
  if (LastTouched(place) == 0) {
    status = Remove(bench)
                 .and_then([&] {
                   return WriteCopy(archive, catalog, log, first_row, end_row, bench, crew);
                 })
                 .and_then([&] { return Rename(bench, place); });
    if (!status) std::ignore = Remove(bench);
  }
  return status.and_then([&] { return SyncFolder(ShelfOf(archive)); })
      .and_then([&] { return SyncFolder(OwnFolder(archive)); })
      .map([&] { return std::move(place); });
}

Result<std::size_t> DeleteRowsSetAside(const fs::path& archive) {
  const fs::path bench = BenchOf(archive);
  Status status = Remove(bench);
  const std::vector<fs::path> places = launch::EntriesStartingWith(ShelfOf(archive), "");
  for (const fs::path& place : places) {
    if (status) status = Rename(place, bench).and_then([&] { return Remove(bench); });
  }
  return status.map([&] { return places.size(); });
}

fs::path ShelfBefore(const fs::path& archive, const Recipe& recipe) {
  return OwnFolder(archive) /
         fmt::format("before-{}-{:016x}", recipe.every, DigestOf(Encode(recipe.stream)).low);
}

fs::path LeftOutOf(const fs::path& archive) { return OwnFolder(archive) / "left-out"; }

Result<std::size_t> DeleteStepsSetAside(const fs::path& archive, const std::string& stream) {
  const fs::path folder = LeftOutOf(archive);
  const std::size_t steps = std::ranges::count_if(
      launch::EntriesStartingWith(folder / FileNameFor(stream), ""),
      [](const fs::path& place) { return !place.filename().native().starts_with('.'); });
  Status status = Remove(DraftOf(folder));
  if (status && LastTouched(folder) != 0) {
    status = Rename(folder, DraftOf(folder)).and_then([&] { return Remove(DraftOf(folder)); });
  }
  return status.map([&] { return steps; });
}

}  // namespace sluice::archive
