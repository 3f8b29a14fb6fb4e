#include "dataset/archived_rows.h"

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <sstream>
#include <utility>

#include "base/text.h"
#include "dataset/frames.h"
#include "dataset/points.h"
#include "dataset/region.h"
#include "dataset/valid_range.h"
#include "geometry/box.h"

namespace sluice::dataset {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kRowsAhead = 1024;

fs::path LogFolderOf(const fs::path& archive) { return archive / ".sluice" / "log"; }

KindOfRow KindOf(const Json& line) {
  KindOfRow kind{line.value("lacks", std::set<std::uint32_t>())};
  const auto arrays = line.find("array_attrs");
  if (arrays == line.end()) return kind;
  for (const auto& array : arrays->items()) {
    Json& range = kind.ranges[array.key()] = Json::object();
    for (const auto& each : array.value().items()) {
      if (GivesValidRange(each.key())) range[each.key()] = each.value();
    }
  }
  return kind;
}

std::uint32_t NumberOfKind(KindOfRow kind, std::vector<std::shared_ptr<const KindOfRow>>& kinds) {
  constexpr std::size_t kRecent = 32;
  for (std::size_t back = 1; back <= std::min(kRecent, kinds.size()); ++back) {
    if (*kinds[kinds.size() - back] == kind) return kinds.size() - back;
  }
  kinds.push_back(std::make_shared<const KindOfRow>(std::move(kind)));
  return kinds.size() - 1;
}

// A step lacks such a series, though its line cannot say so.
bool BeganAfter(const Shown& shown, std::uint32_t series, Step step) {
  return std::ranges::any_of(shown.variables, [&](const ShownVariable& variable) {
    return variable.array && variable.series == series && variable.since > step;
  });
}

// Gives `loaded` all of the log's rows. It may have those of an `earlier` record already: each
// line's checksum takes in the last, so the new ones show whether those stand. False if the lines
// are not those that the record counts.
bool ReadLog(const Json& earlier, const Json& record, ArchivedRows& loaded) {
  std::vector<ArchivedRow>& rows = loaded.rows;
  Checksum checksum = earlier.value("checksum", Checksum{});
  std::uint64_t end = earlier.value("length", std::uint64_t{});
  std::ifstream file(LogFolderOf(loaded.folder) / "steps.jsonl");
  file.seekg(static_cast<std::streamoff>(end));
  for (std::string line; end < record.at("length") && std::getline(file, line);) {
    end += line.size() + 1;
    checksum = HashOf(checksum, ChecksumOfText(line));
    const Json json = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!json.is_object()) return false;
    KindOfRow kind = KindOf(json);
    if (json.at("row") == rows.size() || rows.empty()) {
      rows.push_back({json.at("step"), json.at("fingerprint")});
    } else {
      rows.back().fingerprint =
          HashOf(rows.back().fingerprint, json.at("fingerprint").get<std::uint64_t>());
      const KindOfRow& before = *loaded.kinds[rows.back().kind];
      std::erase_if(kind.lacking, [&](std::uint32_t series) {
        return !before.lacking.contains(series) &&
               !BeganAfter(loaded.shown, series, rows.back().last);
      });
      // A period's steps have had several ranges unless all say the same.
      for (const auto& [array, range] : before.ranges) {
        if (kind.ranges.try_emplace(array, range).first->second != range)
          kind.ranges[array] = Json::object();
      }
    }
    rows.back().last = json.at("step");
    loaded.steps.emplace_back(json.at("step"), json.at("fingerprint"));
    rows.back().kind = NumberOfKind(std::move(kind), loaded.kinds);
  }
  for (const std::uint64_t masked : record.value("masked", std::set<std::uint64_t>())) {
    if (masked < rows.size() && !std::exchange(rows[masked].is_masked, true))
      rows[masked].fingerprint = HashOf(rows[masked].fingerprint);
  }
  return checksum == record.at("checksum");
}

