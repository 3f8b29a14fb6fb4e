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

struct ImportReceipt {
  std::optional<core::Attempt> attempt;  // Of the last import. Release 0.2.0 wrote none.
};
// None unless that cluster was given that very step.
[[nodiscard]] std::optional<ImportReceipt> ReadReceipt(const std::filesystem::path& folder,
                                                       const LiveStep& step,
                                                       const std::string& cluster);

// Whether any cluster but that one was given it.
[[nodiscard]] bool WasImportedElsewhere(const std::filesystem::path& folder, const LiveStep& step,
                                        const std::string& cluster);

}  // namespace sluice::archive
