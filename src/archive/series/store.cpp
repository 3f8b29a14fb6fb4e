#include "archive/series/store.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "archive/files.h"
#include "archive/large_integers.h"
#include "archive/series/dating.h"
#include "archive/series/intake.h"
#include "archive/series/integer_marks.h"
#include "archive/series/masked_rows.h"
#include "archive/series/restart_points.h"
#include "archive/series/set_aside.h"
#include "archive/series/stored_once.h"
#include "archive/zarr.h"
#include "base/text.h"
#include "geometry/box.h"
#include "launch/data_folder.h"

namespace sluice::archive {

namespace fs = std::filesystem;

SeriesStore::SeriesStore(const Context& context)
    : context_(context),
      folder_(context.folder),
      log_(folder_),
      publisher_(folder_, catalog_, log_, context.crew) {}

Status SeriesStore::Load(const Recipe& recipe) {
  Result<Catalog> found = Catalog::Read(folder_);
  if (!found && found.error().code != Code::kUnavailable) return Fail(found.error());
  if (Status loaded = found ? log_.Load() : Status(); !loaded) return loaded;
  // Release 0.5.0 took no coordinates, and had no option for them. So either will do.
  if (found && !found->names_axis) found->recipe.takes_coordinates = recipe.takes_coordinates;
  is_new_ = !found || found->recipe != recipe;
  if (is_new_ && !log_.steps().empty()) {
    return Fail(Code::kConflict, "{} is the archive of {}: give just that, or another folder",
                Quoted(folder_.native()), found->recipe.Describe());
  }
  catalog_ = is_new_ ? Catalog{recipe} : std::move(*found);
  return {};
}

// Readers that list the store take a folder that is no group for a mistake.
Status SeriesStore::Open() {
  // An archive of another stream or cluster may have gone on until now, where locks did not show
  // it.
  Status status = context_.orders.TakeOver()
                      .and_then([&] { return Remove(DraftOf(OwnFolder(folder_) / kRecordFile)); })
                      .and_then([&] { return log_.DropDraft(); })
                      .and_then([&] { return Load(Recipe(catalog_.recipe)); });
  if (status && is_new_) {
    status = log_.Create()
                 .and_then(
                     [&] { return launch::CreateFolders(FolderOfSums(folder_, {}).parent_path()); })
                 .and_then([&] { return WriteGroup(OwnFolder(folder_)); });
  }
  if (status && std::exchange(catalog_.id, context_.id) != context_.id) {
    status = catalog_.Write(folder_).and_then([&] { return SyncFolder(folder_); });
  }
  return status.and_then([&] { return KeepOnly(log_.steps().size()); });
}

// Another part may still be at work on an order whose posting has failed.
Status SeriesStore::Recover() {
  return context_.orders.TakeOver()
      .and_then([&] { return Catalog::Read(folder_); })
      .and_then([&](Catalog catalog) {
        catalog_ = std::move(catalog);
        return log_.Load();
      })
      .and_then([&] { return KeepOnly(log_.steps().size()); });
}

Status SeriesStore::Obey(const Ruling& ruling) {
  Status status = context_.orders.CheckLead();
  if (status && ruling.rewound_from) status = TakeBack(*ruling.rewound_from);
  const std::set<Step> shown = log_.source().aborted;
  if (status && ruling.is_settled) status = log_.NoteSource(ruling.source);
  if (status && shown != log_.source().aborted) status = publisher_.ShowAfresh();
  return status.and_then([&] { return ShowMasks(); });
}

Status SeriesStore::ShowMasks() {
  if (RowsToMask(catalog_, log_).empty()) return {};
  return MaskWrongRows().and_then([&] { return publisher_.ShowAfresh(); });
}

Status SeriesStore::Append(const Arrival& arrival) {
  std::deque<SourceStep>& steps = arrival.steps;
  return SourceStep::Survey(steps, arrival.client, context_.crew)
      .and_then([&] { return MakeWay(arrival); })
      .and_then([&] { return Admit(arrival); })
      .and_then([&](Additions additions) {
        return ReopenPeriod(additions.front().step).and_then([&] {
          return Write(Plan(arrival, additions), steps, additions);
        });
      });
}

Status SeriesStore::MakeWay(const Arrival& arrival) {
  const Ruling& ruling = arrival.ruling;
  Status status = context_.orders.CheckLead();
  if (!status || (ruling.is_settled && !ruling.replaced_from)) return status;
  Catalog trial = catalog_;
  std::erase_if(trial.series, [&](const Series& series) {
    return series.since >= ruling.replaced_from.value_or(kNoStep);
  });
  return TakeIn(arrival.steps.front(), nullptr, arrival.client, trial)
      .and_then([&](const auto&) {
        return ruling.replaced_from ? TakeBack(*ruling.replaced_from) : Status();
      })
      .and_then([&] { return log_.NoteSource(ruling.source); });
}

Status SeriesStore::Finish() {
  std::deque<SourceStep> none;
  const Status ended =
      log_.IsSumming() ? Write({{}, log_.rows(), log_.rows() + 1, log_.steps().back()}, none, {})
                       : ShowMasks();
  return ended.and_then([&] { return publisher_.Sync(); });
}

// Periods go by the first step that the stream has had in any cluster, whether or not the archive
// got that step, and still has it.
void SeriesStore::Begin(const SourceStep& first, const StreamView& view) {
  Step lowest = view.FirstUsedFrom(0).value();
  const std::optional<core::Loss>& loss = view.record.loss;
  if (catalog_.has_begun) {
    lowest = std::min(lowest, catalog_.period_start);
  } else if (loss && loss->Covers(loss->first)) {
    lowest = std::min(lowest, loss->first);
  }
  catalog_.has_begun = true;
  catalog_.first_step = first.live().step;
  catalog_.period_start = catalog_.recipe.period_start.value_or(lowest);
  catalog_.mark = DrawMark(first.live().fingerprint);
  catalog_.attributes = ShownAttributes(first.manifest().declaration);
}

// The catalog names a variable before it has a folder, so that Recover knows what to remove.
Result<SeriesStore::Additions> SeriesStore::Admit(const Arrival& arrival) {
  std::deque<SourceStep>& steps = arrival.steps;
  const bool is_first = log_.steps().empty();
  const std::size_t known = catalog_.series.size();
  if (is_first) Begin(steps.front(), arrival.view);
  Status status;
  Additions additions;
  bool has_new_times = false;
  const auto count_as_written = [&] {
    return std::ranges::count(catalog_.series, true, &Series::is_as_written);
  };
  const std::ptrdiff_t as_written = count_as_written();
  for (auto step = steps.begin(); status && step != steps.end(); ++step) {
    const LoggedStep* before = is_first ? nullptr : &log_.steps().back();
    if (!additions.empty()) before = &additions.back().step;
    status = TakeIn(*step, before, arrival.client, catalog_).and_then([&](StepLog::Addition next) {
      Status follows = before != nullptr ? CheckFollows(catalog_, *before, next.step) : Status();
      additions.push_back(std::move(next));
      return follows;
    });
    status = status.and_then([&] { return step->NoteTimes(arrival.client, catalog_); })
                 .map([&](bool changed) { has_new_times = has_new_times || changed; });
  }
  const auto hidden_before = catalog_.series | std::views::transform(&Series::hides_mark);
  const std::vector<bool> was_hidden(hidden_before.begin(), hidden_before.end());
  const Result<bool> marked = status.and_then([&] {
    return MarkMissingIntegers(folder_, log_, steps, arrival.client, context_.exact_integers,
                               catalog_);
  });
  if (!marked) return Fail(marked.error());
  for (std::size_t each = 0; each < was_hidden.size(); ++each) {
    if (was_hidden[each] || !catalog_.series[each].hides_mark) continue;
    context_.options.tell(fmt::format(
        "Note: array {} has integers beyond 2^53, which xarray would round if it masked any. So "
        "what is missing holds a number from its attribute {}, which you must mask yourself",
        Quoted(catalog_.series[each].declared.name), kHiddenMarkAttribute));
  }
  if (*marked || has_new_times || is_first || catalog_.series.size() > known ||
      count_as_written() != as_written) {
    status = catalog_.Write(folder_).and_then(
        [&] { return MakeFolders(std::span(catalog_.series).subspan(known), arrival); });
  }
  return status.map([&] { return std::move(additions); });
}

Status SeriesStore::MakeFolders(std::span<const Series> added, const Arrival& arrival) const {
  Status status;
  for (const Series& series : added) {
    for (const std::string& variable : series.variables) {
      if (status) status = launch::CreateFolders(folder_ / variable);
    }
    if (!status || !series.coordinate) continue;
    const auto first = std::ranges::find(arrival.steps, series.since,
                                         [](const SourceStep& step) { return step.live().step; });
    status = SaveValues(folder_, series, *first, arrival.client);
    if (!status || !series.is_edition) continue;
    context_.options.tell(fmt::format(
        "Note: the fixed array {} has other values from step {} on, which are in the variable {}",
        Quoted(series.declared.name), series.since, Quoted(series.variables.front())));
  }
  return status.and_then([&] { return SyncFolder(folder_); });
}

// A period has one row. If its sums are gone, that row is set aside, and the next will be masked.
Status SeriesStore::ReopenPeriod(const LoggedStep& next) {
  if (log_.steps().empty() || log_.IsSumming()) return {};
  const LoggedStep last = log_.steps().back();
  if (!catalog_.InOnePeriod(last, next)) return {};
  if (!HasSums(folder_, last)) {
    const auto aside = SetRowsAside(folder_, catalog_, log_, last.row, last.row + 1, context_.crew);
    if (!aside) return Fail(aside.error());
    context_.options.tell(fmt::format("The period of step {} goes on: its short row is now in {}",
                                      last.step, Quoted(aside->native())));
  }
  return ShortenToSums(log_.steps().size(), last.row).and_then([&] {
    return publisher_.ShowAfresh();
  });
}

Round SeriesStore::Plan(const Arrival& arrival, Additions& additions) const {
  const std::deque<SourceStep>& steps = arrival.steps;
  Round round{
      .first_row = log_.rows(), .end_row = log_.rows(), .cluster = arrival.view.identity.cluster};
  LoggedStep last = log_.steps().empty() ? LoggedStep{} : log_.steps().back();
  bool is_summing = log_.IsSumming();
  if (is_summing) round.summed_to = last;
  for (std::size_t each = 0; each < steps.size(); ++each) {
    LoggedStep& step = additions[each].step;
    step.follows_unseen = is_summing && last.checkpoint == Checkpoint::kNo &&
                          arrival.view.MayHaveUsedBetween(last.step, step.step);
    if (step.follows_unseen && each > 0) {
      round.steps.back().has_sums = additions[each - 1].step.has_sums = true;
    }
    if (is_summing && !catalog_.InOnePeriod(last, step)) ++round.end_row;
    step.row = round.end_row;
    is_summing = !catalog_.EndsPeriod(step);
    if (!is_summing) ++round.end_row;
    step.checkpoint = CheckpointOf(steps[each].manifest().declaration, last.checkpoint);
    step.has_sums = is_summing && (step.checkpoint != Checkpoint::kNo || each + 1 == steps.size());
    round.steps.push_back(last = step);
  }
  return round;
}

Status SeriesStore::Write(Round round, std::deque<SourceStep>& steps, const Additions& additions) {
  const std::uint64_t reach = round.first_row - std::min(round.first_row, ChunkForm::RowsFor(1));
  for (const Series& series : catalog_.series) {
    round.filled_to.push_back(
        log_.FilledTo(round.filled_to.size(), series.since, reach, round.first_row));
  }
  Status status;
  for (const LoggedStep& step : round.steps) {
    if (status && step.has_sums) status = launch::CreateFolders(FolderOfSums(folder_, step));
  }
  if (status && std::ranges::any_of(round.steps, &LoggedStep::has_sums)) {
    status = SyncFolder(FolderOfSums(folder_, {}).parent_path());
  }
  Orders& orders = context_.orders;
  if (status) status = orders.Post(Order::Write{round, catalog_.version});
  if (!status) return status;
  if (!share_ || share_->version() != catalog_.version) share_.emplace(folder_, catalog_);
  // Even after a failure, nothing may change until the other parts have stopped writing.
  status = share_.value().Write(round, steps, context_.options.part, context_.crew);
  Status others = orders.AwaitReports();
  if (!others && (status || others.error().code == Code::kCancelled)) return others;
  return status.and_then([&] { return orders.CheckLead(); })
      .and_then([&] { return log_.Append(additions, round.end_row); })
      .and_then([&] { return MaskWrongRows(); })
      .and_then([&] { return publisher_.ShowGrowth(); })
      .map([&] { TellShortPeriods(round); })
      .and_then([&] { return TidySums(context_.restart_points); });
}

void SeriesStore::TellShortPeriods(const Round& round) const {
  if (catalog_.recipe.span) return;
  for (std::uint64_t row = round.first_row; row < round.end_row; ++row) {
    const std::span steps = log_.InRow(row);
    if (steps.size() == catalog_.recipe.period || log_.IsMasked(row)) continue;
    context_.options.tell(fmt::format("The period of step {} has only {} of {} steps",
                                      steps.front().step, steps.size(), catalog_.recipe.period));
  }
}

// The catalog's new version makes every part look at its chunks again.
Status SeriesStore::MaskWrongRows() {
  const std::set<std::uint64_t> rows = RowsToMask(catalog_, log_);
  if (rows.empty()) return {};
  Status status =
      MarkMaskedIntegers(folder_, log_, context_.exact_integers, catalog_)
          .and_then([&](bool marked) { return marked ? catalog_.Write(folder_) : Status(); });
  for (const std::uint64_t row : rows) {
    status =
        status
            .and_then(
                [&] { return SetRowsAside(folder_, catalog_, log_, row, row + 1, context_.crew); })
            .and_then([&](const fs::path& aside) {
              context_.options.tell(fmt::format(
                  "Masked the period of step {}, which has an aborted step or has lost some, and "
                  "set its row aside in {}. A rewind to its start mends it",
                  log_.InRow(row).front().step, Quoted(aside.native())));
              return Share(folder_, catalog_).MaskRow(log_, row, context_.crew);
            })
            .and_then([&] { return log_.NoteMasked(row); });
  }
  return status.and_then([&] { return catalog_.Write(folder_); });
}

Status SeriesStore::TakeBack(Step first) {
  const std::size_t kept = log_.CountBelow(first);
  if (kept < log_.steps().size()) {
    const Result<fs::path> aside = SetRowsAside(folder_, catalog_, log_, log_.steps()[kept].row,
                                                log_.steps().back().row + 1, context_.crew);
    if (!aside) return Fail(aside.error());
    const std::string line =
        fmt::format("Took back steps {} to {} of stream {}, and set their rows aside in {}",
                    log_.steps()[kept].step, log_.steps().back().step,
                    Quoted(catalog_.recipe.stream), Quoted(aside->native()));
    Status shortened = context_.orders.CheckLead().and_then([&] { return KeepOnly(kept); });
    if (!shortened) return shortened;
    context_.options.tell(line);
  }
  return log_.ForgetUnsummedFrom(first).and_then([&] { return DeleteVoidChunks(); });
}

// A period that loses steps goes back to the last of its sums that are left.
Status SeriesStore::ShortenToSums(std::size_t steps, std::uint64_t rows) {
  const std::vector<LoggedStep>& all = log_.steps();
  std::size_t summed = steps;
  while (summed > 0 && all[summed - 1].row == rows && !HasSums(folder_, all[summed - 1])) --summed;
  if (summed < steps) {
    context_.options.tell(
        fmt::format("The period of step {0} will be masked, since the sums of steps {0} to {1} "
                    "were not kept: see --restart-points",
                    all[summed].step, all[steps - 1].step));
  }
  return log_.Shorten(summed, rows, steps - summed);
}

Status SeriesStore::KeepOnly(std::size_t steps) {
  const std::vector<LoggedStep>& all = log_.steps();
  const std::uint64_t rows = steps < all.size() ? all[steps].row : log_.rows();
  if (Status shortened = ShortenToSums(steps, rows); !shortened) return shortened;
  const auto first_dropped = std::ranges::find_if(catalog_.series, [&](const Series& series) {
    return all.empty() || series.since > all.back().step;
  });
  const std::vector<Series> dropped(first_dropped, catalog_.series.end());
  catalog_.series.erase(first_dropped, catalog_.series.end());
  if (all.empty()) catalog_.attributes.clear();
  return publisher_.ShowAfresh().and_then([&] { return DropArrays(dropped); }).and_then([&] {
    return TidySums(kEveryRestartPoint);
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
  if (status && catalog_.series.empty() && !catalog_.made_bounds.empty())
    status = Remove(folder_ / std::exchange(catalog_.made_bounds, ""));
  return status.and_then([&] { return SyncFolder(folder_); }).and_then([&] {
    return catalog_.Write(folder_);
  });
}

// None may come back after a loss of power, since rows that lack their array need no file.
Status SeriesStore::DeleteVoidChunks() const {
  return context_.crew.RunOffline(catalog_.series.size(), [&](std::size_t each, ByteSpan) {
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
      if (status) status = SyncFolder(folder_ / variable.name);
    }
    return status;
  });
}

Status SeriesStore::TidySums(std::optional<std::size_t> restart_points) const {
  if (!catalog_.recipe.Reduces()) return {};
  const RestartPoints kept = RestartPointsFor(catalog_.recipe, log_, restart_points);
  return DeleteOldSums(folder_, log_, kept).map([](std::size_t) {});
}

}  // namespace sluice::archive
