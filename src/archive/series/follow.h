// Follows a stream into one Zarr store with a step axis. See docs/archive.md.
#pragma once

#include <filesystem>

#include "archive/crew.h"
#include "archive/series/recipe.h"

namespace sluice::archive {

// What may differ from one run to the next.
struct FollowChoices {
  std::string group = "archive";
  // A step whose number the archive has from another history replaces that one, and all later ones.
  bool replace = false;
  std::optional<std::size_t> restart_points{};  // See restart_points.h.
  bool take_over = false;                       // The group, from another folder or program.
  bool trust_filters = false;                   // See probation.h.
  bool exact_integers = false;                  // See integer_marks.h.
  Step accept_missed_before = 0;                // It may lack earlier steps, and still succeed.
  // When the user gave the command. Steps that are declared later are no backlog.
  Instant given_at = std::chrono::steady_clock::now();
};

// Runs until the stream ends. It may be killed at any moment, and run again.
[[nodiscard]] Status Follow(const std::filesystem::path& folder, const Recipe& recipe,
                            const FollowChoices& choices, const Options& options);

[[nodiscard]] bool IsArchive(const std::filesystem::path& folder);
// Deletes the rows that were taken back and the sums that it keeps for restarts of the model, and
// shows a last period that is short. It needs no cluster. `streams` may name only its own.
[[nodiscard]] Status PruneArchive(const std::filesystem::path& folder,
                                  const std::set<std::string>& streams, const Options& options);

}  // namespace sluice::archive
