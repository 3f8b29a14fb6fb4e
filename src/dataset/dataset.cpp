#include "dataset/dataset.h"

#include <algorithm>

#include "base/codec.h"
#include "base/text.h"
#include "dataset/joining.h"
#include "dataset/outline.h"
#include "dataset/region.h"
#include "dataset/roles.h"
#include "dataset/row_ranges.h"
#include "geometry/box.h"
#include "protocol/declaration.h"

namespace sluice::dataset {

class Dataset::Parts {
 public:
  using Archive = std::shared_ptr<const ArchivedRows>;

  explicit Parts(Archive archive = {}) : archive_(std::move(archive)) {}

  // A fixed variable is read from `fixed_row`.
  [[nodiscard]] Status Read(std::size_t variable, std::uint64_t fixed_row,
                            const Target& piece) const {
    std::vector<std::uint64_t> rows{fixed_row};
    const bool has_rows = !outline.variables[variable].fixed;
    if (has_rows) rows.resize(piece.box.count[0]);
    for (std::size_t each = 0; has_rows && each < rows.size(); ++each)
      rows[each] = piece.box.start[0] + each * piece.every[0];
    const auto piece_of = [&](std::size_t each) { return has_rows ? RowOf(piece, each) : piece; };
    if (variable == 0) {
      for (std::size_t each = 0; each < rows.size(); ++each)
        std::memcpy(piece_of(each).data, &outline.rows[rows[each]].step, sizeof(Step));
      return {};
    }
    // A row may be overwritten while it is read, but only after the log has lost it.
    std::vector<std::uint8_t> from_archive(rows.size());
    const Result<Archive> before = rows.front() < outline.archived ? ArchiveNow() : Archive();
    if (!before) return Fail(before.error());
    const auto read_row = [&](std::size_t each) -> Status {
      Result<Archive> archive = before;
      if (rows[each] >= outline.archived) {
        Status got = ReadLive(variable, rows[each], piece_of(each));
        if (got || !IsGone(got.error()) || outline.sources.archive.empty()) return got;
        archive = ArchiveNow(/*wants_more=*/true);
        if (!archive || !PlaceIn(**archive, rows[each])) return got;
      }
      from_archive[each] = 1;
      return ReadArchived(**archive, variable, rows[each], piece_of(each));
    };
    Status read = InParallel(rows.size(), [&](std::size_t each) {
      return read_row(each).and_then([&] {
        return MaskInvalid(outline.variables[variable], outline.origins[variable], rows[each],
                           piece_of(each));
      });
    });
    if (std::ranges::count(from_archive, 1) == 0) return read;
    return ArchiveNow().and_then([&](const Archive& after) -> Status {
      for (std::size_t each = 0; each < rows.size(); ++each) {
        if (from_archive[each] == 0) continue;
        if (const auto place = PlaceIn(*after, rows[each]); !place) return Fail(place.error());
      }
      return read;
    });
  }

  // False unless one plain get has read them all. `variables` has each piece's number.
  [[nodiscard]] bool ReadInOneGet(std::span<const std::size_t> variables,
                                  std::vector<Target> pieces) const {
    const auto is_of_a_row = [&](std::size_t each) {
      return variables[each] > 0 && !outline.variables[variables[each]].fixed &&
             pieces[each].box.count[0] == 1 && outline.origins[variables[each]].ranges.empty();
    };
    if (pieces.empty() || !is_of_a_row(0)) return false;
    const std::uint64_t row = pieces[0].box.start[0];
    if (row < outline.archived) return false;
    const Result<OpenStep> step =
        live.value().Open(outline.rows[row].step, outline.rows[row].fingerprint);
    if (!step) return false;
    const std::vector<ArraySpec>& arrays = step->declaration().arrays;
    for (std::size_t each = 0; each < pieces.size(); ++each) {
      const std::string& name = outline.origins[variables[each]].array;
      const auto array = std::ranges::find(arrays, name, &ArraySpec::name);
      if (!is_of_a_row(each) || pieces[each].box.start[0] != row || array == arrays.end() ||
          !PlainGetServes(*array, outline.variables[variables[each]].fill)) {
        return false;
      }
      pieces[each] = RowOf(std::move(pieces[each]), 0);
      pieces[each].array = name;
    }
    return step->Get(pieces, outline.timeout).has_value();
  }

  [[nodiscard]] bool StillHas(std::uint64_t row) const {
    const auto [step, fingerprint] = outline.rows[row];
    if (row >= outline.archived) return live.value().Has(step, fingerprint).value_or(false);
    const Result<Archive> archive = ArchiveNow();
    return archive && PlaceIn(**archive, row);
  }

