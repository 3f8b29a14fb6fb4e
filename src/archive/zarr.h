// The files that make a folder a Zarr store, in version 2 of that format. Sluice reads none.
#pragma once

#include <filesystem>
#include <span>

#include "archive/record_json.h"
#include "archive/records.h"

namespace sluice::archive {

// A group or an array.
struct ZarrNode {
  const char* file = nullptr;  // That has the description.
  Json description;
  Json attributes;
};

[[nodiscard]] ZarrNode DescribeGroup(std::span<const Attribute> attributes = {});
// `stored` has the type and the fill value of the chunks.
[[nodiscard]] ZarrNode DescribeArray(const ArraySpec& stored, const Dims& chunks,
                                     const Json& compressor);
[[nodiscard]] ZarrNode DescribeArray(const Manifest& manifest, std::size_t array);
[[nodiscard]] Json AttributesJson(std::span<const Attribute> attributes);
// As Zarr does for a fill value, gives texts for the numbers that JSON lacks.
[[nodiscard]] Json SpellNonFinite(Json number);
[[nodiscard]] std::string JsonText(const Json& json);

// Each creates the folder if need be, and syncs it.
[[nodiscard]] Status WriteNode(const std::filesystem::path& folder, const ZarrNode& node);
[[nodiscard]] Status WriteGroup(const std::filesystem::path& folder,
                                std::span<const Attribute> attributes = {});
// An array whose holes Zarr could not tell from its data is left undescribed, and so unseen.
[[nodiscard]] Status WriteArray(const std::filesystem::path& step_folder, const Manifest& manifest,
                                std::size_t array);

}  // namespace sluice::archive
