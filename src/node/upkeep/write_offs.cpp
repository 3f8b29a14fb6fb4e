#include "node/upkeep/write_offs.h"

#include <spdlog/spdlog.h>

#include "core/steps/losses.h"

namespace sluice::node {

// A fragment may turn up when one moves, or when a node returns with what it lacked.
LogIndex WriteOffs::ProofsFrom(const core::Buffer& buffer) const {
  return std::max(buffer.moved_at, doubted_at_);
}

bool WriteOffs::MayRegain(const core::Buffer& buffer) const {
  if (!buffer.lost) return false;
  const auto loss = losses_.find(buffer.generation);
  return loss == losses_.end() || loss->second.all_proven_from != ProofsFrom(buffer);
}

bool WriteOffs::IsLost(const core::Buffer& buffer, const FragmentId& id) const {
  const auto loss = losses_.find(buffer.generation);
  return loss != losses_.end() && loss->second.lost_from == ProofsFrom(buffer) &&
         loss->second.lost.contains(id);
}

void WriteOffs::NoteLost(const core::Buffer& buffer, const FragmentId& id, LogIndex as_of,
                         std::string why) {
  const LogIndex from = ProofsFrom(buffer);
  const std::uint64_t share_bytes = buffer.ShareOf(self_.id()).bytes;
  if (as_of < from) return;
  if (!core::CheckNoCopiesLeft(state_, buffer)) {
    if (!buffer.flash.needs_left_copies()) Propose(buffer, share_bytes);
    return;
  }
  Loss& loss = losses_[buffer.generation];
  if (std::exchange(loss.lost_from, from) != from) loss.lost.clear();
  loss.lost.insert(id);
  loss.why = std::move(why);
  if (!buffer.lost) Propose(buffer, share_bytes);
}

void WriteOffs::NoteRestIsLost(const core::Buffer& buffer, std::uint64_t held_bytes) {
  Loss& loss = losses_[buffer.generation];
  if (buffer.lost) loss.all_proven_from = ProofsFrom(buffer);
  const bool any_proof = !loss.lost.empty() && loss.lost_from == ProofsFrom(buffer);
  if (any_proof && held_bytes < buffer.ShareOf(self_.id()).bytes) Propose(buffer, held_bytes);
}

void WriteOffs::NoteHeld(const core::Buffer& buffer, std::uint64_t held_bytes) {
  if (buffer.lost && held_bytes > buffer.ShareOf(self_.id()).bytes) Propose(buffer, held_bytes);
}

void WriteOffs::Propose(const core::Buffer& buffer, std::uint64_t left_bytes) {
  if (std::exchange(losses_[buffer.generation].proposing, true)) return;
  const core::WriteOff loss{self_.receipt(), buffer.moved_at, buffer.ShareOf(self_.id()).bytes,
                            left_bytes};
  proposer_.Propose(core::BufferCommand{buffer.generation, loss},
                    [this, generation = buffer.generation](const auto&) { OnApplied(generation); });
}

// A step that others have freed looks lost too, so only the ledger can say.
void WriteOffs::OnApplied(Generation generation) {
  on_settled_(generation);
  const auto loss = losses_.find(generation);
  if (loss == losses_.end()) return;
  loss->second.proposing = false;
  const core::Buffer* buffer = steps_.Find(generation);
  if (buffer == nullptr || !buffer->lost || loss->second.why.empty()) return;
  if (warnings_.Due(self_.loop.Now(), kWarningPeriod)) {
    spdlog::warn("cannot rebuild part of {}: {}", buffer->Name(), loss->second.why);
  }
}

}  // namespace sluice::node
