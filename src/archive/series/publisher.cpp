#include "archive/series/publisher.h"

#include <algorithm>
#include <bit>

#include "archive/compression.h"
#include "archive/fence.h"
#include "archive/files.h"
#include "archive/large_integers.h"
#include "archive/series/growing_chunk.h"
#include "archive/series/masked_rows.h"
#include "archive/series/tiles.h"
#include "archive/zarr.h"
#include "dataset/roles.h"
#include "geometry/box.h"
#include "launch/data_folder.h"
#include "wire/settings_file.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kNumbersInChunk = 16'384;

// Without a sync: if the power fails, the file may describe fewer rows than there are.
Status OverwriteAlike(const fs::path& path, std::string_view text) {
  const io::Descriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (Status may = file ? Fence::Check() : Status(); !may) return may;
  if (file && WriteAt(file.get(), as_bytes(std::span(text)), 0)) return {};
  return Fail(wire::FileError("write", path, errno));
}

}  // namespace

struct Publisher::Variable {
  using Numbers = std::function<std::uint64_t(std::uint64_t place)>;  // Its bits, in C order.

  Variable(const ArraySpec& stored, const Dims& chunks, bool has_rows = true)
      : name(stored.name),
        node(DescribeArray(stored, chunks, CompressorJson())),
        description(JsonText(node.description) + "\n"),
        shown{stored, chunks} {
    shown.stored.fixed = !has_rows;
    if (shown.stored.fixed) return;
    shown.stored.shape.erase(shown.stored.shape.begin());
    shown.stored.dims.erase(shown.stored.dims.begin());
  }
  // One whose values come from the log.
  Variable(const std::string& called, const std::string& long_name, const std::string& axis,
           std::uint64_t rows, Numbers each)
      : Variable({.name = called,
                  .dtype = DType::kInt64,
                  .shape = {rows},
                  .dims = {axis},
                  .attributes = {Attribute::Of("long_name", long_name)}},
                 {kNumbersInChunk}) {
    numbers = std::move(each);
  }

  // While this stays the same, the description may be overwritten in place.
  [[nodiscard]] std::string Outline() const {
    return JsonText({description.size(), node.description.at("fill_value"), node.attributes});
  }

  std::string name;
  ZarrNode node;
  std::string description;
  dataset::ShownVariable shown;
  Numbers numbers;
  std::function<Status()> prepare = [] { return Status(); };  // Before it is described anew.
};

// Of single steps, a fill value shows which lack the array. Integers may get theirs late.
bool Publisher::NeedsCount(std::uint32_t series) const {
  const Series& one = catalog_.series[series];
  if (one.coordinate) return false;
  const bool has_fill = !one.has_late_mark && !one.form.fill.empty();
  if (!catalog_.recipe.Reduces() && has_fill) return false;
  return log_.AnyLacks(series) || log_.CountBelow(one.since) > 0;
}

// See missing_times.h.
bool Publisher::ShowsTimesAsNumbers(std::uint32_t series) const {
  const Series& one = catalog_.series[series];
  if (one.times.plain_units.empty()) return false;
  if (one.times.misses_some || (log_.AnyMasked() && IsMaskedWithItsRow(one))) return true;
  if (one.coordinate || (!log_.AnyLacks(series) && log_.CountBelow(one.since) == 0)) return false;
  const auto lacks_it = [&](const LoggedStep& step) {
    return step.step < one.since || log_.Lacks(step, series);
  };
  for (std::uint64_t row = 0; row < log_.rows(); ++row) {
    if (std::ranges::all_of(log_.InRow(row), lacks_it)) return true;
  }
  return false;
}

Publisher::Variable Publisher::CountOf(std::uint32_t series) const {
  const Series& one = catalog_.series[series];
  const auto has_it = [this, &one, series](const LoggedStep& step) {
    return step.step >= one.since && !log_.Lacks(step, series);
  };
  return {one.count_variable, "number of steps that have " + one.declared.name, catalog_.axis,
          log_.rows(), [this, has_it](std::uint64_t row) {
            return log_.IsMasked(row) ? 0 : std::ranges::count_if(log_.InRow(row), has_it);
          }};
}

Publisher::Variable Publisher::MadeBounds() const {
  Variable bounds({.name = catalog_.made_bounds,
                   .dtype = DType::kFloat64,
                   .shape = {log_.rows(), 2},
                   .dims = {catalog_.axis, catalog_.made_bounds_axis}},
                  {kNumbersInChunk / 2, 2});
  const Series& time = *std::ranges::find_if(
      catalog_.series, [&](const Series& one) { return one.declared.name == catalog_.time; });
  bounds.numbers = [this, scale = TimeScaleOf(time.declared, {}).value()](std::uint64_t place) {
    const std::span steps = log_.InRow(place / 2);
    const Moment end = (place % 2 == 0 ? steps.front() : steps.back()).dating.interval.end;
    return std::bit_cast<std::uint64_t>(static_cast<double>(scale.ValueOf(end)));
  };
  return bounds;
}

