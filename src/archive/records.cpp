#include "archive/records.h"

#include <algorithm>

#include "archive/record_json.h"
#include "archive/storage.h"
#include "core/streams/portable.h"
#include "geometry/box.h"
#include "migration/migration.h"
#include "protocol/declaration.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

Json DeclarationJson(const Declaration& declaration) {
  const auto group_json = [](const ConsumerGroup& group) {
    return Json{{"name", TextJson(group.name)}, {"ranks", group.ranks}};
  };
  return {{"arrays", Each(declaration.arrays, ArrayJson)},
          {"consumers", Each(declaration.consumers, group_json)},
          {"attributes", Each(declaration.attributes, AttributeJson)},
          {"keep_newest", declaration.keep_newest},
          {"participants", declaration.participants},
          {"fill_timeout_ms", declaration.fill_timeout.count()},
          {"expected_bytes", OptionalJson(declaration.expected_bytes)},
          {"queue_limit", declaration.queue_limit},
          {"open_steps", declaration.open_steps},
          {"puts_per_rank", declaration.puts_per_rank}};
}

Declaration DeclarationFrom(const Json& json) {
  const auto group_from = [](const Json& group) {
    return ConsumerGroup{TextFrom(group.at("name")), group.at("ranks")};
  };
  const Declaration usual;
  return {.arrays = Each(json.at("arrays"), ArrayFrom),
          .participants = json.value("participants", usual.participants),
          .consumers = Each(json.at("consumers"), group_from),
          .fill_timeout = Timeout(json.value("fill_timeout_ms", usual.fill_timeout.count())),
          .expected_bytes = OptionalFrom<std::uint64_t>(json, "expected_bytes"),
          .queue_limit = json.value("queue_limit", usual.queue_limit),
          .attributes = Each(json.at("attributes"), AttributeFrom),
          .keep_newest = json.at("keep_newest"),
          .open_steps = json.value("open_steps", usual.open_steps),
          .puts_per_rank = json.value("puts_per_rank", usual.puts_per_rank)};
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

Json BandJson(const Band& band) {
  return {{"box", BoxJson(band.box)},
          {"axis", band.axis},
          {"axes", band.axes},
          {"points", Each(band.points.blocks(), Hex)}};
}

Band BandFrom(const Json& json) {
  std::optional<Runs> points = Runs::Of(Each(json.at("points"), BytesFrom));
  if (!points) throw std::runtime_error("it has a malformed list");
  return {BoxFrom(json.at("box")), json.at("axis"), json.at("axes"), std::move(*points)};
}

Json CoverageJson(const Coverage& coverage) {
  Json boxes = Each(coverage.boxes, BoxJson);
  if (coverage.of_format_1) return boxes;
  return {{"boxes", boxes}, {"bands", Each(coverage.bands, BandJson)}};
}

Coverage CoverageFrom(const Json& json) {
  if (json.is_array()) return {.boxes = Each(json, BoxFrom), .of_format_1 = true};
  return {Each(json.at("boxes"), BoxFrom), Each(json.at("bands"), BandFrom)};
}

Json FindingsJson(const Findings& findings) {
  Json json{{"checksums", findings.checksums}, {"clashes", findings.clashes}};
  if (!findings.true_bytes.empty()) json["true_bytes"] = findings.true_bytes;
  return json;
}

Findings FindingsFrom(const Json& json) {
  return {json.at("checksums"),
          json.at("clashes"),
          {},
          json.value("true_bytes", std::vector<std::string>())};
}

Json SubscriberJson(const core::GroupReleases& group) {
  if (group.subscriber_ranks == 0) return {};
  return {{"name", TextJson(group.subscriber)}, {"ranks", group.subscriber_ranks}};
}

Json LimitsJson(const core::GroupReleases& group) {
  if (group.limits.time == Timeout() && group.limits.deliveries == 0) return {};
  return {{"time_ms", group.limits.time.count()},
          {"deliveries", group.limits.deliveries},
          {"overran", group.overran}};
}

Json EntryJson(const std::pair<const Step, Index::Entry>& step) {
  const Index::Entry& entry = step.second;
  return {{"step", step.first},
          {"fingerprint", OptionalJson(entry.fingerprint)},
          {"released", Each(entry.releases, [](const auto& group) { return group.ranks; })},
          {"gave_up", Each(entry.releases, [](const auto& group) { return group.gave_up; })},
          {"subscribers", Each(entry.releases, SubscriberJson)},
          {"deliveries", Each(entry.releases, [](const auto& group) { return group.deliveries; })},
          {"limits", Each(entry.releases, LimitsJson)},
          {"supposed", Each(entry.releases, [](const auto& group) { return group.is_supposed; })},
          {"in_doubt", entry.is_in_doubt},
          {"attempt", OptionalJson(entry.attempt)},
          {"seen_in", OptionalJson(entry.seen_in)}};
}

Index::Entry EntryFrom(const Json& json) {
  Index::Entry entry{.fingerprint = OptionalFrom<std::uint64_t>(json, "fingerprint"),
                     .attempt = OptionalFrom<core::Attempt>(json, "attempt"),
                     .seen_in = OptionalFrom<Era>(json, "seen_in"),
                     .is_in_doubt = json.value("in_doubt", false)};
  for (const Json& ranks : json.at("released")) {
    const bool gave_up = json.contains("gave_up") && json["gave_up"].at(entry.releases.size());
    const Json subscriber =
        json.contains("subscribers") ? json["subscribers"].at(entry.releases.size()) : Json();
    entry.releases.push_back({ranks.get<std::vector<Rank>>(), gave_up});
    if (json.contains("deliveries")) {
      entry.releases.back().deliveries = json["deliveries"].at(entry.releases.size() - 1);
    }
    entry.releases.back().is_supposed =
        json.contains("supposed") && json["supposed"].at(entry.releases.size() - 1);
    const Json limits =
        json.contains("limits") ? json["limits"].at(entry.releases.size() - 1) : Json();
    if (!limits.is_null()) {
      entry.releases.back().limits = {Timeout(limits.at("time_ms").get<Timeout::rep>()),
                                      limits.at("deliveries")};
      entry.releases.back().overran = limits.at("overran");
    }
    if (subscriber.is_null()) continue;
    entry.releases.back().subscriber = TextFrom(subscriber.at("name"));
    entry.releases.back().subscriber_ranks = subscriber.at("ranks");
  }
  return entry;
}

constexpr std::array<std::string_view, 3> kFates{"awaits_choice", "restored", "replaced"};

Json RewoundJson(const Index::Rewound& old) {
  Json json = EntryJson({old.step, old.entry});
  json["put_in"] = old.put_in;
  json["fate"] = kFates.at(static_cast<std::size_t>(old.fate));
  return json;
}

Index::Rewound RewoundFrom(const Json& json) {
  const auto* fate = std::ranges::find(kFates, json.at("fate").get<std::string>());
  Index::Rewound old{json.at("step"), EntryFrom(json), json.at("put_in"),
                     static_cast<Index::Rewound::Fate>(fate - kFates.begin())};
  if (fate == kFates.end() || !old.entry.fingerprint)
    throw std::runtime_error("a bad rewound step");
  return old;
}

Json StreamJson(const std::pair<const std::string, Index::Stream>& named) {
  const Index::Stream& stream = named.second;
  const auto& [era, reign, index, on_disk] = stream.landmark;
  return {{"name", TextJson(named.first)},
          {"cluster", stream.cluster},
          {"epoch", stream.epoch},
          {"landmark", {era, reign, index, on_disk}},
          {"record", Hex(core::PortableRecord(stream.record))},
          {"record_format", static_cast<int>(core::kLedgerFormat)},
          {"steps", Each(stream.steps, EntryJson)},
          {"rewound", Each(stream.rewound, RewoundJson)},
          {"released", Each(stream.released, EntryJson)},
          {"life", OptionalJson(stream.life)},
          {"written_from", OptionalJson(stream.written_from)}};
}

core::Stream StreamRecordFrom(const Json& json) {
  const std::byte format{json.value<std::uint8_t>("record_format", 0)};
  Result<core::Stream> record = migration::OpenRecord(format, BytesFrom(json.at("record")));
  if (!record) throw std::runtime_error(record.error().message);
  return std::move(*record);
}

Index::Stream StreamFrom(const Json& json) {
  Index::Stream stream{json.at("cluster")};
  for (const Json& step : json.at("steps")) stream.steps[step.at("step")] = EntryFrom(step);
  if (!json.contains("record")) {
    if (json.at("closed")) stream.record.ending.Close();
    return stream;
  }
  stream.record = StreamRecordFrom(json);
  // Before format 5, a step that was held behind many gaps could count as freed too.
  for (const auto& [step, entry] : stream.steps) {
    if (step < stream.record.history.known_from) stream.record.history.freed.Erase(step);
    // Nor did its record list the steps that wait for a subscriber.
    if (json.value("record_format", 0) < 5 && entry.fingerprint && entry.releases.empty())
      stream.record.subscriptions.waiting.Add(step);
  }
  stream.epoch = json.at("epoch");
  stream.life = OptionalFrom<core::Life>(json, "life");
  stream.written_from = OptionalFrom<Step>(json, "written_from");
  if (json.contains("rewound")) stream.rewound = Each(json["rewound"], RewoundFrom);
  for (const Json& step : json.value("released", Json::array())) {
    const Index::Entry& entry = stream.released[step.at("step")] = EntryFrom(step);
    if (!entry.fingerprint) throw std::runtime_error("a bad released step");
  }
  const Json& landmark = json.at("landmark");
  stream.landmark = {landmark.at(0), landmark.at(1), landmark.at(2), landmark.at(3)};
  return stream;
}

Json DormantJson(const Index::Dormant& dormant) {
  return {{"cluster", dormant.cluster},
          {"epoch", dormant.streams.epoch},
          {"record", Hex(dormant.streams.record)},
          {"record_format", static_cast<int>(core::kLedgerFormat)},
          {"names", Hex(Encode(dormant.streams.names))}};
}

Index::Dormant DormantFrom(const Json& json) {
  auto names = Decode<std::vector<core::NameHash>>(BytesFrom(json.at("names")));
  if (!names || !std::ranges::is_sorted(*names)) throw std::runtime_error("a bad list of names");
  return {json.at("cluster"),
          {json.at("epoch"), core::PortableRecord(StreamRecordFrom(json)), std::move(*names)}};
}

Json QuotaJson(const std::pair<const std::string, Index::Cap>& named) {
  return {{"streams", TextJson(named.first)},
          {"cluster", named.second.cluster},
          {"memory", OptionalJson(named.second.quota.memory_bytes)},
          {"flash", OptionalJson(named.second.quota.flash_bytes)},
          {"room_for_a_mib", named.second.sized_for}};
}

Index::Cap QuotaFrom(const Json& json) {
  return {json.value("cluster", ""),
          {OptionalFrom<std::uint64_t>(json, "memory"), OptionalFrom<std::uint64_t>(json, "flash")},
          json.value("room_for_a_mib", std::uint64_t{0})};
}

void CheckSound(const Manifest& manifest) {
  if (const Status valid = core::CheckDeclaration(manifest.declaration); !valid) {
    throw std::runtime_error(valid.error().message);
  }
  for (std::size_t array = 0; array < manifest.declaration.arrays.size(); ++array) {
    const Coverage& coverage = manifest.coverages.at(manifest.coverage_of.at(array));
    const auto inside = [&](const Box& box) {
      return geometry::Inside(box, manifest.declaration.arrays[array].shape);
    };
    if (!std::ranges::all_of(coverage.boxes, inside) ||
        !std::ranges::all_of(coverage.bands, inside, &Band::box) ||
        !std::ranges::all_of(coverage.bands, &Band::Sound)) {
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
      index.streams[TextFrom(json.at("name"))] = StreamFrom(json);
    }
    index.dormant = Each(contents.value("dormant", Json::array()), DormantFrom);
    for (const Json& json : contents.value("quotas", Json::array())) {
      index.quotas[TextFrom(json.at("streams"))] = QuotaFrom(json);
    }
    return index;
  });
}

