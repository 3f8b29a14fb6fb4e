#include "archive/series/restart_points.h"

#include <algorithm>
#include <map>

#include "archive/files.h"
#include "archive/series/catalog.h"
#include "launch/data_folder.h"
#include "wire/settings_file.h"

namespace sluice::archive {

namespace fs = std::filesystem;

Checkpoint CheckpointOf(const Declaration& step, Checkpoint of_step_before) {
  const Attribute* const said = FindAttribute(step.attributes, kCheckpointAttribute);
  if (said == nullptr) return std::min(of_step_before, Checkpoint::kNo);
  const auto is_zero = [](std::byte part) { return part == std::byte{}; };
  return !said->is_text && std::ranges::all_of(said->numbers, is_zero) ? Checkpoint::kNo
                                                                       : Checkpoint::kYes;
}

fs::path FolderOfSums(const fs::path& archive, const LoggedStep& step) {
  return OwnFolder(archive) / "sums" / fmt::format("{}-{:016x}", step.step, step.fingerprint);
}

// If the file system does not say, they count as there, and reading them will show the cause.
bool HasSums(const fs::path& archive, const LoggedStep& step) {
  std::error_code unknown;
  return step.has_sums && (fs::exists(FolderOfSums(archive, step), unknown) || unknown);
}

RestartPoints RestartPointsFor(const Recipe& recipe, const StepLog& log,
                               std::optional<std::size_t> chosen) {
  constexpr std::size_t kCheckpoints = 8;
  constexpr std::size_t kLeastSteps = 48;
  const bool announces =
      !log.steps().empty() && log.steps().back().checkpoint != Checkpoint::kMaybe;
  std::size_t steps = 2 * recipe.period;
  if (recipe.span && !log.steps().empty()) {
    const std::uint64_t row = log.steps().back().row;
    steps = log.InRow(row).size() + (row > 0 ? log.InRow(row - 1).size() : 0);
  }
  steps = std::max(steps, kLeastSteps);
  return {chosen.value_or(announces ? kCheckpoints : steps), chosen.value_or(steps)};
}

Result<std::size_t> DeleteOldSums(const fs::path& archive, const StepLog& log, RestartPoints kept) {
  const fs::path trash = OwnFolder(archive) / "trash";
  std::multimap<Step, fs::path, std::greater<>> found;
  for (fs::path& path : launch::EntriesStartingWith(FolderOfSums(archive, {}).parent_path(), "")) {
    const Step step = std::strtoull(path.filename().c_str(), nullptr, 10);
    found.emplace(step, std::move(path));
  }
  std::size_t deleted = 0;
  for (const auto& [number, path] : found) {
    const LoggedStep* const step = log.Find(number);
    if (step != nullptr && step->has_sums && FolderOfSums(archive, *step) == path) {
      const bool is_last = step == &log.steps().back();
      const bool is_checkpoint = step->checkpoint != Checkpoint::kNo;
      std::size_t& left = is_checkpoint ? kept.checkpoints : kept.before_unseen;
      const bool is_restart_point =
          left > 0 && (is_checkpoint || (!is_last && std::next(step)->follows_unseen));
      if (is_restart_point) --left;
      if (is_restart_point || is_last) continue;
    }
    // Sums that are half deleted must not keep their name.
    if (Status emptied = Remove(trash); !emptied) return Fail(emptied.error());
    if (::rename(path.c_str(), trash.c_str()) != 0) {
      return Fail(wire::FileError("remove", path, errno));
    }
    ++deleted;
  }
  return Remove(trash).map([&] { return deleted; });
}

}  // namespace sluice::archive
