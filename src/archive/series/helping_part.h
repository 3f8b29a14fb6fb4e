// A part of an archive other than the first. See orders.h.
#pragma once

#include <filesystem>

#include "archive/crew.h"
#include "archive/series/recipe.h"

namespace sluice::archive {

// Obeys part 0, through its restarts, and ends as that does.
[[nodiscard]] Status Help(const std::filesystem::path& folder, const Recipe& recipe,
                          const Options& options, const Connected& connected);

// For Order::Leave. It changes when the stream is reopened, rewound or given a step.
[[nodiscard]] Result<std::uint64_t> NameOfEnd(const Client& client, const std::string& stream,
                                              Timeout patience);

}  // namespace sluice::archive
