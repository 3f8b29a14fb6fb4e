// What an archive takes back stays in its folder, as a small archive of its own, until it is
// pruned. So do the imported steps that it leaves out.
#pragma once

#include "archive/crew.h"
#include "archive/series/catalog.h"
#include "archive/series/step_log.h"

namespace sluice::archive {

// Copies the rows in that range, also one that is still being summed. Gives their folder, which is
// whole and on the disk. A repeated call finds it there.
[[nodiscard]] Result<std::filesystem::path> SetRowsAside(const std::filesystem::path& archive,
                                                         const Catalog& catalog, const StepLog& log,
                                                         std::uint64_t first_row,
                                                         std::uint64_t end_row, Crew& crew);
// Gives the number of such folders that there were.
[[nodiscard]] Result<std::size_t> DeleteRowsSetAside(const std::filesystem::path& archive);

// For the steps that must be released before --every has matched. If that is mistyped, they may be
// the very steps that were meant, so each value has a shelf of its own.
[[nodiscard]] std::filesystem::path ShelfBefore(const std::filesystem::path& archive,
                                                const Recipe& recipe);
// For the imported steps that it takes to be outdated.
[[nodiscard]] std::filesystem::path LeftOutOf(const std::filesystem::path& archive);
// Gives the number of such steps that there were.
[[nodiscard]] Result<std::size_t> DeleteStepsSetAside(const std::filesystem::path& archive,
                                                      const std::string& stream);

}  // namespace sluice::archive
