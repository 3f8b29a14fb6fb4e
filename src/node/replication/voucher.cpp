#include "node/replication/voucher.h"

#include <ranges>

namespace sluice::node {

Voucher::Voucher(const Self& self, const core::State& state, const Feed& feed, Proposer& proposer)
    : self_(self), state_(state), feed_(feed), proposer_(proposer), copied_through_(state.index) {
  for (const auto& [generation, buffer] : state.buffers) {
    if (buffer.lasting()) lasting_.emplace(generation, buffer.groups);
  }
}

bool Voucher::Tick() {
  if (!feed_.Current()) return false;
  for (const auto& [salvage, disks] : state_.missing_disks) {
    const auto missed = disks.find(self_.id());
    if (missed == disks.end() || missed->second != self_.info.disk) continue;
    core::Vouch vouch{salvage, self_.id()};
    TellFromCopy(vouch);
    proposer_.Propose(std::move(vouch));
  }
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

}  // namespace sluice::node
