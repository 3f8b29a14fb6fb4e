// How a File sees to it that values which were written never come back as fill.
#include <sys/utsname.h>
#include <unistd.h>

#include <csignal>

#include "layer/file.h"

namespace sluice::netcdf {
namespace {

std::string NameOfThisHost() {
  utsname host{};
  ::uname(&host);
  return host.nodename;
}

}  // namespace

// A note of 0.6.0 tells only whether its record was whole.
NotedCoverage File::CoverageIn(const Note& note) {
  const Coverage old{.variables = note.variables, .pattern = note.written};
  return Decode<NotedCoverage>(note.coverage)
      .value_or(NotedCoverage{old, note.written == Digest() ? old : Coverage()});
}

Coverage File::CoverageOf(std::uint64_t index, Record& record) {
  const bool is_fixed = &record == &fixed_;
  if (is_fixed && shares_) return shares_->MeasureFixed(header_);
  Coverage coverage{record.size()};
  std::vector<std::size_t> spread;
  for (std::size_t id = 0; id < record.size(); ++id) {
    const Variable& variable = header_.variables[id];
    if (variable.has_records == is_fixed || record[id].whole()) continue;
    if (IsSpread(variable) && record[id].touched()) {
      spread.push_back(id);
    } else {
      coverage.parts[id] = record[id].Written();
    }
  }
  if (spread.empty()) return coverage;
  std::vector<Portion> portions = shares_->Measure(header_, index, spread);
  for (std::size_t i = 0; i < spread.size(); ++i)
    coverage.parts[spread[i]] = std::move(portions[i]);
  return coverage;
}

// The opening has delivered such a record, unless the file system cannot show that its closer
// lives.
Status File::CheckNothingIsWithheld() const {
  if (arrears_.closed_by == 0 || (shares_ && shares_->team().rank() > 0)) return {};
  // A script may start its model again, once that has died.
  if (arrears_.closed_on == NameOfThisHost() &&
      ::kill(static_cast<pid_t>(arrears_.closed_by), 0) != 0)
    return {};
  const Channel& channel = outlet_->channel();
  const std::optional<Stamp>& stamp = place_.stub().stamp;
  const Note* const last = stamp ? channel.notes().Find(stamp->step) : nullptr;
  if (last == nullptr || !last->is_in_doubt || channel.has_doubts() || outlet_->was_rewound() ||
      last->launch != place_.process().settings().launch) {
    return {};
  }
  return Fail(Code::kIncomplete,
              "its last record is unfinished, and waits for the process that closed it to end with "
              "0. To deliver such a record at the close, give the rule complete = close");
}

// What the program may have written there is not known, unless this launch has seen to the file.
Status File::CheckNoGap(std::uint64_t index) {
  if (arrears_.outdated && *arrears_.outdated < std::min(index, next_)) {
    return Fail(
        Refuse({Code::kConflict,
                fmt::format("the program goes on at record {}, counting from 0, but a crash "
                            "has dropped the new values of record {}. Restart from an "
                            "earlier checkpoint",
                            index, *arrears_.outdated)}));
  }
  if (index <= records_ || has_begun_ || place_.access() == Place::Access::kCreate) return {};
  const bool is_known = arrears_.is_blank || (outlet_ != nullptr && outlet_->IsUnderWay());
  if (is_known && !arrears_.HasAny(records_, index)) return {};
  return Fail(Refuse(
      {Code::kConflict, fmt::format("the program goes on at record {}, counting from 0, but Sluice "
                                    "has only {} of them. Restart from an earlier checkpoint",
                                    index, records_)}));
}

std::uint64_t File::RewindsByHand() const {
  return !has_begun_ && outlet_->was_rewound() ? outlet_->channel().standing().rewinds : 0;
}

// If the file had no stream, a rewind may be older than its debts, and counts only after a refusal.
// But one tile's refusal stops the others, so they take any.
Status File::HeedRewinds() {
  if (outlet_ == nullptr || place_.access() != Place::Access::kChange ||
      (arrears_.debts.empty() && !arrears_.outdated) || std::exchange(has_heeded_rewinds_, true)) {
    return {};
  }
  std::uint64_t rewinds = RewindsByHand();
  if (shares_) shares_->team().Max({&rewinds, 1});
  if (rewinds > 0 && (arrears_.rewinds ? *arrears_.rewinds != rewinds : tile_.count > 1)) {
    arrears_.debts.clear();
    arrears_.outdated.reset();
    return {};
  }
  Arrears stored = Decode<Arrears>(place_.unsent()).value_or(Arrears());
  stored.rewinds = arrears_.rewinds = rewinds;
  return Agreed(NoteUnsent(stored));
}

std::string File::AdviceToGiveUp() const {
  const Step step = first_step_ ? *first_step_ + next_ : outlet_->EndOfStream();
  return fmt::format("To give up the old values, and any steps from {} on: sluice rewind {} {}",
                     step, ShellWord(outlet_->stream()), step);
}

// A crash may drop half a record, but not one that was synced with all that the others have.
std::optional<std::uint64_t> File::FirstLostRecord() const {
  if (arrears_.outdated) return arrears_.outdated;
  for (const Arrears::Debt& debt : arrears_.debts) {
    if (debt.was_discarded) continue;
    if (!first_step_) return 0;
    if (!debt.coverage.LackOf(UsualCoverage(debt.coverage))) return debt.first;
  }
  return std::nullopt;
}

Status File::CheckNothingIsBlanked(Record& record, Coverage coverage) {
  if (Status heeded = HeedRewinds(); !heeded) return heeded;
  const auto refuse = [&](const std::string& what, std::size_t id) {
    return Fail(Code::kConflict,
                "only part of {} is written again, so values of {} would become fill values. A "
                "step cannot be changed, but only replaced as by a restart, which writes all of "
                "it. Nothing was discarded. {}",
                what, Quoted(header_.variables[id].name), AdviceToGiveUp());
  };
  for (const Coverage* const old : arrears_.Of(Arrears::kFixed)) {
    if (const auto id = CoverageOf(0, fixed_).LackOf(*old)) return refuse("the file", *id);
  }

  std::vector<const Coverage*> olds = arrears_.Of(next_);
  Coverage noted;
  if (const Note* const note = NoteOf(next_)) olds.push_back(&(noted = CoverageIn(*note).own));
  for (const Coverage* const old : olds) {
    if (old->pattern != Digest()) {
      std::vector<std::uint64_t> patterns;
      for (const Values& values : record) patterns.push_back(values.Pattern());
      coverage.pattern = DigestOf(std::as_bytes(std::span(patterns)));
    }
    std::erase_if(coverage.parts, [&](const auto& part) { return record[part.first].prefilled(); });
    if (const auto id = coverage.LackOf(*old))
      return refuse(fmt::format("record {}, counting from 0,", next_), *id);
  }
  return {};
}

Arrears File::ArrearsAfterRewind() const {
  Arrears arrears = arrears_;
  for (std::uint64_t index = next_; index < sent_end_; ++index) {
    if (const Note* const note = NoteOf(index)) arrears.Add(index, CoverageIn(*note).own);
  }
  for (Arrears::Debt& debt : arrears.debts) debt.was_discarded = true;
  return arrears;
}

Status File::NoteArrears(Occasion occasion) {
  for (auto& [index, record] : open_) {
    if (measured_.contains(index)) continue;
    arrears_.Pay(index, measured_[index] = CoverageOf(index, record));
  }
  const bool is_in_memory = IsOneStep() && !first_step_ && !KeepsFixed();
  Arrears now = arrears_;
  now.is_blank = occasion == Occasion::kClose && records_ == 0 &&
                 (arrears_.is_blank || place_.access() == Place::Access::kCreate);
  now.is_hollow = is_in_memory && !place_.stub().is_beside_file;
  if (const Note* const old = has_begun_ || !measured_.contains(next_) ? nullptr : NoteOf(next_);
      old != nullptr && !measured_[next_].LackOf(CoverageIn(*old).own)) {
    now.outdated = next_;
  }
  std::ranges::copy(doubts_.debts, std::back_inserter(now.debts));
  for (const auto& [index, coverage] : measured_) now.Add(index, coverage);
  if (is_in_memory && std::ranges::any_of(fixed_, &Values::touched)) {
    Coverage coverage = CoverageOf(0, fixed_);
    arrears_.Pay(Arrears::kFixed, coverage);
    now.Pay(Arrears::kFixed, coverage);
    now.Add(Arrears::kFixed, std::move(coverage));
  }
  const bool waits = !doubts_.debts.empty() && !may_be_failing_;
  now.closed_on = waits ? NameOfThisHost() : "";
  now.closed_by = waits ? ::getpid() : 0;
  now.rewinds.reset();
  if (outlet_ != nullptr && (!now.debts.empty() || now.outdated)) now.rewinds = RewindsByHand();
  return Agreed(NoteUnsent(now));
}

Status File::NoteUnsent(const Arrears& arrears) {
  Bytes bytes = arrears == Arrears() ? Bytes() : Encode(arrears);
  return bytes == place_.unsent() ? Status() : place_.NoteUnsent(std::move(bytes));
}

// The files of a stream may each have one record, so the last one's count too.
Coverage File::UsualCoverage(const Coverage& own) const {
  if (usual_) return *usual_;
  if (const Note* const before = next_ > 0 ? NoteOf(next_ - 1) : nullptr)
    return CoverageIn(*before).usual;
  const Note* const last = outlet_->LastNoteOfStream();
  const bool is_alike = next_ == 0 && !first_step_ && !IsOneStep() && last != nullptr &&
                        last->variables == own.variables;
  return is_alike ? CoverageIn(*last).usual : own;
}

}  // namespace sluice::netcdf
