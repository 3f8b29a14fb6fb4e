// A model ends at the first of its files that is refused. So that refusal also says what its other
// streams need.
#pragma once

#include "layer/archive_check.h"

namespace sluice::netcdf {

// The streams whose notes lie in one folder, and that a launch has written together with `stream`.
struct Model {
  const fs::path& notes_folder;
  const std::string& stream;
  const Client& client;
  const Settings& settings;
};

// Words to follow the refusal of a file that begins at that time. `notes` are its stream's.
[[nodiscard]] std::string RewindsOfOthers(const Model& model, const Notes& notes, const Time& time);

[[nodiscard]] Error RefusalForGap(const ArchiveCheck& check, const ArchiveCheck::Gap& gap,
                                  const Model& model);

}  // namespace sluice::netcdf
