#include "archive/step_export.h"

#include <algorithm>
#include <set>

#include "archive/fence.h"
#include "archive/files.h"
#include "archive/large_integers.h"
#include "archive/missing_times.h"
#include "archive/storage.h"
#include "archive/survey.h"
#include "archive/true_bytes.h"
#include "archive/zarr.h"
#include "base/text.h"
#include "launch/data_folder.h"
#include "protocol/declaration.h"
#include "wire/settings_file.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

constexpr const char* kReports = ".reports";
// The leading part may have finished before this one began.
constexpr Timeout kStampPatience = 3s;

// Zarr's readers would show a group without the arrays in its zip files, and pass over a folder
// that is no group. This they refuse, and quote.
Status WriteSignpost(const fs::path& step_folder) {
  const char* const text = "this step is split into the stores large and small-*.zip: open those";
  return WriteNode(step_folder, {".zgroup", {{"zarr_format", text}}, Json::object()});
}

std::vector<ArraySpec> ArraysToSave(const Declaration& declaration,
                                    const std::set<std::string>& chosen) {
  std::vector<ArraySpec> arrays;
  std::ranges::copy_if(declaration.arrays, std::back_inserter(arrays),
                       [&](const ArraySpec& array) { return chosen.contains(array.name); });
  return chosen.empty() || arrays.size() < chosen.size() ? declaration.arrays : arrays;
}

// `arrays` are some of its own, in its order.
void Narrow(Manifest& manifest, std::vector<ArraySpec> arrays) {
  if (arrays.size() == manifest.declaration.arrays.size()) return;
  std::vector<std::size_t> coverage_of;
  for (std::size_t number = 0; coverage_of.size() < arrays.size(); ++number) {
    if (manifest.declaration.arrays[number].name == arrays[coverage_of.size()].name)
      coverage_of.push_back(manifest.coverage_of[number]);
  }
  manifest.coverage_of = std::move(coverage_of);
  manifest.declaration.arrays = std::move(arrays);
}

}  // namespace

StepExport::StepExport(Context& context, LiveStep live)
    : context_(context),
      options_(context.options),
      live_(std::move(live)),
      home_(FolderOf(context.folder, live_.stream, live_.step)),
      place_(context.drafts.Of(live_)) {}

Status StepExport::Lead() {
  Status status = SaveAll();
  // It may have filled the disk, on which smaller steps would still fit.
  if (!status && status.error().code == Code::kSystem) context_.drafts.Discard(live_);
  return status.map([&] {
    const std::string name = core::NameOf(live_.stream, live_.step);
    options_.tell(fmt::format("Exported {}: {}", name, FormatSize(manifest_.FilledBytes())));
    for (const std::size_t array : manifest_.findings.clashes) {
      const bool is_sparse =
          manifest_.hidden_marks.contains(array) && !EmptyChunksOf(manifest_, array);
      options_.tell(fmt::format("Zarr's tools do not see array {} of {}: {}",
                                Quoted(manifest_.declaration.arrays[array].name), name,
                                is_sparse ? "it is nearly all holes, and xarray would round its "
                                            "integers beyond 2^53. An import brings it back"
                                          : "it holds the number that marks its holes"));
    }
    for (const std::size_t array : manifest_.hidden_marks) {
      if (!manifest_.HasHoles(array) || manifest_.findings.clashes.contains(array)) continue;
      options_.tell(fmt::format(
          "Note: array {} of {} has integers beyond 2^53, so its holes hold the number in its "
          "attribute {}",
          Quoted(manifest_.declaration.arrays[array].name), name, kHiddenMarkAttribute));
    }
  });
}

Status StepExport::SaveAll() {
  Status status = Begin().and_then([&] { return SaveShare(options_.part); });
  for (Part part{1, options_.part.count}; status && part.index < part.count; ++part.index) {
    status = CollectOrSave(part);
  }
  return status.and_then([&] { return WriteRecords(); }).and_then([&] {
    if (place_ != home_)
      return CheckDraft().and_then(context_.check_lead).and_then([&] { return Publish(); });
    Touch(Manifest::FileIn(home_));
    return Status();
  });
}

