#include "node/upkeep/shedder.h"

#include "core/steps/moves.h"

namespace sluice::node {
namespace {

// Outlasts a write that fails once, and the rewriting of a file to make room.
constexpr Duration kBlockedPatience = 2s;
// Outlasts the evictions and fences that make room.
constexpr Duration kStarvedPatience = 8s;

}  // namespace

void Shedder::Note(bool flash_blocked, bool starved) {
  const Instant now = self_.loop.Now();
  blocked_since_ = flash_blocked ? std::optional(blocked_since_.value_or(now)) : std::nullopt;
  starved_since_ = starved ? std::optional(starved_since_.value_or(now)) : std::nullopt;
}

bool Shedder::Blocked() const {
  return blocked_since_ && self_.loop.Now() - *blocked_since_ >= kBlockedPatience;
}

void Shedder::Review(const core::StagedStep& staged, const Findings& findings) {
  if (proposed_.contains(staged.generation)) return;
  const core::Shedding wanted = Wanted(staged, findings);
  if (findings.exact && Blocked() && findings.on_flash_bytes < core::OnFlash(staged, self_.id())) {
    Propose({staged.generation, core::Unspilled{self_.receipt(), findings.on_flash_bytes}});
  } else if (findings.exact && findings.misrecorded) {
    Propose({staged.generation, core::CopyGone{self_.receipt()}});
  } else if (wanted != core::SheddingOf(staged, self_.id())) {
    Propose({staged.generation, core::Shed{self_.receipt(), wanted}});
  }
}

// The node goes on rebuilding what fits, as there may be no other that can take it. A lost step is
// left alone, since each move would put off its write-off.
core::Shedding Shedder::Wanted(const core::StagedStep& staged, const Findings& findings) const {
  const bool none_on_flash = findings.on_flash_bytes == 0;
  const bool failed = Blocked() && none_on_flash && staged.ShareOf(self_.id()).evicted > 0;
  const bool starved = starved_since_ && self_.loop.Now() - *starved_since_ >= kStarvedPatience;
  if (staged.storage.lost) return core::Shedding::kNo;
  // Its old copies are the step's last hope, and it can neither offer nor deny them while it sheds.
  if (staged.flash.needs_left_copies() && staged.flash.copies_left_on.contains(self_.id()) &&
      !Blocked())
    return core::Shedding::kNo;
  if (!findings.lacking) {
    return way_maker_.GivesUp(staged.generation) ? core::Shedding::kOnFlash : core::Shedding::kNo;
  }
  const core::Shedding now = core::SheddingOf(staged, self_.id());
  if (!failed && !starved && (now == core::Shedding::kNo || now == core::Shedding::kForSpeed)) {
    return findings.wants_adopters ? core::Shedding::kForSpeed : core::Shedding::kNo;
  }
  return none_on_flash ? core::Shedding::kInMemory : core::Shedding::kOnFlash;
}

void Shedder::Propose(const core::StepCommand& command) {
  proposed_.insert(command.generation);
  proposer_.Propose(command, [this, generation = command.generation](const core::Outcome&) {
    proposed_.erase(generation);
    on_settled_(generation);
  });
}

}  // namespace sluice::node
