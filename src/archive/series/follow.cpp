#include "archive/series/follow.h"

#include <condition_variable>
#include <thread>

#include "archive/files.h"
#include "archive/folder_lock.h"
#include "archive/series/helping_part.h"
#include "archive/series/leading_part.h"
#include "archive/series/onlooker.h"
#include "archive/series/restart_points.h"
#include "archive/series/set_aside.h"
#include "archive/series/store.h"
#include "base/text.h"
#include "launch/data_folder.h"
#include "protocol/declaration.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

// Nothing that was there before is ever overwritten.
Status CheckUnused(const fs::path& folder) {
  for (const fs::path& entry : launch::EntriesStartingWith(folder, "")) {
    if (entry == OwnFolder(folder) || entry.filename() == "lost+found") continue;
    if (IsArchive(folder)) break;
    return Fail(Code::kConflict, "{} is neither empty nor an archive: it has {}",
                Quoted(folder.native()), Quoted(entry.filename().native()));
  }
  return {};
}

// A prune has no cluster in which to see the lease, and locks may not span hosts.
constexpr Timeout kTouchPeriod = 500ms;

void KeepTouching(const std::stop_token& stop, const fs::path& file) {
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  while (!stopped.wait_for(lock, stop, kTouchPeriod, [&] { return stop.stop_requested(); })) {
    Touch(file);
  }
}

Status CheckUntouched(const fs::path& folder) {
  const std::uint64_t before = LastTouched(LockFileOf(folder));
  std::this_thread::sleep_for(6 * kTouchPeriod);
  if (LastTouched(LockFileOf(folder)) == before) return {};
  return Fail(Code::kUnavailable, "an archive on another host is still at work in {}",
              Quoted(folder.native()));
}

}  // namespace

Status Follow(const fs::path& folder, const Recipe& recipe, const FollowChoices& choices,
              const Options& options) {
  const Result<Connected> connected =
      core::CheckName("stream", recipe.stream).and_then([&] { return Connect(options); });
  if (!connected) return Fail(connected.error());
  if (!options.part.Leads()) return Help(folder, recipe, options, *connected);
  return CheckUnused(folder)
      .and_then([&] { return CreateLastingFolder(folder); })
      .and_then([&] { return launch::CreateFolders(OwnFolder(folder)); })
      .and_then([&] { return LockFolder(folder, LockFileOf(folder), options.patience); })
      .and_then([&](const FolderLock& /*lock*/) {
        const std::jthread toucher(KeepTouching, LockFileOf(folder));
        return Lead(folder, recipe, choices, options, *connected);
      });
}

bool IsArchive(const fs::path& folder) { return LastTouched(OwnFolder(folder) / kRecordFile) != 0; }

Status PruneArchive(const fs::path& folder, const std::set<std::string>& streams,
                    const Options& options) {
  const Result<FolderLock> lock = LockFolder(folder, LockFileOf(folder), 0s);
  const Result<Catalog> catalog =
      lock.and_then([&](const FolderLock&) { return CheckUntouched(folder); }).and_then([&] {
        return Catalog::Read(folder);
      });
  if (!catalog) return Fail(catalog.error());
  for (const std::string& stream : streams) {
    if (stream == catalog->recipe.stream) continue;
    return Fail(Code::kInvalidArgument, "{} has no stream {}: it is the archive of {}",
                Quoted(folder.native()), Quoted(stream), Quoted(catalog->recipe.stream));
  }
  Orders orders(folder, options);
  Crew crew(options);
  SeriesStore store({folder, catalog->id, options, orders, crew, kEveryRestartPoint});
  // It deletes before it writes, since the disk may be full.
  return store.Load(catalog->recipe)
      .and_then([&] { return DeleteRowsSetAside(folder); })
      .and_then([&](std::size_t stores) {
        if (stores > 0) {
          options.tell(fmt::format("Pruned {} store{} of rows that were taken back", stores,
                                   stores == 1 ? "" : "s"));
        }
        return DeleteStepsSetAside(folder, catalog->recipe.stream);
      })
      .and_then([&](std::size_t steps) {
        if (steps > 0) {
          options.tell(
              fmt::format("Pruned {} step{} that had been left out", steps, steps == 1 ? "" : "s"));
        }
        return DeleteOldSums(folder, store.log(), {});
      })
      .and_then([&](std::size_t steps) {
        options.tell(fmt::format("Pruned the sums of {} step{}", steps, steps == 1 ? "" : "s"));
        return store.Recover();
      })
      .and_then([&] { return store.Finish(); });
}

}  // namespace sluice::archive
