#include "archive/zarr.h"

#include <bit>
#include <cmath>
#include <cstring>

#include <nlohmann/json.hpp>

#include "archive/chunks.h"
#include "archive/files.h"
#include "archive/with_type.h"
#include "launch/data_folder.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

static_assert(std::endian::native == std::endian::little);

Json NumberJson(std::integral auto value) { return value; }

Json NumberJson(std::floating_point auto value) {
  if (std::isfinite(value)) return value;
  if (std::isnan(value)) return "NaN";
  return value > 0 ? "Infinity" : "-Infinity";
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

Json AttributesJson(std::span<const Attribute> attributes) {
  Json all = Json::object();
  for (const Attribute& attribute : attributes) {
    const Json values =
        attribute.is_text ? Json(attribute.texts) : NumbersJson(attribute.dtype, attribute.numbers);
    all[attribute.name] = attribute.is_list ? values : values.at(0);
  }
  return all;
}

// As NumPy writes it: "<f4". Its kind is the first letter of its name.
std::string TypeCode(DType dtype) {
  return fmt::format("{}{}{}", SizeOf(dtype) == 1 ? '|' : '<', DTypeName(dtype).front(),
                     SizeOf(dtype));
}

// In xarray, Zarr's fill value replaces the attribute _FillValue. What that marks stays masked as
// one of the missing values.
void KeepFillAttribute(Json& attributes, const Json& fill) {
  const Json own = attributes.value("_FillValue", fill);
  if (own == fill || !own.is_number()) return;
  Json missing = attributes.value("missing_value", Json::array());
  if (!missing.is_array()) missing = Json::array({missing});
  missing.push_back(own);
  attributes["missing_value"] = std::move(missing);
}

Status WriteNode(const fs::path& folder, const char* kind, Json description,
                 const Json& attributes) {
  const auto save = [&](const char* name, const Json& json) {
    return SaveText(folder / name, json.dump(2, ' ', true, Json::error_handler_t::replace) + "\n");
  };
  description["zarr_format"] = 2;
  return launch::CreateFolders(folder)
      .and_then([&] { return attributes.empty() ? Status() : save(".zattrs", attributes); })
      .and_then([&] { return save(kind, description); })
      .and_then([&] { return SyncFolder(folder); });
}

}  // namespace

Status WriteGroup(const fs::path& folder, std::span<const Attribute> attributes) {
  return WriteNode(folder, ".zgroup", Json::object(), AttributesJson(attributes));
}

Status WriteArray(const fs::path& step_folder, const Manifest& manifest, std::size_t array) {
  const ArraySpec& spec = manifest.declaration.arrays[array];
  const fs::path folder = step_folder / FileNameFor(spec.name);
  if (manifest.findings.clashes.contains(array)) return SyncFolder(folder);
  const Storage storage(manifest, array);
  Json attributes = AttributesJson(spec.attributes);
  if (!spec.units.empty()) attributes["units"] = spec.units;
  std::vector<std::string> dims = spec.dims;
  while (dims.size() < spec.shape.size()) {
    dims.push_back(fmt::format("{}_dim_{}", spec.name, dims.size()));
  }
  attributes["_ARRAY_DIMENSIONS"] = dims;
  const Dims chunks = ChunkShapeOf(manifest, array);
  Json description{{"shape", spec.shape},
                   {"chunks", std::vector(chunks.begin(), chunks.end())},
                   {"dtype", TypeCode(storage.dtype())},
                   {"fill_value", nullptr},
                   {"order", "C"},
                   {"compressor", nullptr},
                   {"filters", nullptr}};
  if (!storage.fill().empty()) {
    description["fill_value"] = NumbersJson(storage.dtype(), storage.fill())[0];
    KeepFillAttribute(attributes, description["fill_value"]);
  }
  return WriteNode(folder, ".zarray", std::move(description), attributes);
}

}  // namespace sluice::archive