Status StepExport::NoteStamp() const {
  const std::uint64_t stamp = LastTouched(Manifest::FileIn(home_));
  if (ReadSaved(context_.folder, live_)) context_.stamps[live_] = stamp;
  return {};
}

Status StepExport::Help() {
  // Once an earlier run has reported this share, the leader may rename the draft at any time.
  if (Findings::Read(ReportOf(options_.part)) && !context_.stamps.contains(live_)) return {};
  Status status = Begin().and_then([&] {
    if (place_ != home_) return SaveShare(options_.part);
    // This part has no lock, and a later export may give another step that name.
    const Fence fence([&] { return ReadSaved(context_.folder, live_).map([](const auto&) {}); }, {},
                      Fence::Files::kShared);
    return SaveShare(options_.part);
  });
  if (place_ == home_) {
    return status.and_then(
        [&] { return context_.stamps.contains(live_) ? LeaveWord() : Status(); });
  }
  if (status && !ShareOf(options_.part).empty()) status = Report();
  // The leader may have saved this share itself, and taken the draft away.
  return status || ReadSaved(context_.folder, live_) ? Status() : status;
}

Status StepExport::AwaitLeader() {
  if (const auto stamp = context_.stamps.find(live_); stamp != context_.stamps.end()) {
    return AwaitStamp(stamp->second);
  }
  // The leader may itself be waiting for a part that is lost.
  return Await(3 * options_.patience, [&]() -> Status {
    if (ReadSaved(context_.folder, live_)) return {};
    return CheckLive(context_.client, live_, options_.patience).and_then([]() -> Status {
      return Fail(Code::kNotYet, "part 0 has not saved it, and no part is at work");
    });
  });
}

Status StepExport::LeaveWord() const {
  const fs::path word = context_.drafts.CheckOf(live_, options_.part);
  return launch::CreateFolders(word);
}

// A leader that starts later deletes the word, so that is left again.
Status StepExport::AwaitStamp(std::uint64_t before) {
  const auto stamped = [&]() -> Status {
    if (LastTouched(Manifest::FileIn(home_)) != before) return {};
    std::ignore = LeaveWord();
    return Fail(Code::kNotYet, "part 0 has not checked it");
  };
  // Unlike a draft, it needs no leader. So one that was silent before is not waited for again.
  Status checked = context_.waits_for_stamps
                       ? AwaitParts(std::min(kStampPatience, options_.patience), stamped,
                                    [&] { return LastTouched(context_.folder); })
                       : stamped();
  context_.waits_for_stamps = checked.has_value();
  if (checked || checked.error().code == Code::kCancelled) return checked;
  return Begin().and_then([&] { return SaveShare(Part{}); });
}

Status StepExport::Begin() {
  const Result<OpenStep> step = Observe(context_.client, live_, options_.patience);
  if (!step) return Fail(step.error());
  Result<Manifest> saved = ReadSaved(context_.folder, live_);
  std::vector<ArraySpec> arrays = ArraysToSave(step->declaration(), context_.arrays);
  if (saved && saved->declaration.arrays == arrays) {
    manifest_ = std::move(*saved);
    manifest_.declaration = step->declaration();  // Format 1 has only part of it.
    manifest_.declaration.arrays = std::move(arrays);
    place_ = home_;
  } else {
    if (Status described = Describe(*step); !described) return described;
    Narrow(manifest_, std::move(arrays));
    if (Status suited = SuitXarray(*step); !suited) return suited;
  }
  batches_ = BatchesOf(manifest_);
  manifest_.findings.checksums.resize(CountChunks(batches_));
  manifest_.findings.file_bytes.resize(CountChunks(batches_));
  const auto has_bools = [&](const Batch& batch) {
    return std::ranges::any_of(batch,
                               [&](const Chunk& one) { return HasWideBools(manifest_, one); });
  };
  if (place_ != home_ && std::ranges::any_of(batches_, has_bools))
    manifest_.findings.true_bytes.resize(CountChunks(batches_));
  return {};
}

Status StepExport::Describe(const OpenStep& step) {
  manifest_ = {.fingerprint = live_.fingerprint,
               .declaration = step.declaration(),
               .mark = DrawMark(live_.fingerprint)};
  return SurveyArrays(step, options_.patience, manifest_);
}

