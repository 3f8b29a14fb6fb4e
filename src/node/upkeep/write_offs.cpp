#include "node/upkeep/write_offs.h"

#include <spdlog/spdlog.h>

#include "core/steps/losses.h"

namespace sluice::node {

// A fragment may turn up when one moves, or when a node returns with what it lacked.
LogIndex WriteOffs::ProofsFrom(const core::StagedStep& staged) const {
  return std::max(staged.storage.moved_at, doubted_at_);
}

bool WriteOffs::MayRegain(const core::StagedStep& staged) const {
  if (!staged.storage.lost) return false;
  const auto loss = losses_.find(staged.generation);
  return loss == losses_.end() || loss->second.all_proven_from != ProofsFrom(staged);
}

bool WriteOffs::IsLost(const core::StagedStep& staged, const FragmentId& id) const {
  const auto loss = losses_.find(staged.generation);
  return loss != losses_.end() && loss->second.lost_from == ProofsFrom(staged) &&
         loss->second.lost.contains(id);
}

void WriteOffs::NoteLost(const core::StagedStep& staged, const FragmentId& id, LogIndex as_of,
                         std::string why) {
  const LogIndex from = ProofsFrom(staged);
  const std::uint64_t share_bytes = staged.ShareOf(self_.id()).bytes;
  if (as_of < from) return;
  if (!core::CheckNoCopiesLeft(state_, staged)) {
    if (!staged.flash.needs_left_copies()) Propose(staged, share_bytes);
    return;
  }
  Loss& loss = losses_[staged.generation];
  if (std::exchange(loss.lost_from, from) != from) loss.lost.clear();
  loss.lost.insert(id);
  loss.why = std::move(why);
  if (!staged.storage.lost) Propose(staged, share_bytes);
}

void WriteOffs::NoteRestIsLost(const core::StagedStep& staged, std::uint64_t held_bytes) {
  Loss& loss = losses_[staged.generation];
  if (staged.storage.lost) loss.all_proven_from = ProofsFrom(staged);
  const bool any_proof = !loss.lost.empty() && loss.lost_from == ProofsFrom(staged);
  if (any_proof && held_bytes < staged.ShareOf(self_.id()).bytes) Propose(staged, held_bytes);
}

void WriteOffs::NoteHeld(const core::StagedStep& staged, std::uint64_t held_bytes) {
  if (staged.storage.lost && held_bytes > staged.ShareOf(self_.id()).bytes)
    Propose(staged, held_bytes);
}

void WriteOffs::Propose(const core::StagedStep& staged, std::uint64_t left_bytes) {
  if (std::exchange(losses_[staged.generation].proposing, true)) return;
  const core::WriteOff loss{self_.receipt(), staged.storage.moved_at,
                            staged.ShareOf(self_.id()).bytes, left_bytes};
  proposer_.Propose(core::StepCommand{staged.generation, loss},
                    [this, generation = staged.generation](const auto&) { OnApplied(generation); });
}

// A step that others have freed looks lost too, so only the ledger can say.
void WriteOffs::OnApplied(Generation generation) {
  on_settled_(generation);
  const auto loss = losses_.find(generation);
  if (loss == losses_.end()) return;
  loss->second.proposing = false;
  const core::StagedStep* staged = steps_.Find(generation);
  if (staged == nullptr || !staged->storage.lost || loss->second.why.empty()) return;
  if (warnings_.Due(self_.loop.Now(), kWarningPeriod)) {
    spdlog::warn("cannot rebuild part of {}: {}", staged->Name(), loss->second.why);
  }
}

}  // namespace sluice::node
