#include "room_search/site.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/small_puts.h"
#include "core/catalogs/catalog_rules.h"
#include "core/cluster/domains.h"
#include "core/cluster/room.h"
#include "core/steps/moves.h"

namespace sluice::test::room {

std::optional<Placement> Site::Place(std::uint64_t bytes, std::uint32_t packs_by, bool finely) {
  const StripePolicy policy = core::PolicyInUse(rig.state());
  for (auto data = DataFragmentsFor(policy, core::LiveDomains(rig.state())); data > 0; --data) {
    if (auto placement =
            Deal((finely ? FinestStriping : Striping::For)(bytes, data, policy), packs_by))
      return placement;
  }
  return std::nullopt;
}

std::optional<Placement> Site::Deal(const Striping& striping, std::uint32_t packs_by) {
  Placement placement{PutId{++last_put_}, striping, {}};
  if (packs_by > 1 && striping.fragment_bytes > packs_by * kBlockBytes) {
    placement.lengths.assign(striping.data_fragments(),
                             LengthCode(striping, striping.fragment_bytes / packs_by));
  }
  std::vector<std::pair<std::uint64_t, NodeId>> by_free;
  for (const core::Node& node : rig.state().nodes) {
    if (!TakesPuts(node.state())) continue;
    by_free.emplace_back(core::Excess(node.info.memory_bytes, node.memory_used()), node.info.id);
  }
  for (std::uint64_t fragment = 0; fragment < striping.fragments(); ++fragment) {
    if (fragment % striping.width() == 0) std::ranges::sort(by_free, std::greater());
    auto& [free, node] = by_free.at(fragment % striping.width());
    const bool empty = striping.Span(fragment) == 0;
    const std::uint64_t stored = empty ? 0 : StoredBytes(placement.Length(fragment));
    if (stored > free) return std::nullopt;
    free -= stored;
    placement.nodes.push_back(empty ? kNoNode : node);
  }
  return placement;
}

bool Site::Work() {
  const core::State& state = rig.state();
  catalogs_.Settle(1);
  bool moved = false;
  for (const core::Node& node : state.nodes) {
    if (core::Drained(state, node)) rig.Apply(core::Remove{node.info.id, state.map_version});
    if (TakesPuts(node.state()) || node.stored_bytes == 0) continue;
    const auto keys = std::views::keys(state.steps);
    for (const Generation generation : std::vector(keys.begin(), keys.end())) {
      // An entry may end any step that only monitors hold.
      while (state.steps.contains(generation) && Repair(state.steps.at(generation))) moved = true;
    }
  }
  return moved;
}

// Whether any of its fragments has moved.
bool Site::Repair(const core::StagedStep& staged) {
  const core::State& state = rig.state();
  if (!staged.catalog.present()) {
    if (core::MayNeedMoves(state, staged)) {
      rig.Apply(core::StepCommand{staged.generation, core::WantCatalog{core::CatalogUse::kRepair}});
    }
    return false;
  }
  std::vector<core::Command> adoptions;
  std::vector<std::uint64_t> taken(state.nodes.size());
  const std::uint64_t for_any = core::RoomToAdopt(state);
  for (const core::PlacementView put : staged.contents.placements) {
    for (const std::uint32_t fragment : core::FindMisplaced(state, put)) {
      const bool on_flash = core::MovesOnFlash(state, staged, put.nodes[fragment]);
      const NodeId id = core::AdopterOf(state, staged, put, fragment, state.index, on_flash);
      if (id == kNoNode) continue;
      const core::Node& node = state.nodes[id];
      const std::uint64_t bytes = taken[id] + StoredBytes(put.Length(fragment));
      if (node.memory_used() + bytes > node.info.memory_bytes ||
          (bytes > for_any && bytes > core::RoomBeyondPromises(state, id))) {
        continue;
      }
      taken[id] = bytes;
      adoptions.emplace_back(core::StepCommand{
          staged.generation, core::Adopt{rig.ReceiptOf(id), put.put, fragment, state.map_version,
                                         on_flash, staged.catalog.returned_at}});
    }
  }
  if (adoptions.empty()) return false;
  const Generation generation = staged.generation;
  const LogIndex index = rig.Apply(std::move(adoptions)).index;
  return state.steps.contains(generation) && state.steps.at(generation).storage.moved_at == index;
}

void Site::Suffer(Fault fault) {
  const core::State& state = rig.state();
  if (fault == Fault::kDeath || fault == Fault::kDeathAtStart) {
    rig.silent.insert(1);
    rig.Apply(core::DeclareDead{rig.ReceiptOf(1)});
  }
  // Either may be refused.
  if (fault == Fault::kDrain) rig.Apply(core::Drain{1, state.map_version});
  for (int joins = fault == Fault::kJoin ? 2 : 0; joins > 0; --joins) {
    core::Join join{state.nodes[0].info};
    join.node.id = static_cast<NodeId>(state.nodes.size());
    join.node.host = fmt::format("host{}", join.node.id);
    join.node.memory_bytes /= 2;
    rig.Apply(join);
  }
}

bool Site::Passes(const std::optional<Error>& error) {
  constexpr std::array kDelays{Code::kBackpressure, Code::kUnavailable, Code::kNotYet};
  if (error && std::ranges::count(kDelays, error->code) == 0) {
    Fail("a final error: " + error->message);
  }
  return !error;
}

}  // namespace sluice::test::room