Status StepExport::SuitXarray(const OpenStep& step) {
  const std::vector<ArraySpec>& arrays = manifest_.declaration.arrays;
  const auto is_saved = [&](const std::string& name) {
    return std::ranges::count(arrays, name, &ArraySpec::name) > 0;
  };
  const auto times = ExamineTimes(step, is_saved, options_.patience);
  if (!times) return Fail(times.error());
  const Bytes not_a_time = FillValue(std::numeric_limits<std::int64_t>::min());
  for (std::size_t number = 0; number < arrays.size(); ++number) {
    const ArraySpec& array = arrays[number];
    if (const auto time = times->find(array.name); time != times->end()) {
      const auto& [misses_some, plain_units] = time->second;
      const auto is_date = [&](const Bytes& mark) { return mark != not_a_time; };
      const std::vector<Bytes> marks = OwnMarks(array);
      if (misses_some && !plain_units.empty()) {
        manifest_.plain_units[number] = plain_units;
      } else if (misses_some && (marks.empty() || std::ranges::any_of(marks, is_date))) {
        continue;  // Unless xarray knows of its mark, that is a date.
      }
    }
    if (manifest_.FormOf(number).fill.empty()) continue;
    const Result<bool> is_large = HasLargeIntegers(step, manifest_, number, options_.patience);
    if (!is_large) return Fail(is_large.error());
    if (!*is_large) continue;
    manifest_.hidden_marks.insert(number);
    // With a fill value xarray would round it, and with none its holes would read as numbers.
    if (!EmptyChunksOf(manifest_, number)) manifest_.findings.clashes.insert(number);
  }
  return {};
}

// Steps start at different parts, so that small ones are spread too.
std::vector<const Batch*> StepExport::ShareOf(const Part& part) const {
  std::vector<const Batch*> share;
  for (std::size_t number = 0; number < batches_.size(); ++number) {
    if (part.Has(live_.step + number)) share.push_back(&batches_[number]);
  }
  return share;
}

Status StepExport::SaveShare(const Part& part) {
  const std::vector<const Batch*> share = ShareOf(part);
  // Folders are made only here, so that no share is split between a renamed draft and a new one.
  std::set<fs::path> folders;
  for (const Batch* batch : share) {
    for (const Chunk& chunk : *batch) folders.insert((place_ / chunk.File()).parent_path());
  }
  for (const fs::path& folder : folders) {
    if (Status created = launch::CreateFolders(folder); !created) return created;
  }
  return context_.crew.Run(share.size(),
                           [&](std::size_t number, const Client& client, ByteSpan buffer) {
                             return SaveBatch(*share[number], client, buffer);
                           });
}

Status StepExport::SaveBatch(const Batch& batch, const Client& client, ByteSpan buffer) {
  const auto get = [&](const OpenStep& step) {
    return GetChunks(step, manifest_, batch, buffer, options_.patience);
  };
  const auto save = [&](const std::set<std::size_t>& clashes) {
    return SaveChunks(place_, manifest_, batch, buffer, clashes, manifest_.findings).map([&] {
      const std::scoped_lock lock(clashes_mutex_);
      manifest_.findings.clashes.insert(clashes.begin(), clashes.end());
    });
  };
  Status status = Observe(manifest_.has_lists ? context_.client : client, live_, options_.patience)
                      .and_then(get)
                      .and_then(save);
  Touch(context_.folder);
  return status;
}

fs::path StepExport::ReportOf(const Part& part) const {
  return place_ / kReports / fmt::format("{}-of-{}", part.index, part.count);
}

Status StepExport::Report() const {
  const fs::path report = ReportOf(options_.part);
  return launch::CreateFolders(report).and_then([&] { return manifest_.findings.Write(report); });
}