std::vector<Publisher::Variable> Publisher::Variables() const {
  const bool reduces = catalog_.recipe.Reduces();
  const dataset::Renames renames = catalog_.Renamed();
  std::vector<Variable> all;
  all.emplace_back(kStepAxis, reduces ? "first step of the period" : "step", catalog_.axis,
                   log_.rows(), [this](std::uint64_t row) { return log_.InRow(row).front().step; });
  if (reduces) {
    all.emplace_back(
        kStepCount, "number of steps in the period", catalog_.axis, log_.rows(),
        [this](std::uint64_t row) { return log_.IsMasked(row) ? 0 : log_.InRow(row).size(); });
    if (!catalog_.recipe.span) all.back().node.attributes["whole_period"] = catalog_.recipe.period;
  }
  if (!catalog_.made_bounds.empty() && !catalog_.series.empty()) all.push_back(MadeBounds());
  for (std::uint32_t number = 0; number < catalog_.series.size(); ++number) {
    const Series& series = catalog_.series[number];
    for (std::size_t statistic = 0; statistic < series.variables.size(); ++statistic) {
      ArraySpec stored = catalog_.Variable(series, statistic);
      std::vector<std::uint64_t> chunks = series.tile;
      if (!series.coordinate) {
        const std::size_t row_bytes = geometry::Elements(chunks) * SizeOf(stored.dtype);
        chunks.insert(chunks.begin(), ChunkForm::RowsFor(row_bytes));
        stored.shape.insert(stored.shape.begin(), log_.rows());
        stored.dims.insert(stored.dims.begin(), catalog_.axis);
      }
      const bool hides_mark = series.hides_mark && IsInteger(stored.dtype);
      if (hides_mark) HideMarks(stored);
      if (ShowsTimesAsNumbers(number)) stored.units = series.times.plain_units;
      if (const Series* const next = catalog_.NextEditionOf(series))
        stored.attributes.push_back(
            Attribute::Of(dataset::kReplacedAttribute, next->variables.front()));
      std::vector<Attribute> as_declared = stored.attributes;
      dataset::RenameReferences(renames, stored.attributes);
      Variable& variable = all.emplace_back(stored, chunks, !series.coordinate);
      variable.shown.stored.attributes = std::move(as_declared);
      variable.shown.stored.units = series.declared.units;
      variable.shown.array = series.declared;
      variable.shown.since = series.since;
      variable.shown.series = number;
      variable.shown.checksums = series.tile_checksums;
      variable.shown.is_as_written = series.is_as_written;
      if (!hides_mark || series.coordinate) continue;
      variable.prepare = [this, number, statistic] { return WriteEmptyChunks(number, statistic); };
    }
    if (NeedsCount(number)) all.push_back(CountOf(number));
  }
  return all;
}

Status Publisher::WriteNumbers(const Variable& variable, std::uint64_t first_row) const {
  const fs::path folder = archive_ / variable.name;
  Status status = launch::CreateFolders(folder);
  const std::uint64_t in_row = geometry::Elements(variable.shown.stored.shape);
  const std::uint64_t end = log_.rows() * in_row;
  const std::uint64_t chunks = DivideUp(end, kNumbersInChunk);
  for (std::uint64_t chunk = first_row * in_row / kNumbersInChunk; status && chunk < chunks;
       ++chunk) {
    const fs::path file = folder / fmt::format("{}{}", chunk, in_row > 1 ? ".0" : "");
    std::vector<std::uint64_t> numbers(kNumbersInChunk);
    // Rows that are being taken back are still shown, so their numbers stay.
    if (const Result<Bytes> before = LoadAll(file)) {
      std::ignore = Decompress(*before, as_writable_bytes(std::span(numbers)));
    }
    const std::uint64_t first = chunk * kNumbersInChunk;
    for (std::uint64_t place = first; place < std::min(first + kNumbersInChunk, end); ++place) {
      numbers[place - first] = variable.numbers(place);
    }
    status = Save(file, Compress(as_bytes(std::span(numbers)), sizeof(std::uint64_t)));
  }
  return status.and_then([&] { return SyncFolder(folder); });
}

// Without a fill value, Zarr does not say what a chunk that has no file holds. Only those whose
// rows all lack the array can lack one, and the other parts write nothing meanwhile.
Status Publisher::WriteEmptyChunks(std::uint32_t number, std::size_t statistic) const {
  const Series& series = catalog_.series[number];
  const std::size_t element = series.form.fill.size();
  const ChunkForm form(geometry::Elements(series.tile) * element, element, series.form.fill);
  const std::uint64_t chunks = DivideUp(log_.rows(), form.rows);
  const std::vector<fs::path> files =
      ChunkFilesOf(archive_, catalog_, series, statistic, log_.rows());
  Status status;
  for (std::size_t each = 0; status && each < files.size(); ++each) {
    const std::uint64_t first = each % chunks * form.rows;
    const std::uint64_t end = std::min(first + form.rows, log_.rows());
    if (log_.FilledTo(number, series.since, first, end) == 0)
      status = EnsureChunk(files[each], form);
  }
  return status;
}

