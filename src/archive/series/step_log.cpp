#include "archive/series/step_log.h"

#include <algorithm>
#include <fstream>
#include <ranges>

#include "archive/fence.h"
#include "archive/files.h"
#include "archive/series/catalog.h"
#include "io/descriptor.h"
#include "launch/data_folder.h"
#include "wire/settings_file.h"

namespace sluice::archive {
namespace {

StepLog::Identity IdentityFrom(const Json& json) {
  return {json.at("cluster"), json.value("life", core::Life{}), json.value("era", core::Epoch{})};
}

Json StayJson(const StepLog::Stay& stay) {
  return {{"cluster", stay.stream.cluster}, {"life", stay.stream.life},
          {"era", stay.stream.era},         {"attempt", stay.attempt},
          {"agrees_to", stay.agrees_to},    {"inherited", stay.inherited},
          {"unproven", stay.unproven},      {"end", stay.end}};
}

StepLog::Stay StayFrom(const Json& json) {
  return {IdentityFrom(json),
          json.at("attempt"),
          json.at("agrees_to"),
          json.value("inherited", std::size_t{}),
          json.value("unproven", std::size_t{}),
          json.value("end", std::size_t{})};
}

Dating DatingFrom(const Json& line) {
  if (!line.contains("when")) return {};
  const Json& when = line["when"];
  return {{when.at(0), when.at(1)}, when.at(2), when.at(3)};
}

}  // namespace

// A file has a line for each step, and the folder's record says how much of that file counts.
StepLog::StepLog(const std::filesystem::path& archive)
    : folder_(OwnFolder(archive) / "log"), file_(folder_ / "steps.jsonl") {}

Status StepLog::Create() {
  return launch::CreateFolders(folder_).and_then([&] { return Save(file_, {}); }).and_then([&] {
    return Commit(0);
  });
}

Status StepLog::DropDraft() const { return Remove(DraftOf(folder_ / kRecordFile)); }

Status StepLog::Load() {
  steps_.clear();
  lines_.clear();
  ever_lacking_.clear();
  std::optional<Stay> former;
  const Result<Line> last = ReadRecord(folder_, [&](const Json& json) {
    rows_ = json.at("rows");
    source_ = {IdentityFrom(json),
               json.at("attempt"),
               json.at("inherited"),
               json.value("unproven", std::size_t{}),
               json.value("restored", std::size_t{}),
               json.value("knows_every_rewind", false),
               json.value("aborted", std::set<Step>()),
               json.value("exports", decltype(Source::exports){}),
               json.value("export_void_from", kNoStep),
               json.value("agrees_to", Step{})};
    source_.stays = Each(json.value("stays", Json::array()), StayFrom);
    source_.missed = json.value("missed", decltype(Source::missed){});
    source_.is_named_by_model = json.value("is_named_by_model", false);
    source_.accepted_before = json.value("accepted_before", Step{});
    source_.spared_before = json.value("spared_before", Step{});
    unsummed_ = json.value("unsummed_periods", decltype(unsummed_){});
    for (const Step step : json.value("unsummed", std::set<Step>())) unsummed_.try_emplace(step);
    masked_ = json.value("masked", std::set<std::uint64_t>());
    if (json.contains("former")) former = StayFrom(json["former"]);
    return Line{json.at("length"), json.at("checksum")};
  });
  if (!last && last.error().code == Code::kUnavailable) {
    return Fail(Code::kDataLost, "{}", last.error().message);
  }
  if (!last) return Fail(last.error());
  std::ifstream file(file_);
  if (!file) return Fail(wire::FileError("open", file_, errno));
  try {
    for (std::string line; LastLine().end < last->end && std::getline(file, line);) {
      const Json json = Json::parse(line);
      Note(line,
           {json.at("step"), json.at("fingerprint"), json.at("row"), json.value("sums", false),
            json.value("checkpoint", Checkpoint::kMaybe), json.value("follows_unseen", false),
            DatingFrom(json)},
           json.value("lacks", Lacking()));
    }
  } catch (const Json::exception& error) {
    return Fail(Damaged(file_, error.what()));
  }
  // Release 0.5.0 knew one earlier stream, and not where the steps of a stream begin.
  if (former) {
    for (Stay stay : {Stay{source_.stream, source_.attempt, source_.agrees_to}, *former}) {
      stay.unproven = stay.end = CountBelow(stay.agrees_to);
      source_.stays.push_back(std::move(stay));
    }
  }
  if (LastLine().checksum == last->checksum) return {};
  return Fail(Damaged(file_, "its checksum is wrong"));
}

Status StepLog::Append(const std::vector<Addition>& additions, std::uint64_t rows) {
  const std::uint64_t end = LastLine().end;
  if (!additions.empty()) {
    unsummed_.erase(unsummed_.lower_bound(additions.front().step.step), unsummed_.end());
  }
  std::string text;
  for (const auto& [step, lacking, attributes] : additions) {
    Json json{{"step", step.step}, {"fingerprint", step.fingerprint}, {"row", step.row}};
    if (step.has_sums) json["sums"] = true;
    if (step.checkpoint != Checkpoint::kMaybe) json["checkpoint"] = step.checkpoint;
    if (step.follows_unseen) json["follows_unseen"] = true;
    if (const auto& [interval, period, ends] = step.dating; step.dating != Dating{})
      json["when"] = {interval.start, interval.end, period, ends};
    if (!lacking.empty()) json["lacks"] = lacking;
    if (!attributes.is_null()) json.update(attributes);
    const std::string line = json.dump(-1, ' ', false, Json::error_handler_t::replace);
    Note(line, step, lacking);
    text += line + "\n";
  }
  const Result<io::Descriptor> file = OpenToWrite();
  if (!file) return Fail(file.error());
  if (::ftruncate(file->get(), static_cast<off_t>(end)) != 0 ||
      !WriteAt(file->get(), as_bytes(std::span(text)), end) || ::fdatasync(file->get()) != 0) {
    return Fail(wire::FileError("write", file_, errno));
  }
  return Commit(rows);
}

Status StepLog::Shorten(std::size_t steps, std::uint64_t rows, std::size_t unsummed) {
  for (const LoggedStep& step : std::span(steps_).subspan(steps, unsummed)) {
    unsummed_[step.step] = step.dating.period;
  }
  const bool loses_lines = steps < steps_.size();
  steps_.resize(steps);
  lines_.resize(steps);
  std::set<const Lacking*> left;
  for (const Line& line : lines_) left.insert(line.lacking);
  ever_lacking_.clear();
  for (const Lacking* lacking : left) ever_lacking_.insert(lacking->begin(), lacking->end());
  return Commit(rows).map([&] {
    if (!loses_lines) return;
    const Result<io::Descriptor> file = OpenToWrite();
    if (file) std::ignore = ::ftruncate(file->get(), static_cast<off_t>(LastLine().end));
  });
}

// See fence.h. The copy gains a byte, which does not count, so that it is not left alone.
Result<io::Descriptor> StepLog::OpenToWrite() {
  if (!is_own_file_) {
    const Status copied = LoadAll(file_).and_then([&](Bytes lines) {
      lines.push_back(std::byte{'\n'});
      return Save(file_, lines).and_then([&] { return SyncFolder(folder_); });
    });
    if (!copied) return Fail(copied.error());
    is_own_file_ = true;
  }
  io::Descriptor file(::open(file_.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file) return Fail(wire::FileError("write", file_, errno));
  return Fence::Check().map([&] { return std::move(file); });
}

Status StepLog::NoteSource(Source source) {
  if (source == source_) return {};
  source_ = std::move(source);
  return Commit(rows_);
}

Status StepLog::ForgetUnsummedFrom(Step first) {
  if (unsummed_.lower_bound(first) == unsummed_.end()) return {};
  unsummed_.erase(unsummed_.lower_bound(first), unsummed_.end());
  return Commit(rows_);
}

Status StepLog::NoteMasked(std::uint64_t row) {
  masked_.insert(row);
  return Commit(rows_);
}

Status StepLog::CopyRows(std::uint64_t first_row, std::uint64_t end_row, StepLog& copy) const {
  const std::size_t first = InRow(first_row).data() - steps_.data();
  std::ifstream file(file_);
  file.seekg(static_cast<std::streamoff>(first == 0 ? 0 : lines_[first - 1].end));
  std::vector<Addition> additions;
  std::set<std::uint64_t> masked;
  for (std::size_t each = first; each < steps_.size() && steps_[each].row < end_row; ++each) {
    if (IsMasked(steps_[each].row)) masked.insert(steps_[each].row - first_row);
    std::string line;
    std::getline(file, line);
    Json json = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!json.is_object()) return Fail(Damaged(file_, "it has changed since it was read"));
    LoggedStep step = steps_[each];
    json["row"] = step.row -= first_row;
    additions.push_back({step, *lines_[each].lacking, std::move(json)});
  }
  return copy.Create().and_then([&] {
    copy.masked_ = masked;
    return copy.Append(additions, additions.back().step.row + 1);
  });
}

void StepLog::Note(std::string_view line, const LoggedStep& step, const Lacking& lacking) {
  const Line last = LastLine();
  const Lacking* const shared = &*lackings_.insert(lacking).first;
  if (shared != last.lacking) ever_lacking_.insert(lacking.begin(), lacking.end());
  steps_.push_back(step);
  lines_.push_back(
      {last.end + line.size() + 1, HashOf(last.checksum, ChecksumOfText(line)), shared});
}

Status StepLog::Commit(std::uint64_t rows) {
  rows_ = rows;
  for (std::size_t* count : {&source_.inherited, &source_.unproven, &source_.restored}) {
    *count = std::min(*count, steps_.size());
  }
  for (Stay& stay : source_.stays) stay.end = std::min(stay.end, steps_.size());
  masked_.erase(masked_.lower_bound(rows), masked_.end());
  std::erase_if(source_.aborted, [&](Step step) { return Find(step) == nullptr; });
  return WriteRecord(folder_, {{"length", LastLine().end},
                               {"checksum", LastLine().checksum},
                               {"rows", rows},
                               {"cluster", source_.stream.cluster},
                               {"life", source_.stream.life},
                               {"era", source_.stream.era},
                               {"attempt", source_.attempt},
                               {"inherited", source_.inherited},
                               {"unproven", source_.unproven},
                               {"restored", source_.restored},
                               {"knows_every_rewind", source_.knows_every_rewind},
                               {"aborted", source_.aborted},
                               {"exports", source_.exports},
                               {"export_void_from", source_.export_void_from},
                               {"agrees_to", source_.agrees_to},
                               {"stays", Each(source_.stays, StayJson)},
                               {"missed", source_.missed},
                               {"is_named_by_model", source_.is_named_by_model},
                               {"accepted_before", source_.accepted_before},
                               {"spared_before", source_.spared_before},
                               {"unsummed_periods", unsummed_},
                               {"masked", masked_}});
}

std::size_t StepLog::CountBelow(Step step) const {
  return std::ranges::lower_bound(steps_, step, {}, &LoggedStep::step) - steps_.begin();
}

const LoggedStep* StepLog::Find(Step step) const {
  const std::size_t place = CountBelow(step);
  return place < steps_.size() && steps_[place].step == step ? &steps_[place] : nullptr;
}

std::span<const LoggedStep> StepLog::InRow(std::uint64_t row) const {
  return std::ranges::equal_range(steps_, row, {}, &LoggedStep::row);
}

std::uint64_t StepLog::FilledTo(std::uint32_t series, Step since, std::uint64_t first_row,
                                std::uint64_t end_row) const {
  const auto end = std::ranges::lower_bound(steps_, end_row, {}, &LoggedStep::row);
  for (const LoggedStep& step : std::span(steps_.begin(), end) | std::views::reverse) {
    if (step.row < first_row || step.step < since) break;
    if (!Lacks(step, series)) return step.row + 1;
  }
  return 0;
}

bool StepLog::Lacks(const LoggedStep& step, std::uint32_t series) const {
  return std::ranges::binary_search(*lines_[&step - steps_.data()].lacking, series);
}

}  // namespace sluice::archive
