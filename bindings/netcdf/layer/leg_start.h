// At which step a file's first record goes, or why it cannot. These change nothing.
#pragma once

#include "layer/standing.h"

namespace sluice::netcdf {

class Team;
struct Layout;

// A file's first record since it was created or opened.
struct Start {
  const Note& note;
  const Layout& layout;
  // This rank's piece of a fixed array, by its place in the layout, if it has written all of that.
  std::function<std::optional<Source>(std::size_t)> fixed_piece;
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

// Null if all that have a time are earlier.
[[nodiscard]] const Note* FirstNotBefore(std::span<const Note> notes, const Time& time);

}  // namespace sluice::netcdf