  // Unless it `wants_more`, it may lack rows that were shown a moment ago.
  [[nodiscard]] Result<Archive> ArchiveNow(bool wants_more = false) const {
    std::unique_lock lock(mutex_);
    Archive known = archive_;
    lock.unlock();
    const auto serves = [&](const Archive& archive) {
      return archive && (wants_more ? archive->IsCurrent() : archive->HasSameLog());
    };
    if (serves(known)) return known;
    lock.lock();
    if (archive_ != known && serves(archive_)) return archive_;
    return (archive_ ? archive_->Reload() : ArchivedRows::Load(outline.sources.archive))
        .map([&](ArchivedRows loaded) {
          return archive_ = std::make_shared<const ArchivedRows>(std::move(loaded));
        });
  }

  Outline outline;
  std::optional<LiveRows> live;

 private:
  static bool HidesMark(const ArraySpec& variable) {
    return FindAttribute(variable.attributes, "sluice_missing_value") != nullptr;
  }

  // An archive converts times to the units that it began with, and their bounds with them.
  [[nodiscard]] bool HasSameUnits(const ArchivedRows& archive) const {
    return std::ranges::all_of(archive.shown.variables, [&](const ShownVariable& each) {
      if (!each.array || !IsTime(*each.array)) return true;
      const auto origin = std::ranges::find(outline.origins, each.array->name, &Origin::array);
      return origin == outline.origins.end() ||
             outline.variables[origin - outline.origins.begin()].units == each.array->units;
    });
  }

  static Target RowOf(Target piece, std::size_t each) {
    const auto rest = [](const auto& all) { return std::vector(all.begin() + 1, all.end()); };
    piece.data =
        static_cast<std::byte*>(piece.data) + static_cast<std::int64_t>(each) * piece.strides[0];
    piece.box = {rest(piece.box.start), rest(piece.box.count)};
    piece.strides = rest(piece.strides);
    piece.every = rest(piece.every);
    return piece;
  }

  [[nodiscard]] Status FillLacking(std::size_t number, std::uint64_t row,
                                   const Target& piece) const {
    const ArraySpec& variable = outline.variables[number];
    const Bytes& unwritten = outline.origins[number].unwritten;
    if (variable.fill.empty() && unwritten.empty() && variable.dtype != DType::kText) {
      return Fail(Code::kHole, "step {} lacks {}, which has no fill value to mark that",
                  outline.rows[row].step, Quoted(variable.name));
    }
    Bytes mark = unwritten.empty() ? variable.fill : unwritten;
    const Attribute* const own = FindAttribute(variable.attributes, "_FillValue");
    if (variable.dtype == DType::kText)
      mark = {std::byte(own != nullptr && own->texts.size() == 1 ? own->texts[0].c_str()[0] : 0)};
    FillPiece(piece, mark);
    return {};
  }

  [[nodiscard]] Status ReadLive(std::size_t variable, std::uint64_t row, Target piece) const {
    const LiveRows& steps = live.value();
    return steps.Open(outline.rows[row].step, outline.rows[row].fingerprint)
        .and_then([&](const OpenStep& step) -> Status {
          piece.array = outline.origins[variable].array;
          const std::vector<ArraySpec>& arrays = step.declaration().arrays;
          const auto array = std::ranges::find(arrays, piece.array, &ArraySpec::name);
          if (array == arrays.end()) return FillLacking(variable, row, piece);
          Status got = steps.Get(step, piece, *array, outline.variables[variable].fill);
          const Bytes& unwritten = outline.origins[variable].unwritten;
          if (got || got.error().code != Code::kHole || unwritten.empty()) return got;
          return steps.GetAroundHoles(step, piece, unwritten).map([](const auto& /*parts*/) {});
        });
  }

  [[nodiscard]] Result<std::uint64_t> PlaceIn(const ArchivedRows& archive,
                                              std::uint64_t row) const {
    const auto [step, fingerprint] = outline.rows[row];
    const auto found = std::ranges::lower_bound(archive.rows, step, {}, &ArchivedRow::step);
    if (found != archive.rows.end() && found->fingerprint == fingerprint)
      return found - archive.rows.begin();
    return Fail(
        Code::kRewound,
        "the row of step {} in {} has been taken back or changed since the dataset was opened",
        step, Quoted(outline.sources.archive));
  }

