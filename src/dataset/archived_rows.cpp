#include "dataset/archived_rows.h"

#include <cstdio>
#include <fstream>

#include "base/text.h"
#include "dataset/frames.h"
#include "dataset/points.h"
#include "dataset/region.h"
#include "geometry/box.h"

namespace sluice::dataset {
namespace {

namespace fs = std::filesystem;

fs::path LogFolderOf(const fs::path& archive) { return archive / ".sluice" / "log"; }

// Nothing if the lines are not those that the record counts.
std::optional<std::vector<ArchivedRow>> RowsOfLog(
    const fs::path& archive, const Json& record,
    std::vector<std::pair<Step, std::uint64_t>>& steps) {
  std::ifstream file(LogFolderOf(archive) / "steps.jsonl");
  std::vector<ArchivedRow> rows;
  Checksum checksum = 0;
  std::uint64_t end = 0;
  for (std::string line; end < record.at("length") && std::getline(file, line);) {
    end += line.size() + 1;
    checksum = HashOf(checksum, ChecksumOfText(line));
    const Json json = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!json.is_object()) return std::nullopt;
    ArchivedRow step{json.at("step"), json.at("fingerprint"), json.at("step"),
                     json.value("lacks", std::set<std::uint32_t>())};
    steps.emplace_back(step.step, step.fingerprint);
    if (json.at("row") == rows.size() || rows.empty()) {
      rows.push_back(std::move(step));
      continue;
    }
    ArchivedRow& row = rows.back();
    row.fingerprint = HashOf(row.fingerprint, step.fingerprint);
    row.last = step.step;
    std::erase_if(row.lacking,
                  [&](std::uint32_t series) { return !step.lacking.contains(series); });
  }
  if (checksum != record.at("checksum")) return std::nullopt;
  rows.resize(std::min<std::size_t>(rows.size(), record.at("rows")));
  for (const std::uint64_t masked : record.value("masked", std::set<std::uint64_t>())) {
    if (masked < rows.size()) rows[masked].fingerprint = HashOf(rows[masked].fingerprint);
  }
  return rows;
}

// Only the archive's own code can tell what an old folder shows, and clients do not have that.
Result<Shown> AskProgram(const fs::path& archive) {
  std::error_code unreadable;
  if (!fs::exists(LogFolderOf(archive), unreadable)) return Fail(Code::kUnavailable, "no log");
  const std::string command = fmt::format("exec 2>&1; sluice {} -- {}", kDescribeCommand,
                                          Hex(std::as_bytes(std::span(archive.native()))));
  // NOLINTNEXTLINE(*-command-processor, cert-env33-c): its one argument is hexadecimal.
  const std::unique_ptr<FILE, int (*)(FILE*)> answer(::popen(command.c_str(), "re"), ::pclose);
  std::string text;
  for (int letter = 0; answer && (letter = std::fgetc(answer.get())) != EOF;)
    text += static_cast<char>(letter);
  const Json shown = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (shown.is_object()) return Shown::From(shown);
  return Fail(Code::kDenied,
              "{} was last written by release 0.5.0 or earlier. To open it, put this release's "
              "`sluice` on the PATH. Asking that gave: {}",
              Quoted(archive.native()), Escaped(text.substr(0, text.find('\n'))));
}

// Rows are logged, then described and then shown, so the reverse order finds all that they need.
ArchivedRows LoadOnce(const fs::path& archive, const ArchivedRows::Describe& describe,
                      Status& status) {
  ArchivedRows loaded{archive, describe};
  const auto read_shown = [&] {
    Result<Shown> shown = ReadRecord(Shown::FolderIn(archive), Shown::From);
    if (shown || shown.error().code != Code::kUnavailable) return shown;
    return describe ? describe(archive) : AskProgram(archive);
  };
  std::ifstream numbers(archive / "step" / ".zarray");
  const Result<Json> shown_rows = numbers ? Json::parse(numbers).at("shape").at(0) : Json(0);
  status = read_shown()
               .and_then([&](Shown shown) {
                 loaded.shown = std::move(shown);
                 return ReadRecord(LogFolderOf(archive));
               })
               .and_then([&](const Json& log) -> Status {
                 std::optional<std::vector<ArchivedRow>> rows =
                     RowsOfLog(archive, log, loaded.steps);
                 if (!rows) return Fail(Damaged(LogFolderOf(archive), "its checksum is wrong"));
                 rows->resize(std::min<std::size_t>(rows->size(), *shown_rows));
                 loaded.rows = std::move(*rows);
                 loaded.cluster = log.at("cluster");
                 loaded.life = log.value("life", std::uint64_t{});
                 loaded.attempt = log.at("attempt");
                 loaded.has_missed = !log.value("missed", Json::array()).empty();
                 loaded.log = log;
                 return read_shown().and_then([&](const Shown& again) -> Status {
                   if (again == loaded.shown) return {};
                   return Fail(Code::kDataLost, "{} keeps changing", Quoted(archive.native()));
                 });
               });
  return loaded;
}

}  // namespace

