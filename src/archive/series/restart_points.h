// The sums that an archive keeps of the middle of periods: those of its last step, from which it
// goes on, and those of the steps after which the model may restart.
#pragma once

#include <filesystem>
#include <optional>

#include "archive/series/recipe.h"
#include "archive/series/step_log.h"

namespace sluice::archive {

// The attribute by which a step says whether the model saves a checkpoint just after it.
inline constexpr const char* kCheckpointAttribute = "sluice_checkpoint";

[[nodiscard]] Checkpoint CheckpointOf(const Declaration& step, Checkpoint of_step_before);

// It has a file for each bundle. See tiles.h.
[[nodiscard]] std::filesystem::path FolderOfSums(const std::filesystem::path& archive,
                                                 const LoggedStep& step);
[[nodiscard]] bool HasSums(const std::filesystem::path& archive, const LoggedStep& step);

// How many of the newest are kept.
struct RestartPoints {
  std::size_t checkpoints = 0;    // Of the steps that are, or may be, checkpoints.
  std::size_t before_unseen = 0;  // Of those after which the archive may have missed one.
};
inline constexpr std::size_t kEveryRestartPoint = SIZE_MAX;

[[nodiscard]] RestartPoints RestartPointsFor(const Recipe& recipe, const StepLog& log,
                                             std::optional<std::size_t> chosen);
// Leaves those of the last step too. Gives the number of steps whose sums it has deleted.
[[nodiscard]] Result<std::size_t> DeleteOldSums(const std::filesystem::path& archive,
                                                const StepLog& log, RestartPoints kept);

}  // namespace sluice::archive
