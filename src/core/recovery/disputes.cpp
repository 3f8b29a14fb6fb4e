#include "core/recovery/disputes.h"

#include "core/membership/membership.h"
#include "core/recovery/salvage.h"

namespace sluice::core {
namespace {

void FollowEras(State& state, const Overview& later) {
  if (state.salvaged_into != later.salvaged_into) {
    Salvage(state, {EraStart(later.index), later.salvaged_into, later.Continues(state.era)});
  }
  state.index = later.index;
  if (state.era != later.era) PutAllInDoubt(state, later.era);
}

// Whichever replica leads must know the processes that run, or it would give them no vote.
void FollowNode(State& state, const Node& later) {
  const NodeId id = later.info.id;
  if (id == kNoNode || later.removed) return;
  const Incarnation known =
      id < state.nodes.size() ? state.nodes[id].info.incarnation : Incarnation{};
  if (known != later.info.incarnation || !later.dead) {
    std::ignore = Apply(state, Join{later.info, known});
  }
  if (later.dead && Apply(state, DeclareDead{{id, later.info.incarnation}})) {
    state.nodes[id].listed_at = std::max(state.nodes[id].listed_at, later.listed_at);
  }
}

}  // namespace

void NoteVote(Overview& state, const StateHash& vote) {
  if (vote.standing != StateHash::Standing::kDisputed || state.disputed_since != 0) return;
  state.disputed_since = state.disk_due = state.index;
}

Status Apply(State& state, const EndDispute& end) {
  if (end.settled_at >= state.disputed_since) state.disputed_since = 0;
  return {};
}

// Another founding means that every step was given up, which leaves nothing to keep.
bool MaySkipTo(const Overview& state, const Overview& later) {
  return state.disputed_since != 0 && state.disputed_since == later.disputed_since &&
         state.founding() == later.founding() && state.index < later.index;
}

void SkipTo(State& state, const Overview& later) {
  state.disputed_since = later.disputed_since;
  FollowEras(state, later);
  state.reigns = later.reigns;
  state.map_version = std::max(state.map_version, later.map_version) + 1;
  for (const Node& node : later.nodes) FollowNode(state, node);
}

}  // namespace sluice::core
