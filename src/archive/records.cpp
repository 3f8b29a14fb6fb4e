#include "archive/records.h"

#include <algorithm>
#include <fstream>

#include <boost/algorithm/hex.hpp>

#include "archive/files.h"
#include "geometry/box.h"
#include "protocol/declaration.h"
#include "wire/settings_file.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr const char* kFileName = ".sluice.json";
constexpr int kFormat = 1;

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

template <class Items, class Convert>
auto Each(const Items& items, Convert convert) {
  std::vector<decltype(convert(*items.begin()))> converted;
  converted.reserve(items.size());
  for (const auto& item : items) converted.push_back(convert(item));
  return converted;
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
  return {{"name", TextJson(array.name)},
          {"dtype", DTypeName(array.dtype)},
          {"shape", array.shape},
          {"fill", Hex(array.fill)},
          {"dims", Each(array.dims, TextJson)},
          {"units", TextJson(array.units)},
          {"attributes", Each(array.attributes, AttributeJson)},
          {"shared", array.shared}};
}

ArraySpec ArrayFrom(const Json& json) {
  return {.name = TextFrom(json.at("name")),
          .dtype = DTypeFrom(json.at("dtype")),
          .shape = json.at("shape").get<std::vector<std::uint64_t>>(),
          .fill = BytesFrom(json.at("fill")),
          .dims = Each(json.at("dims"), TextFrom),
          .units = TextFrom(json.at("units")),
          .attributes = Each(json.at("attributes"), AttributeFrom),
          .shared = json.at("shared")};
}

// It leaves out how the step was put, which an import decides anew.
Json DeclarationJson(const Declaration& declaration) {
  const auto group_json = [](const ConsumerGroup& group) {
    return Json{{"name", TextJson(group.name)}, {"ranks", group.ranks}};
  };
  return {{"arrays", Each(declaration.arrays, ArrayJson)},
          {"consumers", Each(declaration.consumers, group_json)},
          {"attributes", Each(declaration.attributes, AttributeJson)},
          {"keep_newest", declaration.keep_newest}};
}

Declaration DeclarationFrom(const Json& json) {
  const auto group_from = [](const Json& group) {
    return ConsumerGroup{TextFrom(group.at("name")), group.at("ranks")};
  };
  return {.arrays = Each(json.at("arrays"), ArrayFrom),
          .consumers = Each(json.at("consumers"), group_from),
          .attributes = Each(json.at("attributes"), AttributeFrom),
          .keep_newest = json.at("keep_newest")};
}

// The starts, then the counts.
Json BoxJson(const Box& box) {
  std::vector<std::uint64_t> numbers(box.start.begin(), box.start.end());
  numbers.insert(numbers.end(), box.count.begin(), box.count.end());
  return numbers;
}

Box BoxFrom(const Json& json) {
  const auto numbers = json.get<std::vector<std::uint64_t>>();
  const auto middle = numbers.begin() + std::ssize(numbers) / 2;
  return {{numbers.begin(), middle}, {middle, numbers.end()}};
}

Json FindingsJson(const Findings& findings) {
  return {{"checksums", findings.checksums}, {"clashes", findings.clashes}};
}

Findings FindingsFrom(const Json& json) { return {json.at("checksums"), json.at("clashes")}; }

Status WriteRecord(const fs::path& folder, const Json& contents) {
  const Json record{
      {"format", kFormat}, {"checksum", ChecksumOfText(contents.dump())}, {"contents", contents}};
  return SaveText(folder / kFileName, record.dump() + "\n").and_then([&] {
    return SyncFolder(folder);
  });
}

template <class Interpret>
auto ReadRecord(const fs::path& folder, Interpret interpret)
    -> Result<decltype(interpret(Json()))> {
  const fs::path path = folder / kFileName;
  std::ifstream file(path);
  if (!file && errno == ENOENT) {
    return Fail(Code::kUnavailable, "{} does not exist", Quoted(path.native()));
  }
  if (!file) return Fail(wire::FileError("open", path, errno));
  try {
    const Json record = Json::parse(file);
    if (record.at("format") > kFormat) {
      return Fail(Code::kDenied, "{} is from a later release", Quoted(path.native()));
    }
    const Json& contents = record.at("contents");
    if (record.at("checksum") == ChecksumOfText(contents.dump())) return interpret(contents);
    throw std::runtime_error("its checksum is wrong");
  } catch (const std::exception& error) {
    return Fail(Code::kDataLost, "{} is damaged: {}", Quoted(path.native()), Escaped(error.what()));
  }
}

