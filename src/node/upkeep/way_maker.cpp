#include "node/upkeep/way_maker.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "core/cluster/room.h"

namespace sluice::node {
namespace {

// Outlasts the adoptions that are under way, and the return of a catalog.
constexpr Duration kWayPatience = 2s;

std::set<NodeId> RoomyDomains(const core::Overview& state) {
  const std::uint64_t fragment = StoredBytes(state.policy.max_fragment_bytes);
  std::set<NodeId> domains;
  for (const core::Node& node : state.nodes) {
    if (TakesPuts(node.state()) && node.memory_used() + fragment <= node.info.memory_bytes) {
      domains.insert(node.domain);
    }
  }
  return domains;
}

// A domain that has less of a step than another is missing from some of that one's stripes.
std::uint64_t SurelyMovable(const core::Overview& state, const core::StagedStep& staged,
                            NodeId from, const std::set<NodeId>& to_domains) {
  std::map<NodeId, std::uint64_t> held;  // By domain.
  for (const auto& [node, share] : staged.storage.shares)
    held[state.nodes[node].domain] += share.bytes;
  std::uint64_t most = 0;
  for (const NodeId domain : to_domains) {
    most = std::max(most, core::Excess(held[state.nodes[from].domain], held[domain]));
  }
  return std::min(most, staged.ShareOf(from).bytes);
}

}  // namespace

std::set<Generation> WayMaker::Tend(std::uint64_t homeless_bytes) {
  const Instant now = self_.loop.Now();
  const std::uint64_t held = HeldOfChosen();
  const bool wanted = chosen_.empty() ? homeless_bytes > 0 : held > kept_bytes_;
  if (!wanted || core::BytesToBringOver(state_) == 0) {
    waiting_since_.reset();
    return std::exchange(chosen_, {});
  }
  if (std::exchange(held_bytes_, held) != held || !waiting_since_) waiting_since_ = now;
  if (now - *waiting_since_ < kWayPatience) return {};
  waiting_since_.reset();
  if (!chosen_.empty()) return std::exchange(chosen_, {});
  Choose(homeless_bytes);
  return chosen_;
}

// At random, or all full nodes would offer fragments of the same stripes to the same node.
void WayMaker::Choose(std::uint64_t bytes) {
  const std::set<NodeId> roomy = RoomyDomains(state_);
  if (roomy.empty()) return;
  std::vector<Generation> left(steps_.Generations().begin(), steps_.Generations().end());
  std::uint64_t found = 0;
  for (; found < bytes && !left.empty(); left.pop_back()) {
    std::swap(left[self_.loop.Random() % left.size()], left.back());
    const core::StagedStep& staged = *steps_.Find(left.back());
    if (!staged.complete() || staged.storage.lost || staged.flash.sent()) continue;
    const std::uint64_t movable = SurelyMovable(state_, staged, self_.id(), roomy);
    if (movable > 0) chosen_.insert(staged.generation);
    found += movable;
  }
  kept_bytes_ = HeldOfChosen() - std::min(found, bytes);
}

std::uint64_t WayMaker::HeldOfChosen() const {
  std::uint64_t bytes = 0;
  for (const Generation generation : chosen_) {
    const core::StagedStep* staged = steps_.Find(generation);
    bytes += staged != nullptr ? staged->ShareOf(self_.id()).bytes : 0;
  }
  return bytes;
}

}  // namespace sluice::node
