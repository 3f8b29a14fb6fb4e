#include "archive/series/share.h"

#include <algorithm>

#include "archive/files.h"
#include "archive/series/checked_file.h"
#include "archive/series/dating.h"
#include "archive/series/masked_rows.h"
#include "archive/series/restart_points.h"
#include "archive/series/sums.h"
#include "base/text.h"
#include "geometry/box.h"

namespace sluice::archive {

namespace fs = std::filesystem;

namespace {

constexpr std::size_t kMostStatistics = 4;

// A rewind may be meant to mend a damaged chunk. Its rows then count as missing, and its file is
// kept.
Result<Bytes> ReadToSetAside(const fs::path& archive, const fs::path& chunk, const ChunkForm& form,
                             const fs::path& store) {
  Result<Bytes> read =
      RevealChunk(archive / chunk).and_then([&](bool) { return ReadChunk(archive / chunk); });
  if (read || read.error().code != Code::kDataLost) return read;
  if (!form.has_fill) {
    return Fail(Code::kDataLost, "{}. To go on with zeros for its rows, move it out of the folder",
                read.error().message);
  }
  const fs::path kept = store / chunk.parent_path() / (".damaged-" + chunk.filename().native());
  return LoadAll(archive / chunk)
      .and_then([&](const Bytes& file) { return Save(kept, file); })
      .map([] { return Bytes(); });
}

}  // namespace

// One thread at one task.
class Share::Pass {
 public:
  // It writes rows into `store`, and needs a client only to read steps.
  Pass(const Share& share, const Round& round, const Task& task, const fs::path& store,
       const Client* client, ByteSpan buffer)
      : share_(share),
        catalog_(share.catalog_),
        round_(round),
        store_(store),
        task_(task),
        tiles_(share.bundles_[task.bundle].tiles),
        client_(client),
        buffer_(buffer),
        row_(task.first_row),
        tails_(tiles_.size() * kMostStatistics) {}

  Status Copy(std::deque<SourceStep>& sources) {
    Status status;
    while (status && row_ < task_.end_row) {
      status = Read(sources[row_ - round_.first_row]).and_then([&](const auto& values) {
        return AddRow([&](std::size_t tile, std::size_t) { return values[tile]; });
      });
    }
    return status;
  }

  Status Reduce(std::deque<SourceStep>& sources) {
    for (const Tile& tile : tiles_)
      sums_.emplace_back(catalog_.series[tile.series], catalog_.recipe);
    Status status = round_.summed_to ? LoadSums(*round_.summed_to) : Status();
    for (std::size_t each = 0; status && each < sources.size(); ++each) {
      const LoggedStep& step = round_.steps[each];
      if (step.row != row_) status = EndPeriod();
      if (status) status = AddToSums(sources[each], WeightOf(step.dating));
      if (status && step.has_sums) status = SaveSums(step);
    }
    return status && row_ < task_.end_row ? EndPeriod() : status;
  }

 private:
  // The round's earlier steps may have an array that the archive takes only from a later one on.
  [[nodiscard]] std::optional<std::size_t> ArrayOf(const Tile& tile,
                                                   const SourceStep& source) const {
    const Series& series = catalog_.series[tile.series];
    return source.live().step < series.since ? std::nullopt : source.Find(series.declared.name);
  }

  // Each tile's values, or none if the step lacks its array.
  Result<std::vector<ByteView>> Read(SourceStep& source) const {
    std::vector<ByteView> values(tiles_.size());
    Batch batch;
    std::size_t used = 0;
    for (std::size_t each = 0; each < tiles_.size(); ++each) {
      const Tile& tile = tiles_[each];
      const auto array = ArrayOf(tile, source);
      if (!array) continue;
      const auto& storage = share_.storages_[tile.series];
      const std::size_t bytes = geometry::Elements(tile.box.count) * SizeOf(storage->dtype());
      batch.push_back(
          {.array = *array, .box = tile.box, .bytes = bytes, .offset = used, .storage = storage});
      values[each] = batch.back().In(buffer_);
      used += RoundUp(bytes, alignof(std::max_align_t));
    }
    Status status = source.Get(*client_, batch, buffer_, catalog_.recipe.Reduces());
    auto chunk = batch.begin();
    for (const Tile& tile : tiles_) {
      const Series& series = catalog_.series[tile.series];
      if (!status || !ArrayOf(tile, source)) continue;
      const Chunk& got = *chunk++;
      if (const std::optional<TimeScale>& scale = share_.scales_[tile.series])
        status = ConvertTimes(source, got.array, series, *scale, got.In(buffer_));
    }
    return status.map([&] { return std::move(values); });
  }