  [[nodiscard]] Status ReadArchived(const ArchivedRows& archive, std::size_t number,
                                    std::uint64_t row, const Target& piece) const {
    const ArraySpec& variable = outline.variables[number];
    const Origin& origin = outline.origins[number];
    const ShownVariable* stored = nullptr;
    for (const ShownVariable& each : archive.shown.variables) {
      const bool is_its = origin.stored.empty() ? each.array && each.array->name == origin.array &&
                                                      each.since <= outline.rows[row].step
                                                : each.stored.name == origin.stored;
      if (is_its) stored = &each;
    }
    return PlaceIn(archive, row).and_then([&](std::uint64_t place) -> Status {
      if (stored == nullptr ? origin.stored.empty() : !archive.Has(*stored, place))
        return FillLacking(number, row, piece);
      if (stored != nullptr && !origin.unwritten.empty() && stored->stored.fixed == variable.fixed)
        return archive.Read(*stored, place, piece, origin.unwritten);
      // Floats that are stored once have no mark unless they have holes.
      if (stored != nullptr && (!origin.stored.empty() || HasSameUnits(archive)) &&
          stored->stored.dtype == variable.dtype && stored->stored.fixed == variable.fixed &&
          (stored->stored.fill == variable.fill || stored->stored.fill.empty()) &&
          (!HidesMark(stored->stored) || HidesMark(variable) || !variable.fill.empty())) {
        return archive.Read(*stored, place, piece);
      }
      return Fail(Code::kConflict,
                  "the archive {} has changed how it stores {}: open the dataset again",
                  Quoted(outline.sources.archive), Quoted(variable.name));
    });
  }

