// Sluice's own files in an export or an archive: JSON that is exact, and has a checksum.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "sluice/model.h"

namespace sluice::dataset {

using Json = nlohmann::json;

inline constexpr const char* kRecordFile = ".sluice.json";
inline constexpr int kRecordsFormat = 7;

[[nodiscard]] Checksum ChecksumOfText(std::string_view text);

// Those that read JSON throw if it is not what they wrote.
[[nodiscard]] std::string Hex(ByteView bytes);
[[nodiscard]] std::vector<std::byte> BytesFrom(const Json& hex);
[[nodiscard]] Json TextJson(const std::string& text);
[[nodiscard]] std::string TextFrom(const Json& text);
[[nodiscard]] Json AttributeJson(const Attribute& attribute);
[[nodiscard]] Attribute AttributeFrom(const Json& json);
[[nodiscard]] Json ArrayJson(const ArraySpec& array);
[[nodiscard]] ArraySpec ArrayFrom(const Json& json);
[[nodiscard]] DType DTypeFrom(const Json& name);

template <class Items, class Convert>
auto Each(const Items& items, Convert convert) {
  std::vector<decltype(convert(*items.begin()))> converted;
  converted.reserve(items.size());
  for (const auto& item : items) converted.push_back(convert(item));
  return converted;
}

template <class T>
Json OptionalJson(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

template <class T>
std::optional<T> OptionalFrom(const Json& object, const char* key) {
  const Json value = object.value(key, Json());
  return value.is_null() ? std::nullopt : std::optional(value.get<T>());
}

// A folder has one record. kUnavailable if it has none.
[[nodiscard]] Result<Json> ReadRecord(const std::filesystem::path& folder);
[[nodiscard]] Error Damaged(const std::filesystem::path& file, std::string_view how);

// `interpret` throws if the contents make no sense.
template <class Interpret>
auto ReadRecord(const std::filesystem::path& folder, Interpret interpret) {
  return ReadRecord(folder).and_then([&](const Json& json) -> Result<decltype(interpret(json))> {
    try {
      return interpret(json);
    } catch (const std::exception& error) {
      return Fail(Damaged(folder / kRecordFile, error.what()));
    }
  });
}

}  // namespace sluice::dataset
