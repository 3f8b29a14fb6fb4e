// What a File does with values that must be safe before it can tell whether they are a whole step.
// The first record of MITgcm looks whole after each of its variables. And a closed file with an
// unlimited dimension that no variable has is one step, unless its launch adds such variables.
#include "layer/file.h"

namespace sluice::netcdf {

bool File::HoldsFirstRecord() const {
  return place_.rule().completion == Completion::kWhole && !first_step_ && next_ == 0 &&
         IsOfMitgcm(header_);
}

bool File::IsHeldOnDisk() const {
  return held_ && next_ == 0 && open_.size() == 1 && unheld_.empty() && !is_stale_ && is_kept_ &&
         IsWhole(open_.begin()->second);
}

bool File::IsGridAlone() const {
  return !shares_ && !IsOneStep() && header_.RecordVariables() == 0 && !first_step_ &&
         std::ranges::any_of(fixed_, &Values::touched);
}

Status File::TakeHeldRecord(bool creates) {
  return HeldRecord::Take(HeldFolder(place_.process().settings()) / place_.stub().id, creates)
      .map([&](std::optional<HeldRecord> taken) { held_ = std::move(taken); });
}

Status File::ResumeHeldRecord() {
  const bool may_be_grid = !IsOneStep() && header_.RecordVariables() == 0;
  if (place_.access() != Place::Access::kChange || (shares_ && shares_->team().rank() > 0))
    return {};
  if (!may_be_grid && !IsOneStep() && !IsOfMitgcm(header_)) return {};
  if (Status taken = TakeHeldRecord(false); !taken || !held_ || next_ > 0 || IsOneStep())
    return taken;
  if (may_be_grid || shares_) {
    std::exchange(held_, std::nullopt)->Remove();  // The close writes it anew, if need be.
    return {};
  }
  return held_->Read().and_then([&](const HeldRecord::Contents& contents) -> Status {
    for (const auto& [id, values] : contents.values) {
      if (id >= fixed_.size()) continue;
      const Variable& variable = header_.variables[id];
      if (!variable.has_records || values.size() != variable.bytes()) continue;
      const Dims origin(variable.shape.size());
      const Result<bool> written = WriteRecord(
          0, id, {{origin.data(), origin.size()}, variable.shape}, {values.data(), variable.dtype});
      if (!written) return Fail(written.error());
    }
    unheld_.clear();
    return {};
  });
}

// Other tiles may not have sent theirs before this one's second has left.
Status File::SaveHeldRecord(Occasion occasion) {
  if (held_ && (next_ > 1 || (occasion == Occasion::kClose && doubts_.debts.empty())))
    std::exchange(held_, std::nullopt)->Remove();
  const auto first = open_.find(0);
  const bool is_grid = occasion == Occasion::kClose && IsGridAlone();
  if (!is_grid && (shares_ || !HoldsFirstRecord() || first == open_.end())) return {};
  for (std::size_t id = 0; !held_ && id < fixed_.size(); ++id) {
    if (fixed_[id].touched()) unheld_.insert(id);  // An earlier opening may have written it.
  }
  if (Status taken = held_ ? Status() : TakeHeldRecord(true); !taken) return taken;
  if (!held_) return Fail(Code::kConflict, "another process has it open");
  for (const std::size_t id : std::exchange(unheld_, {})) {
    const Variable& variable = header_.variables[id];
    Values& values = variable.has_records ? first->second[id] : fixed_[id];
    if (variable.has_records && !values.whole()) continue;
    if (Status added = held_->Add(id, values.All(variable)); !added) return added;
  }
  HeldRecord::State state{place_.stub().path, place_.process().settings().launch, header_,
                          is_grid || IsWhole(first->second),
                          std::chrono::system_clock::now().time_since_epoch().count()};
  if (is_grid) state.header.record_dimension.reset();
  return held_->Save(std::move(state));
}

}  // namespace sluice::netcdf