void CheckSound(const Manifest& manifest) {
  if (const Status valid = core::CheckDeclaration(manifest.declaration); !valid) {
    throw std::runtime_error(valid.error().message);
  }
  for (std::size_t array = 0; array < manifest.declaration.arrays.size(); ++array) {
    for (const Box& box : manifest.coverages.at(manifest.coverage_of.at(array))) {
      if (geometry::Inside(box, manifest.declaration.arrays[array].shape)) continue;
      throw std::runtime_error("a box lies outside its array");
    }
  }
  const std::set<std::size_t>& clashes = manifest.findings.clashes;
  if (clashes.lower_bound(manifest.declaration.arrays.size()) != clashes.end()) {
    throw std::runtime_error("it names an array that it lacks");
  }
}

}  // namespace

Result<Index> Index::Read(const fs::path& folder) {
  return ReadRecord(folder, [](const Json& contents) {
    Index index;
    for (const Json& json : contents.at("streams")) {
      Stream& stream = index.streams[TextFrom(json.at("name"))];
      stream = {json.at("cluster"), json.at("closed")};
      for (const Json& step : json.at("steps")) {
        Entry& entry = stream.steps[step.at("step")];
        if (step.contains("fingerprint")) entry.fingerprint = step["fingerprint"].get<Checksum>();
        step.at("released").get_to(entry.released);
      }
    }
    return index;
  });
}

Status Index::Write(const fs::path& folder) const {
  const auto step_json = [](const std::pair<const Step, Entry>& step) {
    Json json{{"step", step.first}, {"released", step.second.released}};
    if (step.second.fingerprint) json["fingerprint"] = *step.second.fingerprint;
    return json;
  };
  const auto stream_json = [&](const std::pair<const std::string, Stream>& stream) {
    return Json{{"name", TextJson(stream.first)},
                {"cluster", stream.second.cluster_id},
                {"closed", stream.second.closed},
                {"steps", Each(stream.second.steps, step_json)}};
  };
  return WriteRecord(folder, {{"streams", Each(streams, stream_json)}});
}

Result<Findings> Findings::Read(const fs::path& folder) { return ReadRecord(folder, FindingsFrom); }

Status Findings::Write(const fs::path& folder) const {
  return WriteRecord(folder, FindingsJson(*this));
}

std::uint64_t Manifest::FilledBytes(std::size_t array) const {
  std::uint64_t elements = 0;
  for (const Box& box : Filled(array)) elements += geometry::Elements(box.count);
  return elements * SizeOf(declaration.arrays[array].dtype);
}

std::uint64_t Manifest::FilledBytes() const {
  std::uint64_t bytes = 0;
  for (std::size_t array = 0; array < declaration.arrays.size(); ++array) {
    bytes += FilledBytes(array);
  }
  return bytes;
}

Result<Manifest> Manifest::Read(const fs::path& step_folder) {
  return ReadRecord(step_folder, [](const Json& contents) {
    Manifest manifest{contents.at("fingerprint"), DeclarationFrom(contents.at("declaration")),
                      Each(contents.at("coverages"), [](auto& all) { return Each(all, BoxFrom); })};
    contents.at("coverage_of").get_to(manifest.coverage_of);
    manifest.findings = FindingsFrom(contents.at("findings"));
    CheckSound(manifest);
    return manifest;
  });
}

Status Manifest::Write(const fs::path& step_folder) const {
  return WriteRecord(step_folder,
                     {{"fingerprint", fingerprint},
                      {"declaration", DeclarationJson(declaration)},
                      {"coverages", Each(coverages, [](auto& all) { return Each(all, BoxJson); })},
                      {"coverage_of", coverage_of},
                      {"findings", FindingsJson(findings)}});
}

std::string FileNameFor(const std::string& name) {
  constexpr std::size_t kLongest = 200;
  const bool is_utf8 = TextJson(name).is_string();
  std::string safe;
  for (const char letter : name) {
    const auto code = static_cast<unsigned char>(letter);
    // Zarr's own files start with a dot, and it reads a backslash as a slash.
    const bool special = code < ' ' || std::string_view("/\\%").find(letter) != std::string::npos ||
                         (letter == '.' && safe.empty()) || (code > '~' && !is_utf8);
    safe += special ? fmt::format("%{:02X}", code) : std::string(1, letter);
  }
  return safe.size() <= kLongest ? safe : fmt::format("%%{:016x}", ChecksumOfText(name));
}

fs::path FolderOf(const fs::path& folder, const std::string& stream, Step step) {
  return folder / FileNameFor(stream) / std::to_string(step);
}

}  // namespace sluice::archive
