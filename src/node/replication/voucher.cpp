#include "node/replication/voucher.h"

#include <ranges>

#include "core/membership/withheld.h"

namespace sluice::node {

Voucher::Voucher(const Self& self, const core::State& state, const store::Store& store,
                 const Feed& feed, Proposer& proposer)
    : self_(self),
      state_(state),
      store_(store),
      feed_(feed),
      proposer_(proposer),
      copied_through_(state.index) {
  for (const auto& [generation, buffer] : state.buffers) {
    if (buffer.lasting()) lasting_.emplace(generation, buffer.groups);
  }
}

bool Voucher::Tick() {
  if (!feed_.Current()) return false;
  std::vector<core::Vouch> vouches;
  for (const auto& [salvage, disks] : state_.missing_disks) {
    const auto missed = disks.find(self_.id());
    if (missed == disks.end()) continue;
    core::Vouch vouch{salvage, self_.id()};
    if (missed->second == self_.info.disk) {
      TellFromCopy(vouch);
    } else if (missed->second != core::kNoDiskYet) {
      continue;
    } else if (!TellFromFlash(vouch)) {
      return false;
    }
    vouches.push_back(std::move(vouch));
  }
  for (core::Vouch& vouch : vouches) proposer_.Propose(std::move(vouch));
  return true;
}

std::vector<const core::Buffer*> Voucher::WithheldAt(LogIndex salvage) const {
  std::vector<const core::Buffer*> withheld;
  for (const core::Buffer& buffer : std::views::values(state_.buffers)) {
    if (state_.FindStream(buffer.stream)->withheld_at == salvage) withheld.push_back(&buffer);
  }
  return withheld;
}

void Voucher::TellFromCopy(core::Vouch& vouch) const {
  for (const core::Buffer* buffer : WithheldAt(vouch.salvage)) {
    const auto known = lasting_.find(buffer->generation);
    if (known == lasting_.end()) {
      if (buffer->lasting_from <= copied_through_) vouch.ended.push_back(buffer->generation);
      continue;
    }
    for (std::uint32_t group = 0; group < std::min(known->second.size(), buffer->groups.size());
         ++group) {
      for (const Rank rank : known->second[group].released.Members()) {
        if (!buffer->groups[group].released.Lacks(rank)) continue;
        vouch.releases.push_back({buffer->generation, group, rank});
      }
    }
  }
}

bool Voucher::TellFromFlash(core::Vouch& vouch) const {
  for (const core::Buffer* buffer : WithheldAt(vouch.salvage)) {
    if (buffer->ShareOf(self_.id()).evicted == 0) continue;
    if (store_.Scanning(buffer->generation)) return false;
    if (store_.Count(buffer->generation) == 0) vouch.ended.push_back(buffer->generation);
  }
  // Empty flash may be lost, or unmounted.
  vouch.intact = vouch.ended.empty() || store_.Usage().flash_used > 0;
  if (!vouch.intact) vouch.ended.clear();
  return true;
}

}  // namespace sluice::node
