#include "dataset/records.h"

#include <fstream>

#include <boost/algorithm/hex.hpp>

#include "base/text.h"
#include "wire/settings_file.h"

namespace sluice::dataset {

namespace fs = std::filesystem;

Checksum ChecksumOfText(std::string_view text) { return ChecksumOf(as_bytes(std::span(text))); }

std::string Hex(ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

std::vector<std::byte> BytesFrom(const Json& hex) {
  const std::string raw = boost::algorithm::unhex(hex.get<std::string>());
  const ByteView bytes = as_bytes(std::span(raw));
  return {bytes.begin(), bytes.end()};
}

// Names may hold any bytes, and JSON's strings only UTF-8.
Json TextJson(const std::string& text) {
  const Json plain = text;
  const auto dump = [&](Json::error_handler_t bad) { return plain.dump(-1, ' ', false, bad); };
  const bool valid = dump(Json::error_handler_t::ignore) == dump(Json::error_handler_t::replace);
  return valid ? plain : Json{{"hex", Hex(as_bytes(std::span(text)))}};
}

std::string TextFrom(const Json& text) {
  return text.is_string() ? text.get<std::string>()
                          : boost::algorithm::unhex(text.at("hex").get<std::string>());
}

DType DTypeFrom(const Json& name) {
  for (auto type = DType{}; SizeOf(type) != 0; type = DType(static_cast<int>(type) + 1)) {
    if (DTypeName(type) == name.get<std::string>()) return type;
  }
  throw std::runtime_error("it has an unknown type");
}

Json AttributeJson(const Attribute& attribute) {
  return {{"name", TextJson(attribute.name)},  {"is_text", attribute.is_text},
          {"is_list", attribute.is_list},      {"dtype", DTypeName(attribute.dtype)},
          {"numbers", Hex(attribute.numbers)}, {"texts", Each(attribute.texts, TextJson)}};
}

Attribute AttributeFrom(const Json& json) {
  return {.name = TextFrom(json.at("name")),
          .is_text = json.at("is_text"),
          .is_list = json.at("is_list"),
          .dtype = DTypeFrom(json.at("dtype")),
          .numbers = BytesFrom(json.at("numbers")),
          .texts = Each(json.at("texts"), TextFrom)};
}

Json ArrayJson(const ArraySpec& array) {
  Json json{{"name", TextJson(array.name)},
            {"dtype", DTypeName(array.dtype)},
            {"shape", array.shape},
            {"fill", Hex(array.fill)},
            {"dims", Each(array.dims, TextJson)},
            {"units", TextJson(array.units)},
            {"attributes", Each(array.attributes, AttributeJson)},
            {"shared", array.shared},
            {"convertible", array.convertible},
            {"keep_bits", array.keep_bits}};
  if (array.fixed) json["fixed"] = true;
  return json;
}

ArraySpec ArrayFrom(const Json& json) {
  return {.name = TextFrom(json.at("name")),
          .dtype = DTypeFrom(json.at("dtype")),
          .shape = json.at("shape").get<std::vector<std::uint64_t>>(),
          .fill = BytesFrom(json.at("fill")),
          .dims = Each(json.at("dims"), TextFrom),
          .units = TextFrom(json.at("units")),
          .attributes = Each(json.at("attributes"), AttributeFrom),
          .shared = json.at("shared"),
          .convertible = json.value("convertible", false),
          .keep_bits = json.value("keep_bits", 0U),
          .fixed = json.value("fixed", false)};
}

Result<Json> ReadRecord(const fs::path& folder) {
  const fs::path path = folder / kRecordFile;
  std::ifstream file(path);
  if (!file && errno == ENOENT) {
    return Fail(Code::kUnavailable, "{} does not exist", Quoted(path.native()));
  }
  if (!file) return Fail(wire::FileError("open", path, errno));
  try {
    Json record = Json::parse(file);
    if (record.at("format") > kRecordsFormat) {
      return Fail(Code::kDenied, "{} is from a later release", Quoted(path.native()));
    }
    Json& contents = record.at("contents");
    if (record.at("checksum") == ChecksumOfText(contents.dump())) return std::move(contents);
    return Fail(Damaged(path, "its checksum is wrong"));
  } catch (const std::exception& error) {
    return Fail(Damaged(path, error.what()));
  }
}

Error Damaged(const fs::path& file, std::string_view how) {
  return {Code::kDataLost, fmt::format("{} is damaged: {}", Quoted(file.native()), Escaped(how))};
}

}  // namespace sluice::dataset