Status Index::Write(const fs::path& folder) const {
  return WriteRecord(folder, {{"streams", Each(streams, StreamJson)},
                              {"dormant", Each(dormant, DormantJson)},
                              {"quotas", Each(quotas, QuotaJson)}});
}

Result<Findings> Findings::Read(const fs::path& folder) {
  return ReadRecord(folder, [](const Json& json) {
    Findings report = FindingsFrom(json);
    json.at("file_bytes").get_to(report.file_bytes);
    return report;
  });
}

Status Findings::Write(const fs::path& folder) const {
  Json report = FindingsJson(*this);
  report["file_bytes"] = file_bytes;
  return WriteRecord(folder, report);
}

std::uint64_t Manifest::FilledBytes(std::size_t array) const {
  return Filled(array).Elements() * SizeOf(declaration.arrays[array].dtype);
}

std::uint64_t Manifest::FilledBytes() const {
  std::uint64_t bytes = 0;
  for (std::size_t array = 0; array < declaration.arrays.size(); ++array) {
    bytes += FilledBytes(array);
  }
  return bytes;
}

bool Manifest::HasHoles(std::size_t array) const {
  const auto& shape = declaration.arrays[array].shape;
  return Filled(array).Elements() != geometry::Elements(shape);
}

ZarrForm Manifest::FormOf(std::size_t array) const {
  if (!forms.empty()) return forms[array];
  const ArraySpec& spec = declaration.arrays[array];
  // xarray knows "not a time" without being told.
  const std::vector<Bytes> own =
      hidden_marks.contains(array) ? OwnMarks(spec) : std::vector<Bytes>();
  return own.empty() ? ZarrForm::For(spec, HasHoles(array), mark)
                     : ZarrForm{spec.dtype, own.front()};
}