  mutable std::mutex mutex_;
  mutable Archive archive_;
};

namespace {

Result<std::shared_ptr<Dataset::Parts>> PartsFor(Outline outline, std::optional<Client> client) {
  auto parts = std::make_shared<Dataset::Parts>();
  if (!outline.sources.stream.empty()) {
    if (!client) return Fail(Code::kInvalidArgument, "the dataset of a stream needs a client");
    parts->live.emplace(*std::move(client), outline.sources.stream, outline.timeout);
  } else if (outline.sources.archive.empty()) {
    return Fail(Code::kInvalidArgument, "a dataset needs a stream or an archive");
  }
  parts->outline = std::move(outline);
  return parts;
}

Status CheckPiece(const Target& piece, const ArraySpec& variable) {
  const std::size_t axes = variable.shape.size();
  const auto fits = [&](std::size_t axis) {
    const std::uint64_t start = piece.box.start[axis];
    const std::uint64_t count = piece.box.count[axis];
    return piece.every[axis] > 0 &&
           (count == 0 || (start < variable.shape[axis] &&
                           count - 1 <= (variable.shape[axis] - 1 - start) / piece.every[axis]));
  };
  bool valid = piece.dtype == variable.dtype && !piece.list && piece.box.start.size() == axes &&
               piece.box.count.size() == axes && piece.every.size() == axes &&
               piece.strides.size() == axes;
  for (std::size_t axis = 0; valid && axis < axes; ++axis) valid = fits(axis);
  if (valid) return {};
  return Fail(Code::kInvalidArgument, "variable {} is {}[{}], which the piece does not fit",
              Quoted(variable.name), DTypeName(variable.dtype), fmt::join(variable.shape, ", "));
}

Result<std::shared_ptr<Dataset::Parts>> OpenOnce(const Sources& sources,
                                                 const std::optional<Client>& client,
                                                 Timeout timeout) {
  const auto parts = PartsFor({sources, timeout}, client);
  if (!parts) return Fail(parts.error());
  const LiveRows* const live = (*parts)->live ? &*(*parts)->live : nullptr;
  Result<Listing> listing =
      live != nullptr ? List(sources, client.value(), *live, timeout) : Listing();
  if (!listing) return Fail(listing.error());
  const Result<Dataset::Parts::Archive> archive =
      sources.archive.empty() ? Dataset::Parts::Archive() : (*parts)->ArchiveNow();
  if (!archive) return Fail(archive.error());
  const Status joined = live != nullptr && *archive
                            ? Join(sources, **archive, client.value(), timeout, *listing)
                            : Status();
  return joined
      .and_then([&] { return OutlineOf(sources, timeout, archive->get(), live, listing->steps); })
      .and_then([&](Outline outline) -> Result<std::shared_ptr<Dataset::Parts>> {
        const std::vector<Step> shown = Each(outline.rows, [](const Row& row) { return row.step; });
        if (Status whole = CheckNoneLost(sources, listing->image, shown); !whole)
          return Fail(whole.error());
        if (outline.rows.empty()) {
          return Fail(
              Code::kNotYet, "{} has no complete step{}",
              live != nullptr ? "stream " + Quoted(sources.stream) : Quoted(sources.archive),
              *archive ? " in that range"
                       : " to show: check its name. Those that were freed are only in its archive");
        }
        (*parts)->outline = std::move(outline);
        return *parts;
      });
}

}  // namespace

Result<Dataset> Dataset::Open(const Sources& sources, const std::optional<Client>& client,
                              Timeout timeout) {
  // A running archive may free a step whose fixed values are yet to be compared.
  constexpr int kTries = 8;
  Result<std::shared_ptr<Parts>> parts = OpenOnce(sources, client, timeout);
  for (int each = 1; each < kTries && !parts && IsGone(parts.error()); ++each)
    parts = OpenOnce(sources, client, timeout);
  return parts.map([](std::shared_ptr<Parts> opened) { return Dataset(std::move(opened)); });
}

Result<Dataset> Dataset::Of(const std::shared_ptr<const ArchivedRows>& archive, std::uint64_t first,
                            std::uint64_t last) {
  const Sources sources{"", archive->folder, archive->rows.at(first).step,
                        archive->rows.at(last).step};
  return OutlineOf(sources, {}, archive.get(), nullptr, {}).map([&](Outline outline) {
    const auto parts = std::make_shared<Parts>(archive);
    parts->outline = std::move(outline);
    return Dataset(parts);
  });
}

Bytes Dataset::Save() const { return Encode(parts_->outline); }

Result<Dataset> Dataset::Restore(ByteView saved, std::optional<Client> client) {
  return Decode<Outline>(saved)
      .and_then([&](Outline outline) { return PartsFor(std::move(outline), std::move(client)); })
      .map([](std::shared_ptr<Parts> parts) { return Dataset(std::move(parts)); });
}

const std::string& Dataset::axis() const { return parts_->outline.axis; }
std::uint64_t Dataset::rows() const { return parts_->outline.rows.size(); }
std::pair<Step, std::uint64_t> Dataset::StepOf(std::uint64_t row) const {
  return {parts_->outline.rows[row].step, parts_->outline.rows[row].fingerprint};
}
std::optional<Step> Dataset::undated() const { return parts_->outline.undated; }
const std::vector<Attribute>& Dataset::attributes() const { return parts_->outline.attributes; }
const std::vector<ArraySpec>& Dataset::variables() const { return parts_->outline.variables; }

const std::vector<Origin>& Dataset::origins() const { return parts_->outline.origins; }

bool Dataset::is_reduced() const { return parts_->outline.is_reduced; }

Step Dataset::step_end() const { return parts_->outline.step_end; }

const ArraySpec* Dataset::VariableOf(std::string_view array) const {
  const std::vector<Origin>& origins = parts_->outline.origins;
  const auto origin = std::ranges::find(origins, array, &Origin::array);
  return origin != origins.end() ? &variables()[origin - origins.begin()] : nullptr;
}

Status Dataset::Read(const Target& piece) const {
  const auto variable = std::ranges::find(variables(), piece.array, &ArraySpec::name);
  if (variable == variables().end())
    return Fail(Code::kNoSuchArray, "the dataset has no variable {}", Quoted(piece.array));
  const Target spelt = Spelt(piece);
  if (Status valid = CheckPiece(spelt, *variable); !valid) return valid;
  if (geometry::Elements(piece.box.count) == 0) return {};
  const std::size_t number = variable - variables().begin();
  const Origin& origin = parts_->outline.origins[number];
  Status read = parts_->Read(number, origin.row, spelt);
  if (read || !IsGone(read.error()) || origin.oldest_row == origin.row) return read;
  return parts_->Read(number, origin.oldest_row, spelt);
}

bool Dataset::StillHas(std::uint64_t row) const { return parts_->StillHas(row); }

Status Dataset::ReadAll(std::span<const Target> pieces) const {
  std::vector<std::size_t> numbers;
  std::vector<Target> spelt;
  for (const Target& piece : pieces) {
    const auto variable = std::ranges::find(variables(), piece.array, &ArraySpec::name);
    if (variable == variables().end() || !CheckPiece(spelt.emplace_back(Spelt(piece)), *variable))
      return Read(piece);
    numbers.push_back(variable - variables().begin());
  }
  if (parts_->ReadInOneGet(numbers, std::move(spelt))) return {};
  return InParallel(pieces.size(), [&](std::size_t each) { return Read(pieces[each]); });
}

}  // namespace sluice::dataset
