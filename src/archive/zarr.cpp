#include "archive/zarr.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "archive/chunks.h"
#include "archive/compression.h"
#include "archive/files.h"
#include "archive/large_integers.h"
#include "archive/with_type.h"
#include "dataset/roles.h"
#include "geometry/box.h"
#include "launch/data_folder.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

static_assert(std::endian::native == std::endian::little);

Json NumberJson(auto value) { return value; }

template <unsigned kMantissaBits>
Json NumberJson(ShortFloat<kMantissaBits> value) {
  return static_cast<float>(value);
}

template <class Part>
Json NumberJson(std::complex<Part> value) {
  return Json::array({NumberJson(value.real()), NumberJson(value.imag())});
}

Json NumbersJson(DType dtype, ByteView packed) {
  return WithType(dtype, [&](auto value) {
    Json numbers = Json::array();
    for (std::size_t at = 0; at < packed.size(); at += sizeof value) {
      std::memcpy(static_cast<void*>(&value), &packed[at], sizeof value);
      numbers.push_back(NumberJson(value));
    }
    return numbers;
  });
}

bool IsNan(const Json& value) { return value.is_number_float() && std::isnan(value.get<double>()); }

// As NumPy writes it: "<f4". Its kind is the first letter of its name.
std::string TypeCode(DType dtype) {
  if (dtype == DType::kText) return "|S1";
  return fmt::format("{}{}{}", SizeOf(dtype) == 1 ? '|' : '<', DTypeName(dtype).front(),
                     SizeOf(dtype));
}

// In xarray, Zarr's fill value replaces the attribute _FillValue. What that marks stays masked as
// one of the missing values.
void KeepFillAttribute(Json& attributes, const Json& fill) {
  const Json own = attributes.value("_FillValue", fill);
  if (own == fill || !own.is_number() || IsNan(own)) return;
  Json missing = attributes.value("missing_value", Json::array());
  if (!missing.is_array()) missing = Json::array({missing});
  missing.push_back(own);
  attributes["missing_value"] = std::move(missing);
}

// Only Zarr's readers need them.
Status WriteEmptyChunks(const fs::path& folder, const Manifest& manifest, std::size_t array) {
  const auto keys = EmptyChunksOf(manifest, array).value_or(std::vector<std::string>());
  if (keys.empty()) return {};
  const ZarrForm form = manifest.FormOf(array);
  Bytes chunk(geometry::Elements(ChunkShapeOf(manifest, array)) * SizeOf(form.dtype));
  FillWith(form.fill, chunk);
  const ByteView stored =
      IsCompressed(manifest, array) ? Compress(chunk, SizeOf(form.dtype)) : chunk;
  Status status = launch::CreateFolders(folder);
  for (const std::string& key : keys) {
    if (status) status = Save(folder / key, stored);
  }
  return status;
}

}  // namespace

Json SpellNonFinite(Json number) {
  if (number.is_structured()) std::ranges::transform(number, number.begin(), SpellNonFinite);
  if (!number.is_number_float() || std::isfinite(number.get<double>())) return number;
  if (std::isnan(number.get<double>())) return "NaN";
  return number > 0 ? "Infinity" : "-Infinity";
}

// In an attribute a text would stay one. Zarr's own writer leaves such numbers bare.
std::string JsonText(const Json& json) {
  std::vector<std::string> parts;
  if (json.is_array()) {
    std::ranges::transform(json, std::back_inserter(parts), JsonText);
    return fmt::format("[{}]", fmt::join(parts, ", "));
  }
  if (json.is_object()) {
    for (const auto& item : json.items()) {
      parts.push_back(fmt::format("  {}: {}", JsonText(item.key()), JsonText(item.value())));
    }
    return fmt::format("{{\n{}\n}}", fmt::join(parts, ",\n"));
  }
  const Json spelt = SpellNonFinite(json);
  if (json.is_number() && spelt.is_string()) return spelt;
  return json.dump(-1, ' ', true, Json::error_handler_t::replace);
}

Json AttributesJson(std::span<const Attribute> attributes) {
  Json all = Json::object();
  for (const Attribute& attribute : attributes) {
    const Json values =
        attribute.is_text ? Json(attribute.texts) : NumbersJson(attribute.dtype, attribute.numbers);
    all[attribute.name] = attribute.is_list ? values : values.at(0);
  }
  return all;
}

ZarrNode DescribeGroup(std::span<const Attribute> attributes) {
  return {".zgroup", {{"zarr_format", 2}}, AttributesJson(attributes)};
}

ZarrNode DescribeArray(const ArraySpec& stored, const Dims& chunks, const Json& compressor) {
  Json attributes = AttributesJson(stored.attributes);
  // These mask nothing, and would keep strict parsers from reading the others.
  for (const char* mark : {"_FillValue", "missing_value"}) {
    if (IsNan(attributes.value(mark, Json()))) attributes.erase(mark);
  }
  if (!stored.units.empty()) attributes["units"] = stored.units;
  if (stored.keep_bits > 0) attributes["quantization_nsb"] = stored.keep_bits;
  attributes["_ARRAY_DIMENSIONS"] = dataset::DimensionsOf(stored);
  Json description{{"zarr_format", 2},
                   {"shape", stored.shape},
                   {"chunks", std::vector(chunks.begin(), chunks.end())},
                   {"dtype", TypeCode(stored.dtype)},
                   {"fill_value", nullptr},
                   {"order", "C"},
                   {"compressor", compressor},
                   {"filters", nullptr}};
  if (!stored.fill.empty()) {
    const Json fill = NumbersJson(stored.dtype, stored.fill)[0];
    description["fill_value"] = SpellNonFinite(fill);
    KeepFillAttribute(attributes, fill);
  }
  return {".zarray", std::move(description), std::move(attributes)};
}

Status WriteNode(const fs::path& folder, const ZarrNode& node) {
  const auto save = [&](const char* name, const Json& json) {
    return SaveText(folder / name, JsonText(json) + "\n");
  };
  return launch::CreateFolders(folder)
      .and_then(
          [&] { return node.attributes.empty() ? Status() : save(".zattrs", node.attributes); })
      .and_then([&] { return save(node.file, node.description); })
      .and_then([&] { return SyncFolder(folder); });
}

Status WriteGroup(const fs::path& folder, std::span<const Attribute> attributes) {
  return WriteNode(folder, DescribeGroup(attributes));
}

ZarrNode DescribeArray(const Manifest& manifest, std::size_t array) {
  ArraySpec stored = manifest.declaration.arrays[array];
  const Storage storage(manifest, array);
  stored.attributes = StoredAttributes(stored, storage.fill());
  stored.dtype = storage.dtype();
  stored.fill = storage.fill();
  if (manifest.hidden_marks.contains(array)) HideMarks(stored);
  if (manifest.plain_units.contains(array)) stored.units = manifest.plain_units.at(array);
  return DescribeArray(stored, ChunkShapeOf(manifest, array),
                       IsCompressed(manifest, array) ? CompressorJson() : Json());
}

Status WriteArray(const fs::path& step_folder, const Manifest& manifest, std::size_t array) {
  const fs::path folder = step_folder / FileNameFor(manifest.declaration.arrays[array].name);
  if (manifest.findings.clashes.contains(array)) return SyncFolder(folder);
  const bool shows_no_fill = manifest.hidden_marks.contains(array) ||
                             manifest.declaration.arrays[array].dtype == DType::kText;
  const Status filled = shows_no_fill ? WriteEmptyChunks(folder, manifest, array) : Status();
  return filled.and_then([&] { return WriteNode(folder, DescribeArray(manifest, array)); });
}

}  // namespace sluice::archive
