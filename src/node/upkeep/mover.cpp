#include "node/upkeep/mover.h"

#include <algorithm>

#include "core/membership/membership.h"
#include "core/steps/moves.h"
#include "node/memory_shares.h"

namespace sluice::node {
namespace {

// Fragments that wait for flash may take one part in so many of the arena.
constexpr std::uint64_t kAwaitingShare = 16;
constexpr std::size_t kMostAwaiting = 16384;  // Each audit walks them.

template <class Value>
auto EntriesOf(std::map<FragmentId, Value>& map, Generation generation) {
  const Generation next{static_cast<std::uint64_t>(generation) + 1};
  return std::ranges::subrange(map.lower_bound({generation}), map.lower_bound({next}));
}

}  // namespace

bool Mover::MayBringToFlash(std::uint64_t bytes) const {
  const std::uint64_t arena_bytes = self_.info.memory_bytes;
  const NodeUsage usage = store_.Usage();
  return awaiting_flash_.size() < kMostAwaiting &&
         awaiting_bytes_ <
             std::max(arena_bytes / kAwaitingShare, RebuildingBytesFor(arena_bytes)) &&
         usage.flash_used + awaiting_bytes_ + bytes <= usage.flash_capacity;
}

void Mover::TakeOver(const core::StagedStep& staged, const FragmentId& id) {
  const core::PlacementView placement = staged.contents.placements.Find(id.put).value();
  if (core::MovesOnFlash(state_, staged, placement.nodes[id.index])) {
    AwaitFlash(id, StoredBytes(placement.Length(id.index)));
  } else {
    Propose(staged, id, false);
  }
}

void Mover::BeginSettling(Generation generation) {
  for (auto& [id, awaited] : EntriesOf(awaiting_flash_, generation)) awaited.seen = false;
}

bool Mover::Settle(const core::StagedStep& staged, const store::HeldFragment& fragment,
                   Pending& pending) {
  const FragmentId& id = fragment.id;
  const auto awaited = awaiting_flash_.extract(id);
  if (awaited) awaiting_bytes_ -= awaited.mapped().bytes;
  if (!proposed_.contains(id) && !(awaited && GoOnTakingOver(staged, fragment))) {
    return SettleOldCopy(staged, fragment, pending);
  }
  pending.any = true;
  pending.taking_back |= taken_back_.contains(id);
  return true;
}

std::uint64_t Mover::EndSettling(Generation generation) {
  std::uint64_t bytes = 0;
  const auto entries = EntriesOf(awaiting_flash_, generation);
  for (auto entry = entries.begin(); entry != entries.end();) {
    if (entry->second.seen) {
      bytes += (entry++)->second.bytes;
    } else {
      awaiting_bytes_ -= entry->second.bytes;
      entry = awaiting_flash_.erase(entry);
    }
  }
  return bytes;
}

bool Mover::GoOnTakingOver(const core::StagedStep& staged, const store::HeldFragment& fragment) {
  const FragmentId& id = fragment.id;
  const core::PlacementView placement = staged.contents.placements.Find(id.put).value();
  if (fragment.unreadable || !core::MustMove(state_, staged, placement, id.index) ||
      !core::CanTake(state_, staged, placement, id.index, self_.id())) {
    return false;
  }
  fragment.on_flash ? Propose(staged, id, true) : TakeOver(staged, id);
  return true;
}

bool Mover::SettleOldCopy(const core::StagedStep& staged, const store::HeldFragment& copy,
                          Pending& pending) {
  const FragmentId& id = copy.id;
  const core::PlacementView placement = staged.contents.placements.Find(id.put).value();
  const bool unreadable = copy.unreadable || copy.shadowed;
  if (!(copy.on_flash || copy.shadowed) ||
      !core::NeedsOldCopies(state_, staged, placement.nodes[id.index])) {
    store_.Drop(id);
    return false;
  }
  pending.any = true;
  pending.in_reserve |=
      unreadable || core::IsCrowdedOut(state_, staged, placement, id.index, self_.id());
  const std::tuple occasion(state_.map_version, staged.catalog.returned_at,
                            staged.flash.needs_left_copies());
  if (!unreadable && core::MayTakeBack(state_, staged, placement, id.index, self_.id()) &&
      std::exchange(taken_back_[id], occasion) != occasion) {
    pending.taking_back = true;
    Propose(staged, id, true);
  } else if (copy.in_memory) {
    store_.Trim(id);  // The ledger counts this room as free.
  }
  return true;
}

void Mover::ReportSearched(const core::StagedStep& staged) {
  const Generation generation = staged.generation;
  if (!staged.flash.copies_left_on.contains(self_.id()) || state_.nodes[self_.id()].dead ||
      core::Sheds(staged, self_.id()) || !reporting_.insert(generation).second) {
    return;
  }
  proposer_.Propose(core::StepCommand{generation, core::Searched{self_.receipt(), state_.index}},
                    [this, generation](const core::Outcome&) { reporting_.erase(generation); });
}

void Mover::Forget(Generation generation) {
  BeginSettling(generation);
  EndSettling(generation);
  const auto taken = EntriesOf(taken_back_, generation);
  taken_back_.erase(taken.begin(), taken.end());
}

void Mover::AwaitFlash(const FragmentId& id, std::uint64_t bytes) {
  if (awaiting_flash_.emplace(id, Awaited{bytes}).second) awaiting_bytes_ += bytes;
}

void Mover::Propose(const core::StagedStep& staged, const FragmentId& id, bool on_flash) {
  proposed_.insert(id);
  const core::Adopt adopt{self_.receipt(),    id.put,   id.index,
                          state_.map_version, on_flash, staged.catalog.returned_at};
  proposer_.Propose(core::StepCommand{id.generation, adopt}, [this, id](const core::Outcome&) {
    proposed_.erase(id);
    on_settled_(id.generation);
  });
}

}  // namespace sluice::node
