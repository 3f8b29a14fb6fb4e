// How a File's records leave as steps, and what a sync, a close and a failure leave behind.
#include <ranges>

#include "layer/file.h"

namespace sluice::netcdf {
namespace {

using Weight = Remark::Weight;

constexpr std::string_view kUnsent = "unsent";

}  // namespace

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
    const Result<Step> begun =
        outlet_->Begin({note, *layout_, std::bind_front(&File::FixedPiece, this), step, overwrites,
                        shares_ && shares_->keeps_all() ? nullptr : team()});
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

std::optional<Source> File::FixedPiece(std::size_t id) {
  const std::optional<Layout::Part>& part = layout_->parts[id];
  if (!part || !fixed_[id].whole()) return std::nullopt;
  Source piece = part->piece;
  piece.data = fixed_[id].All(header_.variables[id]).data() + part->offset_bytes;
  return piece;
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
  const auto withhold = [&] {
    if (doubts_.debts.empty() || may_be_failing_) return Status();
    const Status left = Agreed(outlet_->Withhold());
    return left ? left : Break(left.error());
  };
  return Save(Occasion::kClose).and_then(compare).and_then(withhold).map([&] {
    TellWhatIsUnsent();
    TellOfGapInArchive();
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

// A leg with no record ends its stream too, and its success would say that the archive has all.
void File::TellOfGapInArchive() {
  if (outlet_ == nullptr || has_begun_ || place_.access() != Place::Access::kChange) return;
  outlet_->channel().TellOfGap(place_.stub().path, place_.rule().pattern);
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
  TellOfGapInArchive();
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
