#include "core/records/staged_step.h"

#include <algorithm>

#include "protocol/declaration.h"

namespace sluice::core {

bool StagedStep::evicted() const {
  return std::ranges::any_of(storage.shares,
                             [](const auto& share) { return share.second.evicted > 0; });
}

BufferState StagedStep::state() const {
  if (complete()) return opens.pins.empty() ? BufferState::kReady : BufferState::kReading;
  if (fill.expired) return BufferState::kIncomplete;
  return room.reservation ? BufferState::kFilling : BufferState::kWaiting;
}

bool StagedStep::MayLeaveMemory() const { return state() == BufferState::kReady; }

std::optional<std::uint32_t> StagedStep::PutAt(Tiling::Slot slot) const {
  return lookups->by_slot.Find(slot,
                               [&](std::uint32_t put) { return contents.puts[put].slot == slot; });
}

void StagedStep::IndexNextPut() {
  lookups->by_slot.Add([this](std::uint32_t put) { return contents.puts[put].slot; });
}

Share StagedStep::ShareOf(NodeId node) const {
  const auto share = storage.shares.find(node);
  return share != storage.shares.end() ? share->second : Share{};
}

std::string StagedStep::Name() const { return NameOf(stream, step); }

const std::string& StagedStep::GroupName(std::size_t group) const {
  const std::vector<ConsumerGroup>& declared = declaration().consumers;
  return group < declared.size() ? declared[group].name : holders.groups[group].subscriber;
}

std::optional<std::size_t> FindGroup(const StagedStep& staged, std::string_view name) {
  for (std::size_t group = 0; group < staged.holders.groups.size(); ++group) {
    if (staged.GroupName(group) == name) return group;
  }
  return std::nullopt;
}

bool AllReleased(const StagedStep& staged) {
  const auto released = [](const GroupProgress& group) { return group.released.full(); };
  return !staged.holders.awaits_subscriber && std::ranges::all_of(staged.holders.groups, released);
}

Shedding SheddingOf(const StagedStep& staged, NodeId node) {
  const auto found = staged.storage.shedding.find(node);
  return found != staged.storage.shedding.end() ? found->second : Shedding::kNo;
}

}  // namespace sluice::core
