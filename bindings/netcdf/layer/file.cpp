#include "layer/file.h"

#include <ranges>

namespace sluice::netcdf {
namespace {

using Weight = Remark::Weight;

constexpr std::uint64_t kMostSmallBytes = 64;
constexpr std::string_view kUnsent = "unsent";

bool IsSmall(const Variable& variable) {
  return variable.has_records && variable.bytes() <= kMostSmallBytes;
}

// What must be the same in all steps of an attempt, besides the fixed values.
Digest FixedShapesOf(const Header& header) {
  Bytes all;
  for (const Variable& each : header.variables) {
    if (each.has_records) continue;
    AppendFrame(Encode(ArraySpec{each.name, each.dtype, each.shape, each.fill}), all);
  }
  return DigestOf(all);
}

}  // namespace

File::File(Place place, Skeleton& skeleton, std::unique_ptr<Team> team)
    : place_(std::move(place)), skeleton_(skeleton) {
  if (team) shares_.emplace(std::move(team));
}

File::~File() {
  if (has_begun_) std::ignore = outlet_->Flush();  // Its put may still read this file's memory.
}

Status File::Begin() {
  const Status begun =
      Agreed(place_.access() == Place::Access::kCreate ? place_.ReplaceOldFile() : Resume())
          .and_then([&] { return HeedRewinds(); })
          .and_then([&] { return FillSkeleton(); })
          .and_then([&] { return Agreed(ResumeHeldRecord()); })
          .and_then([&] {
            if (place_.access() != Place::Access::kChange) return Status();
            Arrears open = arrears_;
            open.is_blank = false;
            if (open.debts.empty() && !open.outdated) open.rewinds.reset();
            open.is_hollow = open.is_hollow && !shares_;
            return Agreed(NoteUnsent(open));
          });
  return begun ? begun : Break(begun.error());
}

Status File::Resume() {
  if (Status read = Refresh(); !read) return read;
  if (place_.view() != nullptr) records_ = place_.view()->Records();
  const Stub& stub = place_.stub();
  arrears_ = Decode<Arrears>(place_.unsent()).value_or(Arrears());
  if (Status bound = stub.stream.empty() ? Status() : Bind(); !bound) return bound;
  const std::optional<Outlet::Extent> extent =
      outlet_ != nullptr ? outlet_->extent() : std::nullopt;
  // Ranks of 0.6.0 did not note that they had kept the values of a file that is one step.
  const bool may_be_hollow = !IsOneStep() || arrears_.is_hollow || !stub.stream.empty();
  for (std::size_t id = 0; id < fixed_.size(); ++id) {
    if (id >= stub.kept_variables) {
      if (may_be_hollow && !stub.is_beside_file && !header_.variables[id].has_records)
        hollow_.insert(id);
    } else if (!shares_ && (!IsOneStep() || !extent)) {
      if (Status loaded = LoadFixed(id); !loaded) return loaded;
    }
  }
  if (!extent) return {};
  sent_end_ = next_ = extent->records;
  arrears_.DropBefore(next_);
  arrears_.Pay(Arrears::kFixed, {fixed_.size()});
  first_step_ = extent->first_step;
  if (header_.RecordVariables() > 0) records_ = next_;
  definitions_at_opening_ = definitions_;
  const Note* const last = outlet_->LastNote();
  if (last == nullptr) return {};
  if (IsOneStep() || outlet_->IsUnderWay()) frozen_ = last->variables;
  // One process and ranks that share the file do not digest them alike.
  if (frozen_ == fixed_.size()) frozen_values_ = last->fixed_values;
  return {};
}

Status File::LoadFixed(std::size_t id) {
  const Variable& variable = header_.variables[id];
  if (variable.has_records) return {};
  Bytes all(variable.bytes());
  return skeleton_.Load(id, variable, {Dims(variable.shape.size()), variable.shape}, all).map([&] {
    fixed_[id].Load(variable, all);
  });
}

Status File::Bind() {
  Result<Tile> tile = TileOf(header_, place_.rule(), place_.stub().path);
  if (!tile) return Fail(tile.error());
  tile_ = std::move(*tile);
  if (shares_ && !shares_->keeps_all() && tile_.count > 1) {
    return Fail(Code::kInvalidArgument, "several ranks share it, so it cannot also be a tile");
  }
  layout_ = shares_ ? Layout::Of(header_, tile_, *shares_) : Layout::Of(header_, tile_);
  Declaration declared = layout_->declaration;
  declared.participants = tile_.count;  // However many ranks share it.
  definitions_ = DigestOf(Encode(declared));
  if (outlet_ != nullptr) return {};
  return place_.OutletFor(tile_).map([&](Outlet* outlet) { outlet_ = outlet; });
}

void File::NoteDefinition() {
  is_stale_ = true;
  was_defined_late_ = was_written_;
}

Status File::Refresh() {
  if (!health_ || !is_stale_) return health_;
  Result<Header> header = skeleton_.Describe();
  if (!header) return Break(header.error());
  if (FixedShapesOf(*header) != FixedShapesOf(header_)) {
    fixed_values_.reset();
    frozen_values_.reset();
    must_reload_ = true;
  }
  for (const auto& [index, record] : open_) {
    if (header->variables.size() > record.size() && IsWhole(record)) once_whole_.insert(index);
  }
  measured_.clear();
  header_ = std::move(*header);
  if (shares_ && shares_->team().size() == 1 &&
      TileOf(header_, place_.rule(), place_.stub().path).value_or(Tile()).count > 1) {
    shares_->KeepAllWhole();
  }
  fixed_.resize(header_.variables.size());
  for (Record& record : std::views::values(open_)) record.resize(fixed_.size());
  layout_.reset();
  is_stale_ = is_kept_ = false;
  return {};
}

// ---- Writing and reading

Result<bool> File::Write(std::size_t id, Slab slab, Memory<const std::byte> from, Timing timing) {
  if (!health_) return Fail(health_.error());
  if (shares_) {
    const Slab inner = slab.WithoutFirstAxis();
    bool all_fit = true;
    for (std::size_t i = 0; i < slab.count[0]; ++i) {
      const std::uint64_t index = slab.start[0] + i * slab.Stride(0);
      const std::byte* const data = from.data + i * inner.elements() * SizeOf(from.dtype);
      all_fit &=
          shares_->Write(index, id, header_.variables[id], inner, {data, from.dtype}, timing);
    }
    return all_fit;
  }
  was_written_ = true;
  if (next_ == 0) unheld_.insert(id);
  if (!header_.variables[id].has_records) return WriteFixed(id, slab, from);
  if (slab.start[0] >= next_ && !open_.empty() && slab.start[0] > open_.rbegin()->first) {
    if (const Status sent = Advance(Occasion::kNextBegins); !sent) return Fail(sent.error());
  }
  const Slab inner = slab.WithoutFirstAxis();
  bool all_fit = true;
  for (std::size_t i = 0; i < slab.count[0]; ++i) {
    const std::byte* const data = from.data + i * inner.elements() * SizeOf(from.dtype);
    Result<bool> fit =
        WriteRecord(slab.start[0] + i * slab.Stride(0), id, inner, {data, from.dtype});
    if (!fit) return fit;
    all_fit &= *fit;
  }
  return Advance(Occasion::kWrite).map([&] { return all_fit; });
}

Result<bool> File::WriteFixed(std::size_t id, Slab slab, Memory<const std::byte> from) {
  const Variable& variable = header_.variables[id];
  if (id < frozen_ || (IsOneStep() && first_step_)) {
    if (id < frozen_ && fixed_[id].touched() && fixed_[id].Has(variable, slab, from)) return true;
    if (IsOneStep() && !has_begun_) {
      return Fail(
          Refuse({Code::kConflict,
                  fmt::format("{} is written after the file has left as one step. Write all "
                              "of it before its first close, or write another file",
                              Quoted(variable.name))}));
    }
    return Fail(
        Refuse({Code::kConflict,
                fmt::format("{} gets other values after a step has carried it. If the program "
                            "writes it late, give the rule complete = next, or close",
                            Quoted(variable.name))}));
  }
  is_kept_ = false;
  was_fixed_written_ = true;
  fixed_values_.reset();
  return fixed_[id].Write(variable, slab, from);
}

Result<bool> File::WriteRecord(std::uint64_t index, std::size_t id, Slab slab,
                               Memory<const std::byte> from) {
  const Variable& variable = header_.variables[id];
  if (index < next_) {
    std::optional<Values> sent = Remembered(index, id);
    const bool is_flying = !shares_ && has_begun_ && index + 1 == next_ && id < flying_.size();
    const bool is_same =
        sent ? sent->Has(variable, slab, from) : is_flying && flying_[id].Has(variable, slab, from);
    if (outlet_->IsUnderWay()) return is_same ? Result<bool>(true) : Fail(LateWrite(index, id));
    if (is_same && IsSmall(variable))
      return NoteEcho(index, id, slab, from).map([] { return true; });
  }
  return Begun(index).map(
      [&](Record* record) { return (*record)[id].Write(variable, slab, from); });
}

// A script may write its whole time axis with each record.
Status File::NoteEcho(std::uint64_t index, std::size_t id, Slab slab,
                      Memory<const std::byte> from) {
  std::map<std::size_t, Values>& echo = echoes_[index];
  std::ignore = echo[id].Write(header_.variables[id], slab, from);
  const auto wholes = std::ranges::count_if(std::views::values(echo), &Values::whole);
  if (std::cmp_less(wholes, header_.RecordVariables())) return {};
  return Begun(index).map([](Record*) {});
}

Error File::LateWrite(std::uint64_t index, std::size_t id) {
  return Refuse({Code::kConflict,
                 fmt::format("{} is written to record {}, counting from 0, which was complete "
                             "and has left. Give the rule complete = next, or close, to keep "
                             "records open for longer",
                             Quoted(header_.variables[id].name), index)});
}

Result<File::Record*> File::Begun(std::uint64_t index) {
  measured_.erase(index);
  if (const auto found = open_.find(index); found != open_.end()) return &found->second;
  if (first_step_ && !IsOneStep() && records_ == 0) {
    return Fail(Refuse({Code::kConflict, "it has left as one step, so it cannot gain records"}));
  }
  if (const Status joins = CheckNoGap(index); !joins) return Fail(joins.error());
  next_ = std::min(next_, index);
  if (open_.size() >= 2 && (!shares_ || shares_->team().rank() == 0) &&
      !std::exchange(has_warned_, true)) {
    Say(fmt::format("{}: records stay in memory, since {}", Quoted(place_.stub().path),
                    LackOf(next_)));
  }
  records_ = std::max(records_, index + 1);
  Record& record = open_[index] = std::exchange(spare_, {});
  record.resize(fixed_.size());
  for (auto echo = echoes_.lower_bound(index); echo != echoes_.end(); echo = echoes_.erase(echo)) {
    Record& again = open_[echo->first];
    again.resize(fixed_.size());
    for (auto& [id, values] : echo->second) again[id] = std::move(values);
  }
  return &record;
}

Result<bool> File::Read(std::size_t id, Slab slab, Memory<std::byte> to) {
  const Variable& variable = header_.variables[id];
  const auto is_owed = [&](std::uint64_t index) {
    return std::ranges::any_of(arrears_.Of(index),
                               [&](const Coverage* old) { return old->Has(id); });
  };
  const auto lost = [&] {
    return Fail(Code::kIncomplete, "values of {} were written that no step holds",
                Quoted(variable.name));
  };
  if (!variable.has_records && !fixed_[id].whole() && is_owed(Arrears::kFixed)) return lost();
  if (place_.access() == Place::Access::kRead) return ReadSent(id, slab, to);
  const auto gone = [&] {
    return Fail(Code::kAlreadyFreed, "{} has gone to the stream {}, and must be read from there",
                Quoted(variable.name), Quoted(place_.stub().stream));
  };
  if (IsSpread(variable) && variable.has_records) {
    return Fail(Code::kInvalidArgument, "{} cannot be read back, since several ranks write it",
                Quoted(variable.name));
  }
  if (!variable.has_records) {
    if (IsOneStep() && first_step_ && !has_begun_) return gone();
    return fixed_[id].Read(variable, slab, to);
  }
  const Slab inner = slab.WithoutFirstAxis();
  bool all_fit = true;
  for (std::size_t i = 0; i < slab.count[0]; ++i) {
    const std::uint64_t index = slab.start[0] + i * slab.Stride(0);
    const auto open = open_.find(index);
    Values* values = open != open_.end() ? &open->second[id] : nullptr;
    std::optional<Values> other;
    if (values == nullptr || !values->whole()) {
      if (is_owed(index)) return lost();
      const bool was_sent = index < next_ || NoteOf(index) != nullptr;
      if (was_sent || values == nullptr) {
        other = was_sent ? Remembered(index, id) : Values();
        if (!other || (values != nullptr && values->touched())) return gone();
        values = &*other;
      }
    }
    for (const SharedWrite& own :
         shares_ ? std::span(shares_->untold_writes()) : std::span<const SharedWrite>()) {
      if (own.record != index || own.variable != id) continue;
      Values newer;
      newer.Load(variable, values->All(variable));
      std::ignore = newer.Write(variable, own.slab(), {own.values.data(), variable.dtype});
      values = &other.emplace(std::move(newer));
    }
    std::byte* const data = to.data + i * inner.elements() * SizeOf(to.dtype);
    all_fit &= values->Read(variable, inner, {data, to.dtype});
  }
  return all_fit;
}

const Note* File::NoteOf(std::uint64_t index) const {
  return first_step_ ? outlet_->NoteAt(*first_step_ + index) : nullptr;
}

std::optional<Values> File::Remembered(std::uint64_t index, std::size_t id) const {
  const Note* const note = NoteOf(index);
  const Variable& variable = header_.variables[id];
  if (note == nullptr) return std::nullopt;
  if (!CoverageIn(*note).own.Has(id)) return Values();
  std::uint64_t offset = 0;
  for (const Variable& earlier : header_.variables | std::views::take(id)) {
    if (IsSmall(earlier)) offset += earlier.bytes();
  }
  if (!IsSmall(variable) || offset + variable.bytes() > note->small_values.size())
    return std::nullopt;
  Values values;
  values.Load(variable, std::span(note->small_values).subspan(offset, variable.bytes()));
  return values;
}

// ---- When a record is complete

// A program fills a variable before it writes the part that is not land.
bool File::IsWhole(const Record& record, bool counts_fill) const {
  if (shares_ && &record == &fixed_) return is_shared_whole_;
  for (std::size_t id = record.size(); id-- > 0;) {
    const Values& values = record[id];
    if (header_.variables[id].has_records == (&record != &fixed_) && !values.whole() &&
        !(counts_fill && values.prefilled() && values.touched())) {
      return false;
    }
  }
  return true;
}

// Whether the oldest record lacks only variables that were defined after it, and a later one has
// those.
bool File::IsPassedBy(const Record& record) const {
  return once_whole_.contains(next_) && &record == &open_.begin()->second &&
         std::ranges::all_of(record,
                             [](const Values& each) { return each.whole() || !each.touched(); }) &&
         std::ranges::any_of(open_ | std::views::values | std::views::reverse,
                             [&](const Record& later) { return IsWhole(later); });
}

// Scripts define and write one variable after another, and may leave the coordinates for last.
bool File::MayGrow() const {
  return !has_begun_ &&
         (shares_ || header_.RecordVariables() <= 1 || was_defined_late_ || !IsWhole(fixed_));
}

bool File::IsComplete(const Record* record, Occasion occasion) const {
  const Completion rule = HoldsFirstRecord() ? Completion::kNextBegins : place_.rule().completion;
  if (occasion == Occasion::kClose) return true;
  if (rule == Completion::kCloseOnly) return false;
  if (rule == Completion::kNextBegins) return occasion == Occasion::kNextBegins;
  if (rule == Completion::kWholeOrSync && occasion == Occasion::kSync) return true;
  if (record == nullptr) return false;
  if (occasion == Occasion::kWrite) return IsWhole(*record) && !MayGrow();
  return IsWhole(*record, occasion == Occasion::kSync) || IsPassedBy(*record);
}

std::string File::LackOf(std::uint64_t index) const {
  const auto open = open_.find(index);
  for (std::size_t id = 0; id < header_.variables.size(); ++id) {
    if (!header_.variables[id].has_records || (open != open_.end() && open->second[id].whole()))
      continue;
    return fmt::format(
        "record {}, counting from 0, lacks some of {}. If that never comes, give the "
        "rule complete = sync, or next",
        index, Quoted(header_.variables[id].name));
  }
  return "more variables may follow";
}

Status File::Advance(Occasion occasion) {
  bool is_in_doubt = false;
  while (!open_.empty()) {
    const auto oldest = open_.find(next_);
    if (!IsComplete(oldest != open_.end() ? &oldest->second : nullptr, occasion)) break;
    Record record = oldest != open_.end() ? std::move(oldest->second) : Record(fixed_.size());
    open_.erase(next_);
    measured_.erase(next_);
    once_whole_.erase(next_);
    is_in_doubt |= (may_be_failing_ && !IsWhole(record)) || (may_lack_variables_ && MayGrow());
    const bool is_last = occasion == Occasion::kClose && open_.empty();
    if (const Status sent = Agreed(Send(record, is_in_doubt, is_last)); !sent)
      return Break(sent.error());
    spare_ = std::exchange(flying_, std::move(record));
    for (Values& values : spare_) values.Clear();
  }
  return {};
}

// ---- Leaving

Digest File::FixedValues() {
  if (fixed_values_) return *fixed_values_;
  if (IsOneStep()) return {};
  if (frozen_values_ && !was_fixed_written_) return *frozen_values_;
  std::vector digests{FixedShapesOf(header_), blocks_.by_ranks};
  for (std::size_t id = 0; id < fixed_.size(); ++id) {
    const Variable& variable = header_.variables[id];
    if (variable.has_records || IsSpread(variable)) continue;
    digests.push_back(DigestOf(fixed_[id].All(variable)));
  }
  const Digest as_of_old = DigestOf(std::as_bytes(std::span(digests)));
  digests[1] = blocks_.values;
  const Digest values = DigestOf(std::as_bytes(std::span(digests)));
  const bool is_old =
      outlet_ != nullptr && !outlet_->HasFixed(values) && outlet_->HasFixed(as_of_old);
  return fixed_values_.emplace(is_old ? as_of_old : values);
}

Note File::NoteFor(Record& record) {
  const Stub& stub = place_.stub();
  Note note{.record = next_,
            .file = stub.id,
            .path = DigestOf(std::as_bytes(std::span(stub.path))),
            .launch = place_.process().settings().launch,
            .variables = record.size(),
            .definitions = definitions_,
            .fixed_values = FixedValues()};
  std::vector<Digest> digests;
  const bool may_be_repeated = IsOfMitgcm(header_) && !IsOneStep() && !shares_;
  for (std::size_t id = 0; id < record.size(); ++id) {
    const Variable& variable = header_.variables[id];
    if (may_be_repeated && variable.has_records) {
      digests.push_back(DigestOf(std::as_bytes(std::span(variable.name))));
      digests.push_back(DigestOf(record[id].All(variable)));
    }
    if (IsSmall(variable)) {
      std::ranges::copy(record[id].All(variable), std::back_inserter(note.small_values));
    }
  }
  if (const auto id = TimeVariableOf(header_); id && record[*id].whole()) {
    note.time = TimeOf(header_.variables[*id], record[*id].All(header_.variables[*id]));
    if (may_be_repeated) note.values = DigestOf(std::as_bytes(std::span(digests)));
  }
  return note;
}

Status File::Send(Record& record, bool is_in_doubt, bool is_last) {
  if (Status fresh = RefreshAttributes(); !fresh) return fresh;
  if (Status bound = Agreed(layout_ ? Status() : Bind()); !bound) return bound;
  if (Status loaded = ReloadFixed(); !loaded) return loaded;
  const Coverage coverage = CoverageOf(next_, record);
  if (Status covers = CheckNothingIsBlanked(record, coverage); !covers) return covers;
  const Coverage usual = UsualCoverage(coverage);
  is_in_doubt |= is_last && place_.rule().completion != Completion::kCloseOnly &&
                 coverage.LackOf(usual) && place_.process().MayBeFailing(true);
  for (const auto& [id, part] : coverage.parts) {
    const Variable& variable = header_.variables[id];
    if (variable.has_records && IsSpread(variable) &&
        layout_->declaration.arrays[id].fill != variable.fill) {
      shares_->FillHoles(next_, id, variable);
    }
  }
  Note note = NoteFor(record);
  note.coverage = Encode(NotedCoverage{coverage, usual_.emplace(usual.Common(coverage))});
  if (Status kept = Agreed(KeepFixed()); !kept) return kept;
  // A restart begins with its checkpoint's state, which the stream may have already.
  const Result<bool> is_repeat = next_ == 0 && !first_step_ ? outlet_->EndsWith(note) : false;
  if (!is_repeat) return Fail(is_repeat.error());
  if (*is_repeat) {
    arrears_.DropBefore(++next_);
    return {};
  }
  // A program may close a file as it exits, after the outlet has ended.
  if (!has_begun_ || !outlet_->is_open() || !outlet_->HasFixed(note.fixed_values)) {
    const std::optional<Step> step =
        first_step_ ? std::optional(*first_step_ + next_) : std::nullopt;
    const bool overwrites = !has_begun_ && next_ < sent_end_;
    if (overwrites) arrears_ = ArrearsAfterRewind();
    const Result<Step> begun = outlet_->Begin(
        {note, *layout_, step, overwrites, shares_ && shares_->keeps_all() ? nullptr : team()});
    if (!begun) return Fail(begun.error());
    if (Status told = Agreed(place_.Announce(tile_, true)); !told) return told;
    first_step_ = *begun - next_;
    has_begun_ = true;
    given_ = 0;
    echoes_.clear();
    arrears_.outdated.reset();
    if (overwrites || !place_.unsent().empty()) {
      arrears_.Add(IsOneStep() ? Arrears::kFixed : next_, coverage);  // Until its put is saved.
      if (Status noted = NoteArrears(Occasion::kWrite); !noted) return noted;
    }
    if (!open_.empty()) records_ = open_.rbegin()->first + 1;
    if (open_.empty() && !IsOneStep()) records_ = next_ + 1;
  }
  note.step = first_step_.value_or(0) + next_;
  std::vector<Source> pieces;
  if (Status added = AddPieces(record, note.step, pieces); !added) return added;
  if (Status added = shares_ ? shares_->AddPieces(header_, next_, given_, pieces) : Status();
      !added) {
    return added;
  }
  frozen_ = given_ = record.size();
  if (is_in_doubt && (!IsOneStep() || !KeepsFixed()))
    doubts_.Add(IsOneStep() ? Arrears::kFixed : next_, coverage);
  arrears_.DropBefore(++next_);
  arrears_.Pay(Arrears::kFixed, {fixed_.size()});
  return outlet_->Put(std::move(note), layout_->declaration, pieces, is_in_doubt).map([&] {
    if (shares_) shares_->Retire(next_ - 1);
  });
}

Status File::AddPieces(Record& record, Step step, std::vector<Source>& pieces) {
  std::vector<Source> fixed_copies;
  std::vector<Source> other_copies;
  for (std::size_t id = 0; id < record.size(); ++id) {
    const Variable& variable = header_.variables[id];
    Values& values = variable.has_records ? record[id] : fixed_[id];
    const std::optional<Layout::Part>& part = layout_->parts[id];
    const ArraySpec& array = layout_->declaration.arrays[id];
    // An earlier file may have had values there, which a hole would seem to have lost. But a tile's
    // fill must not take the place of a neighbour's values.
    const bool needs_fill = array.fixed && (tile_.count == 1 || layout_->IsOnlyOfTile(id));
    const bool is_hole = !values.touched() && !array.fill.empty() && !needs_fill;
    if (!part || is_hole || (!variable.has_records && id < given_)) continue;
    std::vector<Source>& copies = array.fixed ? fixed_copies : other_copies;
    Source piece = part->piece;
    piece.data = values.All(variable).data() + part->offset_bytes;
    if (part->has_copies) {
      copies.push_back(std::move(piece));
    } else if (Status added = AddWithEdges(piece, variable, pieces); !added) {
      return added;
    }
  }
  return outlet_->fixed_claims().Add(fixed_copies, pieces).and_then([&] {
    return other_copies.empty() ? Status()
                                : outlet_->ClaimsOf("record", step).Add(other_copies, pieces);
  });
}

// Each stretch of a shared line of edges, and each corner, comes from the first tile to ask for it.
Status File::AddWithEdges(const Source& piece, const Variable& variable,
                          std::vector<Source>& pieces) {
  for (const Stretch& stretch : StretchesOf(piece.box, variable, tile_)) {
    Source part = Within(piece, stretch.box);
    const Result<bool> is_own =
        stretch.shared_as.empty() ? true : outlet_->Takes(stretch.shared_as, part);
    if (!is_own) return Fail(is_own.error());
    if (*is_own) pieces.push_back(std::move(part));
  }
  return {};
}

// A file that is one step would be written out whole, so only ranks that share it begin to do so.
bool File::KeepsFixed() const {
  if (!IsOneStep()) return true;
  return shares_ ? hollow_.empty() : place_.stub().kept_variables > 0;
}

// A restart finds them there.
Status File::KeepFixed() {
  if (std::exchange(is_kept_, true) || place_.access() == Place::Access::kRead) return {};
  const std::size_t unchanged = std::min(frozen_, place_.stub().kept_variables);
  for (std::size_t id = unchanged; id < fixed_.size() && KeepsFixed() && !shares_; ++id) {
    const Variable& variable = header_.variables[id];
    if (variable.has_records || place_.stub().is_beside_file) continue;
    const Box all{Dims(variable.shape.size()), variable.shape};
    if (Status stored = skeleton_.Store(id, variable, all, fixed_[id].All(variable)); !stored)
      return stored;
  }
  return skeleton_.Sync().and_then(
      [&] { return place_.NoteKept(KeepsFixed() ? fixed_.size() : 0); });
}

Status File::Save(Occasion occasion) {
  if (place_.access() == Place::Access::kRead) return {};
  if (Status sent = Exchange().and_then([&] { return Advance(occasion); }); !sent) return sent;
  Status saved;
  const bool has_values = shares_ ? was_written_ : std::ranges::any_of(fixed_, &Values::touched);
  if (IsOneStep() && !first_step_ && has_values) {
    is_shared_whole_ = shares_ && CoverageOf(0, fixed_).parts.empty();
    if (IsComplete(&fixed_, occasion)) {
      const bool is_in_doubt = may_lack_variables_ || (may_be_failing_ && !IsWhole(fixed_));
      saved = Agreed(Send(fixed_, is_in_doubt, false));
    }
  }
  // Only its stream can tell whether the user has given up what the file owes.
  if (saved && occasion == Occasion::kClose && outlet_ == nullptr && !arrears_.debts.empty())
    saved = Agreed(Bind()).and_then([&] { return HeedRewinds(); });
  saved = saved.and_then([&] { return first_step_ ? ReloadFixed() : Status(); })
              .and_then([&] { return Agreed(KeepFixed()); })
              .and_then([&] { return Agreed(has_begun_ ? outlet_->Flush() : Status()); })
              .and_then([&] { return NoteArrears(occasion); })
              .and_then([&] { return SaveHeldRecord(occasion); })
              .and_then(
                  [&] { return occasion == Occasion::kClose ? Agreed(place_.Sync()) : Status(); });
  return saved ? saved : Break(saved.error());
}

Status File::Sync() {
  if (Status saved = Save(Occasion::kSync); !saved) return saved;
  for (const auto& [index, record] : open_) {
    if (!IsComplete(&record, Occasion::kSync)) continue;
    return Fail(Code::kIncomplete, "record {} is complete, but cannot be saved yet, since {}",
                index, LackOf(next_));
  }
  return {};
}

Status File::Close(Trouble trouble) {
  const auto for_any = [&](bool holds) {
    return shares_ ? shares_->team().FirstThat(holds).has_value() : holds;
  };
  may_be_failing_ = for_any(place_.process().MayBeFailing(trouble != Trouble::kNone));
  // A handler closes a whole record on purpose, and often ends the program at once.
  may_lack_variables_ = may_be_failing_ && !IsHeldOnDisk() &&
                        (shares_ || !place_.was_opened_in_failure()) &&
                        for_any(place_.process().MayBeFailing(trouble == Trouble::kUnwinding));
  const auto compare = [&] {
    const Status same = has_begun_ ? outlet_->CompareEdges() : Status();
    return same ? same : Break(same.error());
  };
  return Save(Occasion::kClose).and_then(compare).map([&] {
    TellWhatIsUnsent();
    place_.TellOfOpening(Weight::kNone);
  });
}

// The file may yet be opened again, and get a record that carries them.
void File::TellWhatIsUnsent() {
  const Note* const last = outlet_ != nullptr ? outlet_->LastNote() : nullptr;
  const std::string skeleton = Quoted(place_.SkeletonPath().native());
  if (const auto lost = outlet_ != nullptr ? FirstLostRecord() : std::nullopt) {
    return place_.Tell(kUnsent, Weight::kFailure,
                       fmt::format("lacks what an earlier launch had synced of record {}, counting "
                                   "from 0. Restart from an earlier checkpoint. {}",
                                   *lost, AdviceToGiveUp()));
  }
  if (last == nullptr && next_ > 0) return place_.Tell(kUnsent, Weight::kNone);  // A repeat.
  if (last == nullptr) {
    const bool expects_none = was_written_ && header_.RecordVariables() == 0;
    if (held_ && IsGridAlone()) return place_.Tell(kUnsent, Weight::kNone);
    return place_.Tell(kUnsent, expects_none ? Weight::kFailure : Weight::kWarning,
                       "had no record, so no step was put. The rest of it is in " + skeleton);
  }
  if ((layout_ || Bind()) && last->definitions == definitions_ &&
      last->fixed_values == FixedValues()) {
    return place_.Tell(kUnsent, Weight::kNone);
  }
  // An opening that has made no difference leaves the word to the one that did.
  if (layout_ && !has_begun_ && !was_fixed_written_ && definitions_ == definitions_at_opening_)
    return;
  place_.Tell(
      kUnsent, Weight::kFailure,
      "changed its attributes or variables after its last record had left, so they are only "
      "in " +
          skeleton + ". With the rule complete = next, that record waits for them");
}

void File::Abandon() {
  if (!health_) return;
  if (const Status saved = has_begun_ ? outlet_->Flush() : Status(); !saved) {
    std::ignore = Break(saved.error());
    return;
  }
  if (shares_) return;  // What the other ranks have written is not known.
  if (IsHeldOnDisk()) return place_.TellOfOpening(Weight::kNone);  // `sluice run` sends it.
  if (!open_.empty()) {
    return place_.TellOfOpening(
        Weight::kFailure, fmt::format("was not closed, so its records from {} on, counting from 0, "
                                      "were not put",
                                      next_));
  }
  if (was_written_ && (is_stale_ || !is_kept_ || (IsOneStep() && !first_step_))) return;
  TellWhatIsUnsent();
  place_.TellOfOpening(Weight::kNone);
}

Status File::Break(const Error& error) {
  place_.TellOfFailure("break", "failed: " + error.message);
  place_.TellOfOpening(Weight::kNone);
  return health_ = Fail(error);
}

Error File::Refuse(Error error) {
  place_.TellOfFailure("refusal", "refused a write: " + error.message);
  return error;
}

}  // namespace sluice::netcdf