// A report may have outlived its files, in a draft that was being deleted or on a host that lost
// power. So they are looked for, and read if they may be from an earlier run.
Status StepExport::Collect(const Part& part) {
  if (place_ == home_) {
    if (LastTouched(context_.drafts.CheckOf(live_, part)) != 0) return {};
    return Fail(Code::kNotYet, "part {} has not checked it", part.index);
  }
  const Result<Findings> report = Findings::Read(ReportOf(part));
  if (!report) return Fail(report.error());
  Findings& all = manifest_.findings;
  if (report->checksums.size() != all.checksums.size() ||
      report->file_bytes.size() != all.checksums.size() ||
      report->true_bytes.size() != all.true_bytes.size()) {
    return Fail(Code::kDataLost, "bad report");
  }
  all.clashes.insert(report->clashes.begin(), report->clashes.end());
  const std::vector<const Batch*> share = ShareOf(part);
  return context_.crew.Run(
      share.size(), [&](std::size_t number, const Client&, ByteSpan buffer) -> Status {
        for (const Chunk& chunk : *share[number]) {
          std::error_code missing;
          if (fs::file_size(place_ / chunk.File(), missing) != report->file_bytes[chunk.number]) {
            return Fail(Code::kDataLost, "a chunk is missing");
          }
          all.checksums[chunk.number] = report->checksums[chunk.number];
          if (!all.true_bytes.empty())
            all.true_bytes[chunk.number] = report->true_bytes[chunk.number];
        }
        if (!context_.drafts.IsOld(live_)) return {};
        Touch(context_.folder);
        return LoadChunks(place_, manifest_, *share[number], buffer);
      });
}

Status StepExport::CollectOrSave(const Part& part) {
  if (ShareOf(part).empty()) return {};
  Status live;  // No part reports a step that has gone.
  Status collected = Await(options_.patience, [&] {
    Status reported = Collect(part);
    if (reported || !IsRetryable(reported.error().code)) return reported;
    live = CheckLive(context_.client, live_, options_.patience);
    return live ? reported : live;
  });
  if (collected || collected.error().code == Code::kCancelled || !live) return collected;
  return SaveShare(part).map([&] {
    options_.tell(fmt::format("Part {} has not saved its share of {}, so part 0 did", part.index,
                              core::NameOf(live_.stream, live_.step)));
  });
}

Status StepExport::WriteRecords() {
  std::set<std::size_t> zipped;
  for (const Batch& batch : batches_) {
    if (batch.front().zip.empty()) continue;
    for (const Chunk& chunk : batch) zipped.insert(chunk.array);
  }
  const fs::path group = zipped.empty() ? place_ : place_ / kLargeArrays;
  const auto describe_array = [&](std::size_t array, const Client&, ByteSpan) {
    if (zipped.contains(array)) return Status();
    Touch(context_.folder);
    return WriteArray(group, manifest_, array);
  };
  return WriteGroup(home_.parent_path())
      .and_then([&] { return context_.crew.Run(manifest_.coverage_of.size(), describe_array); })
      .and_then([&] { return WriteGroup(group, manifest_.declaration.attributes); })
      .and_then([&] { return zipped.empty() ? Status() : WriteSignpost(place_); })
      .and_then([&] { return manifest_.Write(place_); });
}

// An export that this one has replaced may have taken the draft away, and the records then made it
// anew.
Status StepExport::CheckDraft() const {
  for (const Batch& batch : batches_) {
    for (const Chunk& chunk : batch) {
      std::error_code error;
      if (fs::exists(place_ / chunk.File(), error)) continue;
      return Fail(Code::kUnavailable, "{} has gone since it was written: export again",
                  Quoted((place_ / chunk.File()).native()));
    }
  }
  return {};
}

// The reports go last, since a part that finds neither its report nor the step starts anew.
Status StepExport::Publish() const {
  if (Status free = SetAside(context_.folder, live_.stream, live_.step, context_.options); !free)
    return free;
  if (::rename(place_.c_str(), home_.c_str()) != 0) {
    return Fail(wire::FileError("create", home_, errno));
  }
  std::ignore = Remove(home_ / kReports);
  return SyncFolder(home_.parent_path()).and_then([&] { return SyncFolder(context_.folder); });
}

// Every part touches the export's folder as it works.
Status StepExport::Await(Timeout patience, const std::function<Status()>& attempt) const {
  if (!context_.waits_for_parts) return attempt();
  Status status = AwaitParts(patience, attempt, [&] { return LastTouched(context_.folder); });
  context_.waits_for_parts = status || !IsRetryable(status.error().code);
  return status;
}

}  // namespace sluice::archive
