// What a leg makes sure of before its first put, so that its archive can take it and has no gap.
#pragma once

#include "layer/leg_start.h"
#include "settings/launch.h"

namespace sluice::netcdf {

struct ArchiveCheck {
  struct Gap {
    std::vector<Step> lacking{};  // The noted steps that it neither has nor will get.
    Step owed_from = 0;           // As in Owed.
  };

  // It loads the archive after `sight`, so that no step passes between the two unseen.
  [[nodiscard]] static Result<ArchiveCheck> Of(const std::string& stream, fs::path store,
                                               const Settings& settings, const Notes& notes,
                                               const Sight& sight);

  [[nodiscard]] Gap GapBefore(Step step) const;
  // Whether it would take that file's steps from there on.
  [[nodiscard]] Status CheckTakes(const Start& start, Step step, const Standing& standing) const;
  // An archive that never got a step then differs from one that its user has moved away. False if
  // the store cannot be written.
  [[nodiscard]] bool MarkAwaited() const;

  const std::string& stream;
  fs::path store;
  const std::vector<std::string>& options;  // Of `sluice archive`.
  const Notes& notes;
  const Sight& sight;
  dataset::ArchivedRows archive;
};

}  // namespace sluice::netcdf