Result<ArchivedRows> ArchivedRows::Load(const fs::path& archive, const Describe& describe) {
  // A running archive may take rows back meanwhile.
  constexpr int kTries = 5;
  Status status;
  for (int each = 0; each < kTries; ++each) {
    try {
      ArchivedRows loaded = LoadOnce(archive, describe, status);
      if (status) return loaded;
    } catch (const Json::exception& error) {
      status = Fail(Damaged(archive, error.what()));
    }
  }
  if (status.error().code != Code::kUnavailable) return Fail(status.error());
  return Fail(Code::kInvalidArgument, "{} is no archive", Quoted(archive.native()));
}

bool ArchivedRows::IsCurrent() const {
  const Result<Json> now = ReadRecord(LogFolderOf(folder));
  return now && *now == log && log.at("rows") == rows.size();
}

bool ArchivedRows::Has(const ShownVariable& variable, std::uint64_t row) const {
  return variable.stored.fixed || !variable.array ||
         (rows[row].last >= variable.since && !rows[row].lacking.contains(variable.series));
}

Status ArchivedRows::Read(const ShownVariable& variable, std::uint64_t row,
                          const Target& piece) const {
  const bool has_rows = !variable.stored.fixed;
  const std::uint64_t chunk_rows = has_rows ? variable.chunks[0] : 1;
  const Dims tile(std::vector(variable.chunks.begin() + (has_rows ? 1 : 0), variable.chunks.end()));
  const std::size_t element = SizeOf(piece.dtype);
  const std::uint64_t row_bytes = geometry::Elements(tile) * element;
  const std::uint64_t row_start = row % chunk_rows * row_bytes;
  Box grid = BoundsOf(piece);
  for (std::size_t axis = 0; axis < tile.size(); ++axis) {
    const std::uint64_t end = DivideUp(grid.start[axis] + grid.count[axis], tile[axis]);
    grid.start[axis] /= tile[axis];
    grid.count[axis] = end - grid.start[axis];
  }
  Status status;
  ForEachPoint(grid, [&](const Dims& place) {
    Box box{place, tile};
    std::ranges::transform(place, tile, box.start.begin(), std::multiplies());
    const std::optional<Target> part = Within(piece, box);
    if (!status || !part) return;
    std::vector<std::uint64_t> key(place);
    if (has_rows || key.empty()) key.insert(key.begin(), has_rows ? row / chunk_rows : 0);
    Box last = BoundsOf(*part);
    for (std::size_t axis = 0; axis < tile.size(); ++axis) last.start[axis] += last.count[axis] - 1;
    const std::uint64_t first = PlaceOf(part->box.start, box) * element;
    const std::uint64_t end = (PlaceOf(last.start, box) + 1) * element;
    status = Unpack(folder / variable.stored.name / fmt::to_string(fmt::join(key, ".")),
                    has_rows && variable.array, chunk_rows * row_bytes, row_start + first,
                    row_start + end)
                 .map([&](const Unpacked& got) {
                   CopyFrom(ByteView(got.values).subspan(row_start + first - got.first_byte), box,
                            first, *part);
                 });
  });
  return status;
}

}  // namespace sluice::dataset
