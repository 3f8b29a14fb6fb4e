#include "layer/file.h"

#include <ranges>

#include "layer/unwinding.h"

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
      Agreed(place_.access() == Place::Access::kCreate ? place_.ReplaceOldFile() : Resume());
  if (!begun) return Break(begun.error());
  place_.TellOfOpening(
      Weight::kFailure,
      "was open when its program ended, so what came after its last sync may be missing");
  return {};
}

Status File::Resume() {
  if (Status read = Refresh(); !read) return read;
  if (place_.view() != nullptr) records_ = place_.view()->dataset().rows();
  const Stub& stub = place_.stub();
  for (std::size_t id = 0; id < std::min(stub.kept_variables, fixed_.size()) && !shares_; ++id) {
    if (Status loaded = LoadFixed(id); !loaded) return loaded;
  }
  if (stub.stream.empty()) return {};
  if (Status bound = Bind(); !bound) return bound;
  const Note* const last = outlet_->notes().LastOf(stub.id);
  if (last == nullptr) return {};
  next_ = last->record + 1;
  first_step_ = last->step - last->record;
  if (!IsOneStep()) records_ = next_;
  if (IsOneStep() || outlet_->IsUnderWay()) frozen_ = last->variables;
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
  if (shares_ && tile_.count > 1) {
    return Fail(Code::kInvalidArgument, "several ranks share it, so it cannot also be a tile");
  }
  layout_ = shares_ ? Layout::Of(header_, tile_, shares_->team()) : Layout::Of(header_, tile_);
  definitions_ = DigestOf(Encode(layout_->declaration));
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
    must_reload_ = true;
  }
  header_ = std::move(*header);
  fixed_.resize(header_.variables.size());
  for (Record& record : std::views::values(open_)) record.resize(fixed_.size());
  layout_.reset();
  is_stale_ = is_kept_ = false;
  return {};
}

// ---- Writing and reading

Result<bool> File::Write(std::size_t id, Slab slab, Memory<const std::byte> from) {
  if (!health_) return Fail(health_.error());
  if (shares_) {
    const Slab inner = slab.WithoutFirstAxis();
    bool all_fit = true;
    for (std::size_t i = 0; i < slab.count[0]; ++i) {
      const std::uint64_t index = slab.start[0] + i * slab.Stride(0);
      const std::byte* const data = from.data + i * inner.elements() * SizeOf(from.dtype);
      all_fit &= shares_->Write(index, id, header_.variables[id], inner, {data, from.dtype});
      untold_end_ = std::max(untold_end_, index + 1);
    }
    return all_fit;
  }
  was_written_ = true;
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
    return Fail(
        Refuse({Code::kConflict,
                fmt::format("{} gets other values after a step has carried it. If the program "
                            "writes it late, give the rule complete = next, or close",
                            Quoted(variable.name))}));
  }
  is_kept_ = false;
  fixed_values_.reset();
  return fixed_[id].Write(variable, slab, from);
}

Result<bool> File::WriteRecord(std::uint64_t index, std::size_t id, Slab slab,
                               Memory<const std::byte> from) {
  const Variable& variable = header_.variables[id];
  if (index < next_ && outlet_->IsUnderWay()) {
    std::optional<Values> sent = Remembered(index, id);
    if (sent && sent->Has(variable, slab, from)) return true;
    return Fail(LateWrite(index, id));
  }
  return Begun(index).map(
      [&](Record* record) { return (*record)[id].Write(variable, slab, from); });
}

Error File::LateWrite(std::uint64_t index, std::size_t id) {
  return Refuse({Code::kConflict,
                 fmt::format("{} is written to record {}, counting from 0, which was complete "
                             "and has left. Give the rule complete = next, or close, to keep "
                             "records open for longer",
                             Quoted(header_.variables[id].name), index)});
}

Result<File::Record*> File::Begun(std::uint64_t index) {
  if (const auto found = open_.find(index); found != open_.end()) return &found->second;
  if (first_step_ && !IsOneStep() && records_ == 0) {
    return Fail(Refuse({Code::kConflict, "it has left as one step, so it cannot gain records"}));
  }
  if (index > records_ && outlet_ != nullptr && !has_begun_ && !outlet_->IsUnderWay()) {
    return Fail(Refuse({Code::kConflict,
                        fmt::format("the program goes on at record {}, counting from 0, but Sluice "
                                    "has only {} of them. Restart from an earlier checkpoint",
                                    index, records_)}));
  }
  for (; next_ > index; --next_) {
    const Note* const old = NoteOf(next_ - 1);
    replaced_[next_ - 1] = old != nullptr ? old->written : Digest();
  }
  if (open_.size() >= 2 && (!shares_ || shares_->team().rank() == 0) &&
      !std::exchange(has_warned_, true)) {
    Say(fmt::format("{}: records stay in memory, since {}", Quoted(place_.stub().path),
                    LackOf(next_)));
  }
  records_ = std::max(records_, index + 1);
  Record& record = open_[index] = std::exchange(spare_, {});
  record.resize(fixed_.size());
  return &record;
}