Status Publisher::Write(const Variable& variable) const {
  const auto before = described_.find(variable.name);
  const bool is_new = before == described_.end();
  if (variable.numbers) {
    if (Status written = WriteNumbers(variable, is_new ? 0 : rows_); !written) return written;
  }
  const fs::path folder = archive_ / variable.name;
  if (is_new || !has_grown_ || before->second != variable.Outline()) {
    return variable.prepare().and_then([&] { return WriteNode(folder, variable.node); });
  }
  return OverwriteAlike(folder / variable.node.file, variable.description);
}

dataset::Shown Publisher::Describe() const { return ShownOf(Variables()); }

dataset::Shown Publisher::ShownOf(const std::vector<Variable>& variables) const {
  const Recipe& recipe = catalog_.recipe;
  dataset::Shown shown{recipe.stream,
                       !recipe.Reduces() && recipe.every == 1 && recipe.arrays.empty(),
                       catalog_.attributes};
  if (const std::set<Step>& aborted = log_.source().aborted; !aborted.empty())
    shown.attributes.push_back(
        Attribute::Of(kAbortedAttribute, std::vector(aborted.begin(), aborted.end())));
  for (const Variable& each : variables) {
    if (each.name != kStepAxis) shown.variables.push_back(each.shown);
  }
  return shown;
}

Status Publisher::DescribeExactly(const std::vector<Variable>& variables) {
  dataset::Shown shown = ShownOf(variables);
  if (shown == shown_) return {};
  shown_.reset();
  const fs::path folder = dataset::Shown::FolderIn(archive_);
  return launch::CreateFolders(folder)
      .and_then([&] { return WriteRecord(folder, shown.ToJson()); })
      .map([&] { shown_ = std::move(shown); });
}

Status Publisher::Consolidate(const std::vector<Variable>& variables) const {
  std::vector<Attribute> own = catalog_.attributes;
  dataset::RenameReferences(catalog_.Renamed(), own);
  ZarrNode group = DescribeGroup(own);
  if (catalog_.axis != kStepAxis) {
    // xarray then keeps the steps' numbers with each variable.
    const Json named = group.attributes.value("coordinates", Json());
    group.attributes["coordinates"] =
        (named.is_string() ? named.get<std::string>() + " " : "") + kStepAxis;
  }
  if (!log_.source().aborted.empty()) group.attributes[kAbortedAttribute] = log_.source().aborted;
  const std::string attributes = JsonText(group.attributes) + "\n";
  std::string text = fmt::format(R"({{"zarr_consolidated_format": 1, "metadata": {{
".zgroup": {},
".zattrs": {})",
                                 JsonText(group.description), attributes);
  for (const Variable& variable : variables) {
    text += fmt::format(",\n{}: {},\n{}: {}", JsonText(variable.name + "/.zarray"),
                        variable.description, JsonText(variable.name + "/.zattrs"),
                        JsonText(variable.node.attributes));
  }
  Status status;
  if (rows_ == 0) {
    status = SaveText(archive_ / ".zattrs", attributes).and_then([&] {
      return WriteNode(archive_, group);
    });
  }
  return status.and_then([&] { return SaveText(archive_ / ".zmetadata", text + "}}\n"); })
      .and_then([&] { return SyncFolder(archive_); });
}

Status Publisher::ShowGrowth() {
  if (!described_.empty() && rows_ == log_.rows()) {
    const auto is_shown = [&](const Series& one) { return described_.contains(one.variables[0]); };
    if (catalog_.series.empty() || is_shown(catalog_.series.back())) return {};
  }
  const std::vector<Variable> variables = Variables();
  const auto write = [&](std::size_t each, ByteSpan) { return Write(variables[each]); };
  // A variable is described once its files are there, and a row is shown last of all.
  return crew_.RunOffline(variables.size(), write)
      .and_then([&] { return DescribeExactly(variables); })
      .and_then([&] { return Consolidate(variables); })
      .map([&] {
        has_grown_ = has_grown_ || (!described_.empty() && rows_ != log_.rows());
        rows_ = log_.rows();
        for (const Variable& each : variables) described_[each.name] = each.Outline();
      });
}

Status Publisher::Sync() const {
  const std::vector<Variable> variables = Variables();
  return crew_.RunOffline(variables.size(), [&](std::size_t each, ByteSpan) -> Status {
    const fs::path path = archive_ / variables[each].name / variables[each].node.file;
    const io::Descriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
    if (file && ::fdatasync(file.get()) == 0) return {};
    return Fail(wire::FileError("sync", path, errno));
  });
}

Status Publisher::ShowAfresh() {
  rows_ = 0;
  described_.clear();
  shown_.reset();
  Status status = ShowGrowth();
  for (const Series& series : catalog_.series) {
    if (!status || series.coordinate || described_.contains(series.count_variable)) continue;
    status = Remove(archive_ / series.count_variable);
  }
  return status;
}

}  // namespace sluice::archive
