// The files that make an export a Zarr store, in version 2 of that format. An import reads none.
#pragma once

#include <filesystem>
#include <span>

#include "archive/records.h"

namespace sluice::archive {

// Each creates the folder if need be, and syncs it.
[[nodiscard]] Status WriteGroup(const std::filesystem::path& folder,
                                std::span<const Attribute> attributes = {});
// An array whose holes Zarr could not tell from its data is left undescribed, and so unseen.
[[nodiscard]] Status WriteArray(const std::filesystem::path& step_folder, const Manifest& manifest,
                                std::size_t array);

}  // namespace sluice::archive