  // The half of the buffer that Read does not reach.
  [[nodiscard]] ByteSpan Scratch() const { return buffer_.last(buffer_.size() / 2); }

  // `values_of` gives those of a tile and a statistic. A chunk is written when it has its last row.
  Status AddRow(auto values_of) {
    std::vector<ChunkTail> finished;
    for (std::size_t each = 0; each < tails_.size(); ++each) {
      const Tile& tile = tiles_[each / kMostStatistics];
      const std::size_t statistic = each % kMostStatistics;
      if (statistic >= share_.forms_[tile.series].size()) continue;
      const ChunkForm& form = *share_.forms_[tile.series][statistic];
      std::optional<ChunkTail>& tail = tails_[each];
      if (!tail) {
        const fs::path chunk = store_ / share_.ChunkOf(tile, statistic, row_);
        if (Status whole = CheckEarlierRows(chunk, tile, form); !whole) return whole;
        const std::scoped_lock lock(share_.mutex_);
        tail.emplace(chunk, form, row_ % form.rows, share_.own_chunks_.erase(chunk) > 0);
      }
      if (Status added = tail->Add(values_of(each / kMostStatistics, statistic)); !added)
        return added;
      if (!tail->IsFull() && row_ + 1 < task_.end_row) continue;
      finished.push_back(std::move(*tail));
      tail.reset();
    }
    ++row_;
    return ChunkTail::Write(finished).map([&] {
      const std::scoped_lock lock(share_.mutex_);
      for (const ChunkTail& tail : finished) {
        if (!tail.IsFull()) share_.own_chunks_.insert(tail.path());
      }
    });
  }

  // A new file would take the place of the rows that the old one has.
  [[nodiscard]] Status CheckEarlierRows(const fs::path& chunk, const Tile& tile,
                                        const ChunkForm& form) const {
    if (round_.filled_to.empty() || round_.filled_to[tile.series] <= row_ - row_ % form.rows)
      return {};
    return RevealChunk(chunk).and_then([&](bool exists) -> Status {
      if (exists) return {};
      return Fail(Code::kDataLost,
                  "{} is missing, and had archived steps: put it back, or go on in another folder "
                  "with --take-over",
                  Quoted(chunk.native()));
    });
  }

  Status AddToSums(SourceStep& source, double weight) {
    return Read(source).map([&](const std::vector<ByteView>& values) {
      for (std::size_t tile = 0; tile < values.size(); ++tile) {
        const auto array = ArrayOf(tiles_[tile], source);
        if (array)
          sums_[tile].Add(values[tile], source.manifest().declaration.arrays[*array], weight);
      }
    });
  }

  Status EndPeriod() {
    const auto row_of = [&](std::size_t tile, std::size_t statistic) {
      return sums_[tile].Row(statistic, Scratch());
    };
    return AddRow(row_of).map([&] { std::ranges::for_each(sums_, &Sums::Clear); });
  }

  [[nodiscard]] fs::path FileOfSums(const LoggedStep& step) const {
    return FolderOfSums(share_.archive_, step) / std::to_string(task_.bundle);
  }

  [[nodiscard]] Status SaveSums(const LoggedStep& step) const {
    return WriteChecked(FileOfSums(step), Each(sums_, std::mem_fn(&Sums::Save)));
  }

  Status LoadSums(const LoggedStep& step) {
    if (catalog_.series[tiles_.front().series].since > step.step) return {};
    const fs::path file = FileOfSums(step);
    return ReadChecked<std::vector<Sums::Saved>>(file)
        .and_then([&](const std::vector<Sums::Saved>& saved) -> Status {
          if (std::ranges::equal(sums_, saved, &Sums::Restore)) return {};
          return Fail(Damaged(file, "it has the sums of other arrays"));
        })
        .map_error([&](Error error) {
          if (error.code != Code::kDataLost) return error;
          error.message += fmt::format(". To go on with that period masked, delete {}",
                                       Quoted(file.parent_path().native()));
          return error;
        });
  }

