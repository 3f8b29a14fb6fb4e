// What a File does with the first record of MITgcm, which looks whole after each of its variables.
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

Status File::TakeHeldRecord(bool creates) {
  return HeldRecord::Take(HeldFolder(place_.process().settings()) / place_.stub().id, creates)
      .map([&](std::optional<HeldRecord> taken) { held_ = std::move(taken); });
}

Status File::ResumeHeldRecord() {
  if (shares_ || place_.access() != Place::Access::kChange || !IsOfMitgcm(header_)) return {};
  if (Status taken = TakeHeldRecord(false); !taken || !held_ || next_ > 0) return taken;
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
  if (shares_ || !HoldsFirstRecord() || first == open_.end()) return {};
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
  return held_->Save(
      {place_.stub().path, place_.process().settings().launch, header_, IsWhole(first->second)});
}

}  // namespace sluice::netcdf
