// Carries unreleased steps from one cluster to another, through a folder that is a Zarr store.
// Both calls may be interrupted and repeated. With no `streams`, they take every stream.
// Each of several parts succeeds only once the whole work is done.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "archive/crew.h"

namespace sluice::archive {

// Saves all that it can, changes nothing in the cluster, and fails if any step is not saved.
[[nodiscard]] Status Export(const std::filesystem::path& folder,
                            const std::set<std::string>& streams, const Options& options);

struct ImportChoices {
  bool skip_gaps = false;
  bool keep_open = false;  // The streams that were closed.
  // Takes the rewound steps too, and rewinds a stream to the first step that the cluster has lost.
  bool restore = false;
  std::optional<std::uint32_t> attempt;  // With `restore`: takes the rewound steps put in this one.
};

// Restores each stream's record, and puts its steps in order, released by those who had released
// them. Fails if any is not put. It never ends a step that is complete in the cluster.
[[nodiscard]] Status Import(const std::filesystem::path& folder,
                            const std::set<std::string>& streams, const ImportChoices& choices,
                            const Options& options);

// Deletes the saved steps that a rewind has discarded. It needs no cluster.
[[nodiscard]] Status Prune(const std::filesystem::path& folder,
                           const std::set<std::string>& streams, const Options& options);

}  // namespace sluice::archive