Result<Manifest> Manifest::Read(const fs::path& step_folder) {
  return ReadRecord(step_folder, [](const Json& contents) {
    Manifest manifest{contents.at("fingerprint"), DeclarationFrom(contents.at("declaration")),
                      Each(contents.at("coverages"), CoverageFrom)};
    contents.at("coverage_of").get_to(manifest.coverage_of);
    manifest.findings = FindingsFrom(contents.at("findings"));
    manifest.mark = contents.value("mark", kUsualMark);
    manifest.is_compact = contents.value("compact", false);
    manifest.hidden_marks = contents.value("hidden_marks", std::set<std::size_t>());
    for (const Json& units : contents.value("plain_units", Json::array())) {
      manifest.plain_units[units.at(0)] = TextFrom(units.at(1));
    }
    CheckSound(manifest);
    for (const ArraySpec& array : manifest.declaration.arrays) {
      const std::size_t number = manifest.forms.size();
      manifest.forms.push_back(
          contents.contains("stored")
              ? ZarrForm::From(contents["stored"].at(number), array)
              : ZarrForm::Unrecorded(array, manifest.HasHoles(number), manifest.mark));
    }
    return manifest;
  });
}

Status Manifest::Write(const fs::path& step_folder) const {
  Json stored = Json::array();
  while (stored.size() < declaration.arrays.size())
    stored.push_back(FormOf(stored.size()).ToJson());
  const auto units_json = [](const auto& units) {
    return Json::array({units.first, TextJson(units.second)});
  };
  return WriteRecord(step_folder, {{"fingerprint", fingerprint},
                                   {"declaration", DeclarationJson(declaration)},
                                   {"coverages", Each(coverages, CoverageJson)},
                                   {"coverage_of", coverage_of},
                                   {"mark", mark},
                                   {"stored", stored},
                                   {"compact", is_compact},
                                   {"hidden_marks", hidden_marks},
                                   {"plain_units", Each(plain_units, units_json)},
                                   {"findings", FindingsJson(findings)}});
}

fs::path Manifest::FileIn(const fs::path& step_folder) { return step_folder / kRecordFile; }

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
