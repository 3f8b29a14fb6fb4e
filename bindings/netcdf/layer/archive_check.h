// What a leg makes sure of before its first put, so that its archive can take it and has no gap.
#pragma once

#include "layer/standing.h"

namespace sluice::netcdf {

struct ArchiveCheck {
  // Whether the archive has, or will get, every noted step before `step`. Gives Leg::owed_from.
  [[nodiscard]] Result<Step> CheckNoGapBefore(Step step) const;
  // Whether it would take the leg's steps from there on.
  [[nodiscard]] Status CheckTakes(Step step, const Standing& standing) const;
  // An archive that never got a step then differs from one that its user has moved away.
  void NoteAwaited() const;

  const std::string& stream;
  const fs::path& store;
  const std::vector<std::string>& options;  // Of `sluice archive`.
  const fs::path& notes_folder;
  const Notes& notes;
  const Sight& sight;
  dataset::ArchivedRows archive;  // Loaded after `sight`, so that no step passes between the two.
};

}  // namespace sluice::netcdf
