// At which step a file's first record goes, or why it cannot. These change nothing.
#pragma once

#include "layer/standing.h"
#include "settings/launch.h"

namespace sluice::netcdf {

class Team;

// A file's first record since it was created or opened.
struct Start {
  const Note& note;
  std::optional<Step> step;  // If the file has had records before.
  bool overwrites = false;
  const Team* team = nullptr;  // If several ranks share the file. They all begin together.
};

// A stream as its notes and its cluster show it.
struct Course {
  const std::string& stream;
  const Notes& notes;
  Step end = 0;           // Of the notes that hold.
  Step complete_end = 0;  // Of the cluster's steps.
  // This launch's steps from here on lack some tile, and so may be written again.
  Step unfinished_from = kMaxStep;
};

// With the command that lifts it.
[[nodiscard]] Error RefusalOfLeg(const std::string& stream, const std::string& why, Step rewind_to);

[[nodiscard]] Result<Step> ChooseStep(const Start& start, const Course& course);

// For a refusal of a file that begins at that time: the rewinds that the other streams of its model
// need, as words to go after its own.
[[nodiscard]] std::string RewindsOfOthers(const fs::path& notes_folder, const std::string& stream,
                                          const Notes& notes, const Time& time);

}  // namespace sluice::netcdf
