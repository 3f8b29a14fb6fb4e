// The files that make an export a Zarr store, in version 2 of that format. An import reads none.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "archive/records.h"

namespace sluice::archive {

// The element that stands in the chunks where nothing was put, or none if there is no need of one.
[[nodiscard]] std::vector<std::byte> BackgroundOf(const Manifest& manifest, std::size_t array);

// Each creates the folder if need be, and syncs it.
[[nodiscard]] Status WriteGroup(const std::filesystem::path& folder,
                                std::span<const Attribute> attributes = {});
[[nodiscard]] Status WriteArray(const std::filesystem::path& step_folder, const Manifest& manifest,
                                std::size_t array);

}  // namespace sluice::archive