Result<bool> File::Read(std::size_t id, Slab slab, Memory<std::byte> to) {
  if (place_.access() == Place::Access::kRead) return ReadSent(id, slab, to);
  const Variable& variable = header_.variables[id];
  const auto gone = [&] {
    return Fail(Code::kAlreadyFreed, "{} has gone to the stream {}, and must be read from there",
                Quoted(variable.name), Quoted(place_.stub().stream));
  };
  if (shares_ && (Shares::IsSpread(variable) || shares_->HasUntold(id))) {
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
    const bool was_sent = index < next_ || replaced_.contains(index);
    const auto open = open_.find(index);
    std::optional<Values> other = was_sent ? Remembered(index, id) : Values();
    const bool is_here = open != open_.end() && (!was_sent || open->second[id].whole());
    if (!is_here && (!other || (open != open_.end() && open->second[id].touched()))) return gone();
    std::byte* const data = to.data + i * inner.elements() * SizeOf(to.dtype);
    all_fit &= (is_here ? open->second[id] : *other).Read(variable, inner, {data, to.dtype});
  }
  return all_fit;
}

const Note* File::NoteOf(std::uint64_t index) const {
  const Note* const note = first_step_ ? outlet_->notes().Find(*first_step_ + index) : nullptr;
  return note != nullptr && note->file == place_.stub().id ? note : nullptr;
}

std::optional<Values> File::Remembered(std::uint64_t index, std::size_t id) const {
  const Note* const note = NoteOf(index);
  const Variable& variable = header_.variables[id];
  if (note == nullptr) return std::nullopt;
  if (id >= note->variables) return Values();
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

bool File::IsWhole(const Record& record) const {
  for (std::size_t id = record.size(); id-- > 0;) {
    if (header_.variables[id].has_records == (&record != &fixed_) && !record[id].whole())
      return false;
  }
  return true;
}

// Scripts define and write one variable after another, and may leave the coordinates for last.
bool File::MayGrow() const {
  return !has_begun_ &&
         (shares_ || header_.RecordVariables() <= 1 || was_defined_late_ || !IsWhole(fixed_));
}

bool File::IsComplete(const Record* record, Occasion occasion) const {
  Completion rule = place_.rule().completion;
  if (rule == Completion::kWhole && !first_step_ && next_ == 0 && IsOfMitgcm(header_)) {
    rule = Completion::kNextBegins;
  }
  if (occasion == Occasion::kClose) return true;
  if (rule == Completion::kCloseOnly) return false;
  if (rule == Completion::kNextBegins) return occasion == Occasion::kNextBegins;
  if (rule == Completion::kWholeOrSync && occasion == Occasion::kSync) return true;
  return record != nullptr && IsWhole(*record) && (occasion != Occasion::kWrite || !MayGrow());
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
    is_in_doubt |= (may_be_failing_ && !IsWhole(record)) || (may_lack_variables_ && MayGrow());
    if (const Status sent = Agreed(Send(record, is_in_doubt)); !sent) return Break(sent.error());
    spare_ = std::exchange(flying_, std::move(record));
    for (Values& values : spare_) values.Clear();
  }
  return {};
}

// ---- Leaving

Digest File::FixedValues() {
  if (fixed_values_) return *fixed_values_;
  if (IsOneStep()) return {};
  std::vector digests{FixedShapesOf(header_), blocks_};
  for (std::size_t id = 0; id < fixed_.size(); ++id) {
    const Variable& variable = header_.variables[id];
    if (variable.has_records || (shares_ && Shares::IsSpread(variable))) continue;
    digests.push_back(DigestOf(fixed_[id].All(variable)));
  }
  return fixed_values_.emplace(DigestOf(std::as_bytes(std::span(digests))));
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
  std::vector<std::uint64_t> patterns;
  std::vector<Digest> digests;
  const bool may_be_repeated = IsOfMitgcm(header_) && !IsOneStep() && !shares_;
  for (std::size_t id = 0; id < record.size(); ++id) {
    const Variable& variable = header_.variables[id];
    patterns.push_back(record[id].Pattern());
    if (may_be_repeated && variable.has_records) {
      digests.push_back(DigestOf(std::as_bytes(std::span(variable.name))));
      digests.push_back(DigestOf(record[id].All(variable)));
    }
    if (IsSmall(variable)) {
      std::ranges::copy(record[id].All(variable), std::back_inserter(note.small_values));
    }
  }
  if (!IsWhole(record)) note.written = DigestOf(std::as_bytes(std::span(patterns)));
  if (const auto id = TimeVariableOf(header_); id && record[*id].whole()) {
    note.time = TimeOf(header_.variables[*id], record[*id].All(header_.variables[*id]));
    if (may_be_repeated) note.values = DigestOf(std::as_bytes(std::span(digests)));
  }
  return note;
}

