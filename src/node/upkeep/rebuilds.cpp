#include "node/upkeep/rebuilds.h"

#include <algorithm>

#include "core/steps/moves.h"
#include "node/memory_shares.h"

namespace sluice::node {
namespace {

// With RebuildingBytesFor, this bounds memory, and how much an urgent rebuild can find ahead of it.
// It is the repairer's window that leaves the links to the model.
constexpr std::size_t kMaxRebuilding = 64;
constexpr Duration kRepairRetry = 200ms;
constexpr Duration kLostRetry = 2s;
constexpr Duration kLongestLull = 1s;
// It takes a refusal to free the room that strays and stalled peers hold, so a full store is still
// offered a fragment this often.
constexpr Duration kRefusalPeriod = 1s;

}  // namespace

bool Rebuilds::MayStartMore() const {
  return under_way_.size() < kMaxRebuilding && bytes_ < RebuildingBytesFor(self_.info.memory_bytes);
}

bool Rebuilds::InHand(const FragmentId& id) const {
  return retry_at_.contains(id) || UnderWay(id) || mover_.IsTakingOver(id);
}

bool Rebuilds::AreGettingOn() const { return rebuilt_at_ > self_.loop.Now() - kLongestLull; }

bool Rebuilds::Start(const core::StagedStep& staged, const core::PlacementView& placement,
                     std::uint32_t index) {
  const FragmentId id{staged.generation, placement.put, index};
  const std::uint64_t bytes = StoredBytes(placement.Length(index));
  if (!HasRoom(staged, placement.nodes[index], bytes)) return false;
  under_way_.insert(id);
  bytes_ += bytes;
  transfer::RecoverJob job{StripedFragment::Of(id.generation, placement, index)};
  const NodeId holder = job.fragment.holder();
  const NodeId helper = job.helper = holder == self_.id() ? helpers_.Engage(job.fragment) : kNoNode;
  job.holder_lacks_it =
      holder != self_.id() && core::SheddingOf(staged, holder) == core::Shedding::kForSpeed;
  repairer_.Rebuild(std::move(job),
                    [this, id, bytes, helper, as_of = state_.index](const Status& rebuilt) {
                      helpers_.Release(helper, rebuilt.has_value());
                      if (rebuilt) rebuilt_at_ = self_.loop.Now();
                      under_way_.erase(id);
                      bytes_ -= bytes;
                      End(id, as_of, rebuilt);
                      on_ended_(id.generation, rebuilt.has_value());
                    });
  return true;
}

bool Rebuilds::HasRoom(const core::StagedStep& staged, NodeId holder, std::uint64_t bytes) const {
  // What would be read only to be refused is left for the next audit.
  const bool probe = under_way_.empty() && room_.refused_at() < self_.loop.Now() - kRefusalPeriod;
  if (bytes_ + bytes > room_.FreeBytes() && !probe) return false;
  // The ledger has counted its own fragments already, but no others until they are adopted.
  if (holder == self_.id()) return true;
  const std::uint64_t at_once = (under_way_.size() + 1) * bytes;
  return at_once <=
             steps_.RoomToAdopt(self_.id(), staged.ShareOf(holder), at_once, room_.UsedBytes()) &&
         (!core::MovesOnFlash(state_, staged, holder) || mover_.MayBringToFlash(bytes_ + bytes));
}

void Rebuilds::End(const FragmentId& id, LogIndex as_of, const Status& rebuilt) {
  const core::StagedStep* staged = steps_.Find(id.generation);
  const core::Placements* placements = staged != nullptr ? staged->FindPlacements() : nullptr;
  if (placements == nullptr) return;
  if (!rebuilt) {
    const bool lost = rebuilt.error().code == Code::kDataLost;
    retry_at_[id] = self_.loop.Now() + (lost ? kLostRetry : kRepairRetry);
    if (lost) write_offs_.NoteLost(*staged, id, as_of, rebuilt.error().message);
  } else if (placements->Find(id.put).value().nodes[id.index] != self_.id()) {
    mover_.TakeOver(*staged, id);
  }
}

void Rebuilds::AllowRetries() {
  std::erase_if(retry_at_,
                [now = self_.loop.Now()](const auto& entry) { return entry.second <= now; });
}

void Rebuilds::Forget(Generation generation) {
  // They would find the other fragments gone, and hold up the rest to wait for a dead node.
  if (std::ranges::count(under_way_, generation, &FragmentId::generation) > 0) {
    repairer_.Cancel(generation);
  }
}

}  // namespace sluice::node
