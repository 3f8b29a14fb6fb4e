#include "archive/series/store.h"

#include <algorithm>
#include <charconv>

#include "archive/compression.h"
#include "archive/files.h"
#include "archive/series/intake.h"
#include "archive/series/integer_marks.h"
#include "archive/series/restart_points.h"
#include "archive/zarr.h"
#include "base/text.h"
#include "client/archive_calls.h"
#include "core/streams/portable.h"
#include "geometry/box.h"
#include "launch/data_folder.h"

namespace sluice::archive {

namespace fs = std::filesystem;

SeriesStore::SeriesStore(const Context& context)
    : context_(context),
      folder_(context.folder),
      log_(folder_),
      publisher_(folder_, catalog_, log_, context.crew) {}

Status SeriesStore::Open(const Recipe& recipe) {
  const Result<Catalog> found = Catalog::Read(folder_);
  if (!found && found.error().code == Code::kUnavailable) return Create(recipe);
  if (Status recovered = Recover(); !recovered || catalog_.recipe == recipe) return recovered;
  if (log_.steps().empty()) return Create(recipe);
  return Fail(Code::kConflict, "{} is the archive of {}: give just that, or another folder",
              Quoted(folder_.native()), catalog_.recipe.Describe());
}

// Readers that list the store take a folder that is no group for a mistake.
Status SeriesStore::Create(const Recipe& recipe) {
  return log_.Create()
      .and_then([&] { return launch::CreateFolders(FolderOfSums(folder_, {}).parent_path()); })
      .and_then([&] { return WriteGroup(OwnFolder(folder_)); })
      .and_then([&] { return Catalog{recipe}.Write(folder_); })
      .and_then([&] { return SyncFolder(folder_); })
      .and_then([&] { return Recover(); });
}

Status SeriesStore::Recover() {
  return Catalog::Read(folder_)
      .and_then([&](Catalog catalog) {
        catalog_ = std::move(catalog);
        return log_.Load();
      })
      .and_then([&] { return KeepOnly(log_.steps().size()); });
}

Status SeriesStore::Append(std::deque<SourceStep>& steps) {
  return SourceStep::Survey(steps, context_.crew)
      .and_then([&] { return Admit(steps); })
      .and_then([&](Additions additions) {
        return ReopenPeriod(steps.front().live().step).and_then([&] {
          return Write(Plan(steps, additions), steps, additions);
        });
      });
}

Status SeriesStore::EndPeriod() {
  if (!log_.IsSumming()) return {};
  std::deque<SourceStep> none;
  return Write({{}, log_.rows(), log_.rows() + 1, log_.steps().back()}, none, {});
}

// An archive that joins a running stream has the same periods as one that was there from the start.
Status SeriesStore::Begin(const SourceStep& first) {
  const auto image = client::ArchiveCalls(context_.connected.client)
                         .Read({catalog_.recipe.stream}, context_.options.patience);
  if (!image) return Fail(image.error());
  Step lowest = first.live().step;
  if (!image->steps.empty()) lowest = std::min(lowest, image->steps.front().step);
  return core::OpenRecord(image->record).map([&](const core::Stream& record) {
    lowest = std::min(lowest, record.history.freed.FirstFrom(0).value_or(lowest));
    catalog_.first_step = first.live().step;
    catalog_.period_start = catalog_.recipe.period_start.value_or(lowest);
    catalog_.mark = DrawMark(first.live().fingerprint);
    catalog_.attributes = ShownAttributes(first.manifest().declaration);
  });
}

// The catalog names a variable before it has a folder, so that Recover knows what to remove.
Result<SeriesStore::Additions> SeriesStore::Admit(std::deque<SourceStep>& steps) {
  const bool is_first = log_.steps().empty();
  const std::size_t known = catalog_.series.size();
  Status status = is_first ? Begin(steps.front()) : Status();
  Additions additions;
  std::map<std::string, Bytes> coordinates;
  for (auto step = steps.begin(); status && step != steps.end(); ++step) {
    status =
        TakeIn(*step, context_.connected.client, catalog_, coordinates)
            .map([&](StepLog::Addition addition) { additions.push_back(std::move(addition)); });
  }
  const Result<bool> marked = status.and_then([&] {
    return MarkMissingIntegers(folder_, log_, steps, context_.connected.client, catalog_);
  });
  if (!marked) return Fail(marked.error());
  if (*marked || is_first || catalog_.series.size() > known) {
    status = catalog_.Write(folder_).and_then(
        [&] { return MakeFolders(std::span(catalog_.series).subspan(known), coordinates); });
  }
  return status.map([&] { return std::move(additions); });
}

Status SeriesStore::MakeFolders(std::span<const Series> added,
                                const std::map<std::string, Bytes>& coordinates) const {
  Status status;
  for (const Series& series : added) {
    for (const std::string& variable : series.variables) {
      if (status) status = launch::CreateFolders(folder_ / variable);
    }
    if (!status || !series.coordinate) continue;
    const ArraySpec& array = series.declared;
    const fs::path place = folder_ / series.variables.front();
    status =
        Save(place / "0", Compress(coordinates.at(array.name), SizeOf(array.dtype))).and_then([&] {
          return SyncFolder(place);
        });
  }
  return status.and_then([&] { return SyncFolder(folder_); });
}

// If its sums are gone, the short period stays as it is, and the rest of it makes another.
Status SeriesStore::ReopenPeriod(Step next) {
  if (log_.steps().empty() || log_.IsSumming()) return {};
  const LoggedStep& last = log_.steps().back();
  if (!catalog_.InOnePeriod(last.step, next) || !HasSums(folder_, last)) return {};
  return log_.Shorten(log_.steps().size(), last.row).and_then([&] {
    return publisher_.ShowAfresh();
  });
}

Round SeriesStore::Plan(const std::deque<SourceStep>& steps, Additions& additions) const {
  Round round{.first_row = log_.rows(), .end_row = log_.rows()};
  LoggedStep last = log_.steps().empty() ? LoggedStep{} : log_.steps().back();
  bool is_summing = log_.IsSumming();
  if (is_summing) round.summed_to = last;
  for (std::size_t each = 0; each < steps.size(); ++each) {
    LoggedStep& step = additions[each].step;
    if (is_summing && !catalog_.InOnePeriod(last.step, step.step)) ++round.end_row;
    step.row = round.end_row;
    is_summing = !catalog_.EndsPeriod(step.step);
    if (!is_summing) ++round.end_row;
    step.checkpoint = CheckpointOf(steps[each].manifest().declaration, last.checkpoint);
    step.has_sums = is_summing && (step.checkpoint != Checkpoint::kNo || each + 1 == steps.size());
    round.steps.push_back(last = step);
  }
  return round;
}

Status SeriesStore::Write(const Round& round, std::deque<SourceStep>& steps,
                          const Additions& additions) {
  Status status;
  for (const LoggedStep& step : round.steps) {
    if (status && step.has_sums) status = launch::CreateFolders(FolderOfSums(folder_, step));
  }
  if (status && std::ranges::any_of(round.steps, &LoggedStep::has_sums)) {
    status = SyncFolder(FolderOfSums(folder_, {}).parent_path());
  }
  Orders& orders = context_.orders;
  if (status)
    status = orders.Post(Order::Write{round, context_.connected.cluster, catalog_.version});
  if (!status) return status;
  if (!share_ || share_->version() != catalog_.version) share_.emplace(folder_, catalog_);
  // Even after a failure, nothing may change until the other parts have stopped writing.
  status = share_.value().Write(round, steps, context_.options.part, context_.crew);
  Status others = orders.AwaitReports();
  if (!others && (status || others.error().code == Code::kCancelled)) return others;
  return status.and_then([&] { return log_.Append(additions, round.end_row); })
      .and_then([&] { return publisher_.ShowGrowth(); })
      .map([&] { TellShortPeriods(round); })
      .and_then([&] { return TidySums(); });
}

void SeriesStore::TellShortPeriods(const Round& round) const {
  for (std::uint64_t row = round.first_row; row < round.end_row; ++row) {
    const std::span steps = log_.InRow(row);
    if (steps.size() == catalog_.recipe.period) continue;
    context_.options.tell(fmt::format("The period of step {} has only {} of {} steps",
                                      steps.front().step, steps.size(), catalog_.recipe.period));
  }
}

Status SeriesStore::TakeBack(Step first) {
  const std::size_t kept = log_.CountBelow(first);
  if (kept < log_.steps().size()) {
    const std::string line =
        fmt::format("Took back steps {} to {} of stream {}", log_.steps()[kept].step,
                    log_.steps().back().step, Quoted(catalog_.recipe.stream));
    if (Status shortened = KeepOnly(kept); !shortened) return shortened;
    context_.options.tell(line);
  }
  return DeleteVoidChunks();
}

Status SeriesStore::MeetStream(StepLog::Source source, bool may_continue) {
  if (!may_continue) {
    source.attempt = 0;
    source.inherited = log_.steps().size();
  }
  return log_.NoteSource(std::move(source));
}

Status SeriesStore::MeetRewind(Step first, core::Attempt attempt, bool replace) {
  if (const std::size_t inherited = log_.source().inherited; log_.CountBelow(first) < inherited) {
    const Step last = log_.steps()[inherited - 1].step;
    context_.options.tell(fmt::format(
        "The rewind to step {} leaves the steps up to {}, which an earlier run archived", first,
        last));
    first = last + 1;
  }
  if (const std::size_t kept = log_.CountBelow(first); kept < log_.source().unproven && !replace) {
    return Fail(Code::kConflict,
                "a rewind of stream {} would remove steps {} to {} from {}, which may be another "
                "run's archive. Nothing was removed. If it is this run's, as after an import, give "
                "--replace. Otherwise choose another folder",
                Quoted(catalog_.recipe.stream), log_.steps()[kept].step, log_.steps().back().step,
                Quoted(folder_.native()));
  }
  return TakeBack(first).and_then([&] {
    StepLog::Source source = log_.source();
    source.attempt = attempt;
    return log_.NoteSource(std::move(source));
  });
}

// A period that loses steps goes back to the last of its sums that are left.
Status SeriesStore::KeepOnly(std::size_t steps) {
  const std::vector<LoggedStep>& all = log_.steps();
  const std::uint64_t rows = steps < all.size() ? all[steps].row : log_.rows();
  std::size_t summed = steps;
  while (summed > 0 && all[summed - 1].row == rows && !HasSums(folder_, all[summed - 1])) --summed;
  if (summed < steps) {
    context_.options.tell(fmt::format(
        "The period of step {0} will be short of steps {0} to {1}, since the sums up to step {1} "
        "were not kept: see --restart-points",
        all[summed].step, all[steps - 1].step));
  }
  if (Status shortened = log_.Shorten(summed, rows); !shortened) return shortened;
  const auto first_dropped = std::ranges::find_if(catalog_.series, [&](const Series& series) {
    return all.empty() || series.since > all.back().step;
  });
  const std::vector<Series> dropped(first_dropped, catalog_.series.end());
  catalog_.series.erase(first_dropped, catalog_.series.end());
  if (all.empty()) catalog_.attributes.clear();
  return publisher_.ShowAfresh().and_then([&] { return DropArrays(dropped); }).and_then([&] {
    return TidySums();
  });
}

Status SeriesStore::DropArrays(std::span<const Series> dropped) {
  if (dropped.empty()) return {};
  Status status;
  for (const Series& series : dropped) {
    for (const std::string& variable : series.variables) {
      if (status) status = Remove(folder_ / variable);
    }
    if (status && !series.coordinate) status = Remove(folder_ / series.count_variable);
  }
  return status.and_then([&] { return SyncFolder(folder_); }).and_then([&] {
    return catalog_.Write(folder_);
  });
}

// Only to free the disk: a row that is written again replaces whatever its chunk had.
Status SeriesStore::DeleteVoidChunks() const {
  return context_.crew.Run(catalog_.series.size(), [&](std::size_t each, const Client&, ByteSpan) {
    const Series& series = catalog_.series[each];
    Status status;
    for (std::size_t number = 0; !series.coordinate && number < series.variables.size(); ++number) {
      const ArraySpec variable = catalog_.Variable(series, number);
      const std::uint64_t needed =
          DivideUp(log_.rows(),
                   ChunkForm::RowsFor(geometry::Elements(series.tile) * SizeOf(variable.dtype)));
      for (const fs::path& file : launch::EntriesStartingWith(folder_ / variable.name, "")) {
        const std::string name = file.filename();
        std::uint64_t place = 0;
        const auto parsed = std::from_chars(name.data(), name.data() + name.size(), place);
        if (status && parsed.ec == std::errc() && place >= needed) status = Remove(file);
      }
    }
    return status;
  });
}

Status SeriesStore::TidySums() const {
  if (!catalog_.recipe.Reduces()) return {};
  const std::size_t usual = UsualRestartPoints(catalog_.recipe, log_);
  return DeleteOldSums(folder_, log_, context_.restart_points.value_or(usual)).map([](std::size_t) {
  });
}

}  // namespace sluice::archive