Status File::Send(Record& record, bool is_in_doubt) {
  if (Status bound = Agreed(layout_ ? Status() : Bind()); !bound) return bound;
  if (Status loaded = ReloadFixed(); !loaded) return loaded;
  for (std::size_t id = 0; shares_ && id < record.size(); ++id) {
    if (!record[id].whole()) shares_->FillText(next_, id, header_.variables[id]);
  }
  Note note = NoteFor(record);
  const auto old = replaced_.extract(next_);
  if (old && note.written != Digest() && note.written != old.mapped()) {
    return Fail(Code::kConflict,
                "only part of record {}, counting from 0, is written again. A step cannot be "
                "changed, but only replaced as by a restart, which writes all of it",
                next_);
  }
  if (Status kept = Agreed(KeepFixed()); !kept) return kept;
  // A restart begins with its checkpoint's state, which the stream may have already.
  const Result<bool> is_repeat =
      next_ == 0 && !first_step_ ? outlet_->EndsWith(note, place_.stub().archive) : false;
  if (!is_repeat) return Fail(is_repeat.error());
  if (*is_repeat) {
    ++next_;
    return {};
  }
  // A program may close a file as it exits, after the outlet has ended.
  if (!has_begun_ || !outlet_->is_open() || !outlet_->HasFixed(note.fixed_values)) {
    const std::optional<Step> step =
        first_step_ ? std::optional(*first_step_ + next_) : std::nullopt;
    const Result<Step> begun =
        outlet_->Begin({note, step, !has_begun_ && old, place_.ArchiveFor(tile_), team()});
    if (!begun) return Fail(begun.error());
    first_step_ = *begun - next_;
    has_begun_ = true;
    given_ = 0;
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
  ++next_;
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
    const bool needs_fill = array.fixed && tile_.count == 1;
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
    const Result<bool> is_own =
        stretch.shared_as.empty() ? true : outlet_->Takes(stretch.shared_as);
    if (!is_own) return Fail(is_own.error());
    if (*is_own) pieces.push_back(Within(piece, stretch.box));
  }
  return {};
}

// A restart finds them there. A file that is one step would be written out whole.
Status File::KeepFixed() {
  const bool is_one_step = IsOneStep();
  if (std::exchange(is_kept_, true) || place_.access() == Place::Access::kRead) return {};
  const std::size_t unchanged = std::min(frozen_, place_.stub().kept_variables);
  for (std::size_t id = unchanged; id < fixed_.size() && !is_one_step && !shares_; ++id) {
    const Variable& variable = header_.variables[id];
    if (variable.has_records || place_.stub().is_beside_file) continue;
    if (Status stored = skeleton_.Store(id, variable, fixed_[id].All(variable)); !stored)
      return stored;
  }
  return skeleton_.Sync().and_then(
      [&] { return place_.NoteKept(is_one_step ? 0 : fixed_.size()); });
}

Status File::Save(Occasion occasion) {
  if (place_.access() == Place::Access::kRead) return {};
  if (Status sent = Exchange().and_then([&] { return Advance(occasion); }); !sent) return sent;
  Status saved;
  const bool has_values = shares_ ? was_written_ && occasion == Occasion::kClose
                                  : std::ranges::any_of(fixed_, &Values::touched);
  if (IsOneStep() && !first_step_ && has_values && IsComplete(&fixed_, occasion)) {
    saved = Agreed(Send(fixed_, may_lack_variables_ || (may_be_failing_ && !IsWhole(fixed_))));
  }
  saved = saved.and_then([&] { return first_step_ ? ReloadFixed() : Status(); })
              .and_then([&] { return Agreed(KeepFixed()); })
              .and_then([&] { return Agreed(has_begun_ ? outlet_->Flush() : Status()); });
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

Status File::Close(bool thread_may_be_failing) {
  may_be_failing_ = place_.process().MayBeFailing(thread_may_be_failing);
  if (shares_) may_be_failing_ = shares_->team().FirstThat(may_be_failing_).has_value();
  // A handler often ends by `_exit`, after which nothing could deliver a whole record.
  may_lack_variables_ =
      may_be_failing_ && (shares_ || !(place_.was_opened_in_failure() || IsInSignalHandler()));
  return Save(Occasion::kClose).map([&] {
    TellWhatIsUnsent();
    place_.TellOfOpening(Weight::kNone);
  });
}

// The file may yet be opened again, and get a record that carries them.
void File::TellWhatIsUnsent() {
  const Note* const last = outlet_ != nullptr ? outlet_->notes().LastOf(place_.stub().id) : nullptr;
  const std::string skeleton = Quoted(place_.SkeletonPath().native());
  if (last == nullptr && next_ > 0) return place_.Tell(kUnsent, Weight::kNone);  // A repeat.
  if (last == nullptr) {
    const bool expects_none = was_written_ && header_.RecordVariables() == 0;
    return place_.Tell(kUnsent, expects_none ? Weight::kFailure : Weight::kWarning,
                       "had no record, so no step was put. The rest of it is in " + skeleton);
  }
  if ((layout_ || Bind()) && last->definitions == definitions_ &&
      last->fixed_values == FixedValues()) {
    return place_.Tell(kUnsent, Weight::kNone);
  }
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