// The consolidated description is written after all else that a row needs, and is on the disk
// before the row's steps are released. It may hold a bare NaN, so it is not parsed as a whole.
std::uint64_t RowsShownBy(const fs::path& archive) {
  std::ostringstream all;
  all << std::ifstream(archive / ".zmetadata").rdbuf();
  const std::string text = std::move(all).str();
  const std::size_t shape = text.find("\"shape\"", text.find("\"step/.zarray\":"));
  const std::size_t start = text.find_first_of("0123456789", shape);
  return start != std::string::npos ? std::strtoull(&text[start], nullptr, 10) : 0;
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
                      const ArchivedRows* earlier, Status& status) {
  ArchivedRows loaded{archive, describe};
  const auto read_shown = [&] {
    Result<Shown> shown = ReadRecord(Shown::FolderIn(archive), Shown::From);
    if (shown || shown.error().code != Code::kUnavailable) return shown;
    return describe ? describe(archive) : AskProgram(archive);
  };
  const std::uint64_t shown_rows = RowsShownBy(archive);
  status = read_shown()
               .and_then([&](Shown shown) {
                 loaded.shown = std::move(shown);
                 return ReadRecord(LogFolderOf(archive));
               })
               .and_then([&](const Json& log) -> Status {
                 const bool goes_on = earlier != nullptr && earlier->log.value("masked", Json()) ==
                                                                log.value("masked", Json());
                 if (goes_on) {
                   loaded.kinds = earlier->kinds;
                   loaded.steps.reserve(earlier->steps.size() + kRowsAhead);
                   loaded.steps = earlier->steps;
                   loaded.rows.reserve(earlier->rows.size() + kRowsAhead);
                   for (const auto* part : {&earlier->rows, &earlier->unshown})
                     loaded.rows.insert(loaded.rows.end(), part->begin(), part->end());
                 }
                 if (!ReadLog(goes_on ? earlier->log : Json::object(), log, loaded))
                   return Fail(Damaged(LogFolderOf(archive), "its checksum is wrong"));
                 // After a rewind, fewer are shown before any is logged again.
                 const std::size_t shown =
                     std::min({loaded.rows.size(), log.at("rows").get<std::size_t>(), shown_rows,
                               RowsShownBy(archive)});
                 loaded.unshown.assign(loaded.rows.begin() + static_cast<std::ptrdiff_t>(shown),
                                       loaded.rows.end());
                 loaded.rows.resize(shown);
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

Result<ArchivedRows> LoadAfter(const ArchivedRows* earlier, const fs::path& archive,
                               const ArchivedRows::Describe& describe) {
  // A running archive may take rows back meanwhile.
  constexpr int kTries = 6;
  Status status;
  for (int each = 0; each < kTries; ++each) {
    try {
      ArchivedRows loaded = LoadOnce(archive, describe, each == 0 ? earlier : nullptr, status);
      if (status) return loaded;
    } catch (const Json::exception& error) {
      status = Fail(Damaged(archive, error.what()));
    }
  }
  if (status.error().code != Code::kUnavailable) return Fail(status.error());
  return Fail(Code::kInvalidArgument, "{} is no archive", Quoted(archive.native()));
}

}  // namespace

Result<ArchivedRows> ArchivedRows::Load(const fs::path& archive, const Describe& describe) {
  return LoadAfter(nullptr, archive, describe);
}

Result<ArchivedRows> ArchivedRows::Reload() const { return LoadAfter(this, folder, describe); }

bool ArchivedRows::HasSameLog() const { return ReadRecord(LogFolderOf(folder)) == log; }

bool ArchivedRows::IsCurrent() const { return HasSameLog() && log.at("rows") == rows.size(); }

bool ArchivedRows::StepHad(const ShownVariable& variable, const ArchivedRow& row) const {
  return row.last >= variable.since && !kinds[row.kind]->lacking.contains(variable.series);
}

bool ArchivedRows::Has(const ShownVariable& variable, std::uint64_t row) const {
  return variable.stored.fixed || !variable.array || StepHad(variable, rows[row]);
}

Status ArchivedRows::Read(const ShownVariable& variable, std::uint64_t row, const Target& piece,
                          ByteView unwritten) const {
  const ArraySpec& stored = variable.stored;
  // The log has a row's mask before its counts do.
  if (!variable.array && stored.dtype == DType::kInt64 && rows[row].is_masked) {
    FillPiece(piece, Bytes(sizeof(std::int64_t)));
    return {};
  }
  if (stored.dtype == piece.dtype) return ReadStored(variable, row, piece);
  const std::size_t size = SizeOf(stored.dtype);
  Bytes values(geometry::Elements(piece.box.count) * size);
  Target wide{piece.array, piece.box, stored.dtype, values.data()};
  wide.every = piece.every;
  return ReadStored(variable, row, Spelt(wide)).map([&] {
    for (std::size_t at = 0; at < values.size(); at += size) {
      if (std::ranges::equal(ByteView(values).subspan(at, size), stored.fill))
        std::ranges::copy(unwritten, &values[at]);
    }
    NarrowIntegers(size, SizeOf(piece.dtype), values);
    Target packed = piece;
    packed.every.assign(piece.every.size(), 1);
    CopyFrom(values, piece.box, 0, packed);
  });
}

Status ArchivedRows::ReadStored(const ShownVariable& variable, std::uint64_t row,
                                const Target& piece) const {
  const bool has_rows = !variable.stored.fixed;
  const std::uint64_t chunk_rows = has_rows ? variable.chunks[0] : 1;
  const Dims tile(std::vector(variable.chunks.begin() + (has_rows ? 1 : 0), variable.chunks.end()));
  const std::size_t element = SizeOf(piece.dtype);
  const std::uint64_t row_bytes = geometry::Elements(tile) * element;
  const std::uint64_t row_start = row % chunk_rows * row_bytes;
  Box grid = BoundsOf(piece);
  Box tiles = geometry::Whole(variable.stored.shape);
  for (std::size_t axis = 0; axis < tile.size(); ++axis) {
    const std::uint64_t end = DivideUp(grid.start[axis] + grid.count[axis], tile[axis]);
    tiles.count[axis] = DivideUp(tiles.count[axis], tile[axis]);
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
    ChunkFile chunk{folder / variable.stored.name / fmt::to_string(fmt::join(key, ".")),
                    chunk_rows * row_bytes, element, has_rows && variable.array};
    if (!variable.checksums.empty()) chunk.checksum = variable.checksums.at(PlaceOf(place, tiles));
    status = Unpack(chunk, row_start + first, row_start + end).map([&](const Unpacked& got) {
      CopyFrom(ByteView(got.values).subspan(row_start + first - got.first_byte), box, first, *part);
    });
  });
  return status;
}

}  // namespace sluice::dataset
