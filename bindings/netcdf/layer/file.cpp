#include "layer/file.h"

#include <ranges>

namespace sluice::netcdf {
namespace {

constexpr std::uint64_t kMostSmallBytes = 64;

}  // namespace

bool File::IsSmall(const Variable& variable) {
  return variable.has_records && variable.bytes() <= kMostSmallBytes;
}

// What must be the same in all steps of an attempt, besides the fixed values.
Digest File::FixedShapesOf(const Header& header) {
  Bytes all;
  for (const Variable& each : header.variables) {
    if (each.has_records) continue;
    AppendFrame(Encode(ArraySpec{each.name, each.dtype, each.shape, each.fill}), all);
  }
  return DigestOf(all);
}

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
  if (Status all = outlet_ != nullptr ? CheckNothingIsWithheld() : Status(); !all) return all;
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

}  // namespace sluice::netcdf
