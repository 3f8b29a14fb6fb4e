// A cluster soon forgets what a freed or lost step was. So a file beside a saved step records that
// a cluster was given it, and tells it from another step of that number.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "archive/saved_step.h"

namespace sluice::archive {

// `cluster` is as in Connected.
[[nodiscard]] Status WriteReceipt(const std::filesystem::path& folder, const LiveStep& step,
                                  const std::string& cluster, core::Attempt attempt);
// The attempt in which that cluster was last given that very step, if it ever was.
[[nodiscard]] std::optional<core::Attempt> ReadReceipt(const std::filesystem::path& folder,
                                                       const LiveStep& step,
                                                       const std::string& cluster);

}  // namespace sluice::archive
