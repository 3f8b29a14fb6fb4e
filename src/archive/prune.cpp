#include <algorithm>

#include <boost/range/join.hpp>

#include "archive/archive.h"
#include "archive/export_lock.h"
#include "archive/fence.h"
#include "archive/files.h"
#include "archive/receipts.h"
#include "archive/rewound_steps.h"
#include "archive/saved_step.h"
#include "base/text.h"
#include "protocol/declaration.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

bool AwaitsRestore(const Index::Rewound& old, const core::Epochs& epochs) {
  return old.fate == Index::Rewound::Fate::kAwaitsChoice &&
         !WasDiscarded(old.step, old.entry.attempt.value_or(0), epochs);
}

Status PruneStream(const fs::path& folder, const std::string& name, Index::Stream& saved,
                   const Options& options) {
  std::vector<Index::Rewound> restored;
  std::set<fs::path> needed;
  for (const Index::Rewound& old : saved.rewound) {
    const LiveStep step{name, old.step, old.entry.fingerprint.value()};
    // An import does not change the index, so only its receipt may tell.
    const bool is_elsewhere = WasImportedElsewhere(folder, step, saved.cluster);
    if (is_elsewhere) {
      options.tell(
          fmt::format("Kept {}, which was imported into another cluster. If that is done with it, "
                      "delete {} and prune again",
                      core::NameOf(name, old.step), Quoted(PlaceOf(folder, step).native())));
    }
    if (is_elsewhere || AwaitsRestore(old, saved.record.epochs) ||
        old.fate == Index::Rewound::Fate::kRestored ||
        ImportedAgainIn(folder, name, saved, old, saved.record)) {
      restored.push_back(old);
      needed.insert(PlaceOf(folder, step));
      continue;
    }
    // A step that is half deleted must not keep its name.
    if (ReadSaved(folder, step)) {
      if (Status moved = SetAside(folder, name, old.step, options); !moved) return moved;
    }
    options.tell(fmt::format("Pruned {}, of attempt {}", core::NameOf(name, old.step), old.put_in));
  }
  saved.rewound = std::move(restored);
  for (const auto& [step, entry] : boost::join(saved.steps, saved.released)) {
    if (entry.fingerprint) needed.insert(PlaceOf(folder, {name, step, *entry.fingerprint}));
  }
  std::error_code error;
  std::vector<fs::path> unneeded;
  for (fs::directory_iterator aside(AsideOf(folder, name), error), end; !error && aside != end;
       aside.increment(error)) {
    if (!needed.contains(aside->path())) unneeded.push_back(aside->path());
  }
  for (const fs::path& place : unneeded) {
    if (Status removed = Remove(place); !removed) return removed;
  }
  return {};
}

}  // namespace

Status Prune(const fs::path& folder, const std::set<std::string>& streams, const Options& options) {
  const Result<ExportLock> lock = ReadExport(folder, streams).and_then([&](const Index&) {
    return ExportLock::Take(folder, options.patience);
  });
  if (!lock) return Fail(lock.error());
  const Fence fence([&] { return lock->Check(); });
  Result<Index> index = ReadExport(folder, streams);
  if (!index) return Fail(index.error());
  for (auto& [name, saved] : index->streams) {
    if (!streams.empty() && !streams.contains(name)) continue;
    if (Status pruned = PruneStream(folder, name, saved, options); !pruned) return pruned;
  }
  return index->Write(folder);
}

}  // namespace sluice::archive