  const Share& share_;
  const Catalog& catalog_;
  const Round& round_;
  const fs::path& store_;
  const Task task_;
  const std::vector<Tile>& tiles_;
  const Client* const client_;
  const ByteSpan buffer_;
  std::uint64_t row_;                            // The next to be written.
  std::vector<std::optional<ChunkTail>> tails_;  // By tile, and then by statistic.
  std::vector<Sums> sums_;                       // By tile.
};

Share::Share(fs::path archive, Catalog catalog)
    : archive_(std::move(archive)),
      catalog_(std::move(catalog)),
      bundles_(BundlesOf(catalog_)),
      scales_(ScalesOf(catalog_)) {
  std::map<std::tuple<std::size_t, std::size_t, Bytes, bool>, std::shared_ptr<const ChunkForm>>
      known;
  for (const Series& series : catalog_.series) {
    storages_.push_back(std::make_shared<const Storage>(series.storage()));
    auto& forms = forms_.emplace_back();
    while (!series.coordinate && forms.size() < series.variables.size()) {
      const ArraySpec variable = catalog_.Variable(series, forms.size());
      const std::size_t element = SizeOf(variable.dtype);
      const std::size_t row = geometry::Elements(series.tile) * element;
      const bool is_late = series.has_late_mark;
      auto& form = known[{row, element, variable.fill, is_late}];
      if (!form) form = std::make_shared<const ChunkForm>(row, element, variable.fill, is_late);
      forms.push_back(form);
    }
  }
}

// The largest go first, each to the part that has least so far, so that all end together.
std::vector<Share::Task> Share::TasksOf(const Round& round, const Part& part) const {
  std::multimap<std::uint64_t, Task, std::greater<>> by_size;
  for (std::size_t number = 0; number < bundles_.size(); ++number) {
    const Bundle& bundle = bundles_[number];
    if (catalog_.recipe.Reduces() || bundle.tiles.size() > 1) {
      by_size.emplace(bundle.bytes * std::max<std::size_t>(round.steps.size(), 1),
                      Task{number, round.first_row, round.end_row});
      continue;
    }
    const std::size_t rows = forms_[bundle.tiles.front().series].front()->rows;
    for (std::uint64_t first = round.first_row; first < round.end_row;) {
      const std::uint64_t end = std::min(RoundUp(first + 1, rows), round.end_row);
      by_size.emplace(bundle.bytes * (end - first), Task{number, first, end});
      first = end;
    }
  }
  std::vector<std::uint64_t> loads(std::min(part.count, by_size.size()));
  std::vector<Task> own;
  for (const auto& [bytes, task] : by_size) {
    const auto least = std::ranges::min_element(loads);
    *least += bytes;
    if (std::cmp_equal(least - loads.begin(), part.index)) own.push_back(task);
  }
  return own;
}

Status Share::Write(const Round& round, std::deque<SourceStep>& sources, const Part& part,
                    Crew& crew) const {
  const std::vector<Task> tasks = TasksOf(round, part);
  const auto perform = [&](std::size_t task, const Client* client, ByteSpan buffer) {
    Pass pass(*this, round, tasks[task], archive_, client, buffer);
    return catalog_.recipe.Reduces() ? pass.Reduce(sources) : pass.Copy(sources);
  };
  const auto offline = [&](std::size_t task, ByteSpan buffer) {
    return perform(task, nullptr, buffer);
  };
  const auto online = [&](std::size_t task, const Client& client, ByteSpan buffer) {
    return perform(task, &client, buffer);
  };
  Status status =
      sources.empty() ? crew.RunOffline(tasks.size(), offline) : crew.Run(tasks.size(), online);
  for (const LoggedStep& step : round.steps) {
    if (status && step.has_sums) status = SyncFolder(FolderOfSums(archive_, step));
  }
  return status;
}

Status Share::CopyRows(const StepLog& log, std::uint64_t first_row, std::uint64_t end_row,
                       const fs::path& store, Crew& crew) const {
  const std::uint64_t rows = log.rows() - first_row;
  const Round last{{}, rows, rows + 1, log.steps().back()};
  return crew.RunOffline(bundles_.size(), [&](std::size_t bundle, ByteSpan buffer) {
    Status status;
    for (const Tile& tile : bundles_[bundle].tiles) {
      for (std::size_t statistic = 0; status && statistic < forms_[tile.series].size();
           ++statistic) {
        status = CopyTile(tile, statistic, log, first_row, std::min(end_row, log.rows()), store);
      }
    }
    if (!status || end_row <= log.rows()) return status;
    std::deque<SourceStep> none;
    return Pass(*this, last, {bundle, rows, rows + 1}, store, nullptr, buffer).Reduce(none);
  });
}

Status Share::CopyTile(const Tile& tile, std::size_t statistic, const StepLog& log,
                       std::uint64_t first_row, std::uint64_t end_row,
                       const fs::path& store) const {
  const ChunkForm& form = *forms_[tile.series][statistic];
  std::optional<ChunkTail> tail;
  std::optional<Bytes> values;  // Of the row's chunk.
  for (std::uint64_t row = first_row; row < end_row; ++row) {
    if (row % form.rows == 0) values.reset();
    const bool has_it =
        log.FilledTo(tile.series, catalog_.series[tile.series].since, row, row + 1) > 0;
    if (has_it && !values) {
      Result<Bytes> read = ReadToSetAside(archive_, ChunkOf(tile, statistic, row), form, store);
      if (!read) return Fail(read.error());
      values = std::move(*read);
    }
    if (!tail) tail.emplace(store / ChunkOf(tile, statistic, row - first_row), form, 0);
    const bool is_there = has_it && values.value().size() == form.rows * form.row_bytes;
    Status status = tail->Add(
        is_there
            ? ByteView(values.value()).subspan(row % form.rows * form.row_bytes, form.row_bytes)
            : ByteView());
    if (status && (tail->IsFull() || row + 1 == end_row)) {
      status = ChunkTail::Write({&*tail, 1});
      tail.reset();
    }
    if (!status) return status;
  }
  return {};
}

Status Share::MaskRow(const StepLog& log, std::uint64_t row, Crew& crew) const {
  return crew.RunOffline(bundles_.size(), [&](std::size_t bundle, ByteSpan) {
    Status status;
    for (const Tile& tile : bundles_[bundle].tiles) {
      const Series& series = catalog_.series[tile.series];
      if (!IsMaskedWithItsRow(series)) continue;
      if (log.FilledTo(tile.series, series.since, row, row + 1) == 0) continue;
      for (std::size_t statistic = 0; status && statistic < series.variables.size(); ++statistic) {
        status = MaskTile(tile, statistic, log, row);
      }
    }
    return status;
  });
}

Status Share::MaskTile(const Tile& tile, std::size_t statistic, const StepLog& log,
                       std::uint64_t row) const {
  const ChunkForm& form = *forms_[tile.series][statistic];
  const fs::path chunk = archive_ / ChunkOf(tile, statistic, row);
  const Result<Bytes> values = ReadChunk(chunk);
  if (!values || values->empty()) return values.map([](const Bytes&) {});
  if (values->size() != form.rows * form.row_bytes) {
    return Fail(Damaged(chunk, "it is not a chunk that `sluice archive` wrote"));
  }
  ChunkTail tail(chunk, form, row % form.rows);
  Status status = tail.Add({});
  for (std::uint64_t later = row + 1; status && !tail.IsFull() && later < log.rows(); ++later) {
    status =
        tail.Add(ByteView(*values).subspan(later % form.rows * form.row_bytes, form.row_bytes));
  }
  return status.and_then([&] { return ChunkTail::Write({&tail, 1}); });
}

fs::path Share::ChunkOf(const Tile& tile, std::size_t statistic, std::uint64_t row) const {
  return fs::path(catalog_.series[tile.series].variables[statistic]) /
         fmt::format("{}{}", row / forms_[tile.series][statistic]->rows, tile.key);
}

}  // namespace sluice::archive
