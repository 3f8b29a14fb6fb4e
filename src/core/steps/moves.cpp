#include "core/steps/moves.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/budget/reckoning.h"
#include "core/catalogs/catalog_rules.h"
#include "core/cluster/domains.h"
#include "core/cluster/room.h"
#include "core/steps/losses.h"
#include "core/windows/quotas.h"

namespace sluice::core {
namespace {

// By the check before a drain. It takes some tens of milliseconds.
constexpr std::uint64_t kMostStripesCounted = 200'000;

struct Need {
  std::uint64_t bytes = 0;
  std::uint64_t room = 0;
};

bool MayAdopt(const State& state, const StagedStep& staged, const PlacementView& placement,
              const Adopt& adopt) {
  const NodeId holder = placement.nodes[adopt.fragment];
  return MustMove(state, staged, placement, adopt.fragment) &&
         CanTake(state, staged, placement, adopt.fragment, adopt.node.node) &&
         (adopt.on_flash || !MovesOnFlash(state, staged, holder));
}

void MoveShare(State& state, StagedStep& staged, NodeId from, const Adopt& adopt,
               std::uint64_t bytes) {
  const NodeId to = adopt.node.node;
  const Share left = staged.ShareOf(from);
  if (!adopt.on_flash && KeptOnFlash(staged, from)) staged.flash.copies_left_on.insert(from);
  const std::uint64_t rest = left.bytes - std::min(left.bytes, bytes);
  state.SetShare(staged, from, {rest, std::min(left.spilled, rest), std::min(left.evicted, rest)});
  if (rest == 0 && !staged.storage.lost) staged.flash.ClearDebt(from);
  // What was evicted has no memory waiting for it: its new node passes it on to flash, if it can.
  const bool passes_on = adopt.on_flash || HasFlashFor(state.nodes[to], bytes);
  // Nor has a cap kept any for a dead node's part of a step that the others have evicted.
  const bool uncounted = state.nodes[from].dead && staged.evicted() && staged.MayLeaveMemory() &&
                         MemoryCapOf(state, staged.stream);
  const std::uint64_t homeless = uncounted ? bytes : left.evicted - std::min(left.evicted, rest);
  const std::uint64_t evicted = passes_on ? homeless : 0;
  const std::uint64_t spilled = adopt.on_flash ? bytes : evicted;
  const Share taken = staged.ShareOf(to);
  state.SetShare(staged, to,
                 {taken.bytes + bytes, taken.spilled + spilled, taken.evicted + evicted});
  if (!adopt.on_flash && staged.flash.sent()) {
    staged.flash.NoteOwed(to, state.index).bytes += evicted;
  }
  ForgetLeftCopiesIfSynced(staged);
}

// The most failure domains that one of its stripes with a fragment on the node needs.
std::size_t WidestStripeOn(const State& state, const StagedStep& staged, NodeId node) {
  if (!staged.catalog.present())
    return state.catalogs.Find(staged.generation)->summary.PartOf(node).widest;
  std::size_t widest = 0;
  for (const PlacementView placement : staged.contents.placements) {
    if (placement.striping.width() <= widest || !placement.MayUse(node)) continue;
    for (std::uint64_t index = 0; index < placement.striping.stripes(); ++index) {
      const Stripe stripe = placement.StripeAt(index);
      if (std::ranges::count(stripe, node) == 0) continue;
      widest = std::max<std::size_t>(widest, WidthOf(stripe));
      if (widest == placement.striping.width()) break;
    }
  }
  return widest;
}

// Adds up, by domain, the node's fragments that only one of the `domains` has flash for, and in
// `nowhere` those that none has. It looks at no more than `stripes_left`, and at no catalog that is
// away, so a long backlog's sums are too low.
void CountForcedMoves(const State& state, const StagedStep& staged, NodeId node,
                      std::map<NodeId, Need>& domains, Need& nowhere, std::uint64_t& stripes_left) {
  const auto has_room = [](const Need& need) { return need.room > 0; };
  const auto with_room = std::ranges::count_if(std::views::values(domains), has_room);
  for (const PlacementView placement : staged.contents.placements) {
    const Striping& striping = placement.striping;
    if (striping.width() < with_room || !placement.MayUse(node)) continue;
    for (std::uint64_t index = 0; index < striping.stripes(); ++index, --stripes_left) {
      if (stripes_left == 0) return;
      const Stripe stripe = placement.StripeAt(index);
      const std::size_t column = std::ranges::find(stripe, node) - stripe.begin();
      if (column == stripe.size()) continue;
      std::vector<Need*> open;
      for (auto& [domain, need] : domains) {
        const auto in_it = [&, &wanted = domain](NodeId other) {
          return other != node && other != kNoNode && state.nodes[other].domain == wanted;
        };
        if (has_room(need) && std::ranges::none_of(stripe, in_it)) open.push_back(&need);
      }
      if (open.size() > 1) continue;
      (open.empty() ? nowhere : *open.front()).bytes +=
          StoredBytes(placement.Length(index * striping.width() + column));
    }
  }
}

// Whether the node may have the only synced copy of a fragment that another has adopted.
bool MayHaveOnlyCopy(const StagedStep& staged, const Node& node) {
  return staged.flash.copies_left_on.contains(node.info.id) ||
         ((node.dead || node.recovering) && !staged.flash.owed.empty());
}

// The drain of such a node waits for this step's fragments to reach flash: see Drained.
Status CheckCanSync(const State& state, const StagedStep& staged, const Node& leaving) {
  for (const NodeId holder : std::views::keys(staged.flash.owed)) {
    const Node& node = state.nodes[holder];
    const bool fits = node.flash_bytes_due.value <= node.info.flash_bytes;
    if (!staged.storage.lost && (fits || node.dead || node.removed)) continue;
    return Fail(Code::kBackpressure,
                "node {0} {3}may have the only copy on flash of part of {1}, which {2}; {4} give "
                "that copy up with `sluice remove {0}`",
                leaving.info.id, staged.Name(),
                staged.storage.lost ? "is lost" : fmt::format("node {} has no flash for", holder),
                leaving.dead ? "is dead, and " : "",
                leaving.dead ? "start it again, release such steps, or"
                             : "release such steps, or stop the node and");
  }
  return {};
}

}  // namespace

std::uint64_t OnFlash(const StagedStep& staged, NodeId node) {
  const Share share = staged.ShareOf(node);
  const auto debt = staged.flash.owed.find(node);
  if (debt == staged.flash.owed.end()) return share.spilled;
  return share.spilled - std::min(debt->second.bytes, share.evicted);
}

std::vector<NodeId> Shedders(const StagedStep& staged) {
  std::vector<NodeId> nodes;
  for (const auto& [node, how] : staged.storage.shedding) {
    if (how != Shedding::kNo) nodes.push_back(node);
  }
  return nodes;
}

bool MustMove(const Overview& state, const StagedStep& staged, const PlacementView& placement,
              std::uint32_t fragment) {
  return Sheds(staged, placement.nodes[fragment]) || Misplaced(state, placement, fragment);
}

bool MustMove(const Overview& state, const StagedStep& staged, const Stripe& stripe,
              std::size_t column) {
  return Sheds(staged, stripe[column]) || Misplaced(state, stripe, column);
}

bool MayHaveToMove(const Overview& state, const StagedStep& staged,
                   const PlacementView& placement) {
  const auto sheds_some = [&](const auto& entry) {
    return entry.second != Shedding::kNo && placement.MayUse(entry.first);
  };
  return std::ranges::any_of(staged.storage.shedding, sheds_some) ||
         !SurelyInPlace(state, placement);
}

bool CanTake(const Overview& state, const StagedStep& staged, const PlacementView& placement,
             std::uint32_t fragment, NodeId node) {
  return !Sheds(staged, node) && CanAdopt(state, placement, fragment, node);
}

bool HasRoomFor(const Node& node, std::uint64_t bytes, bool onto_flash) {
  return node.memory_used() + bytes <= node.info.memory_bytes &&
         (!onto_flash || HasFlashFor(node, bytes));
}

NodeId AdopterOf(const Overview& state, const StagedStep& staged, const PlacementView& placement,
                 std::uint32_t fragment, std::uint64_t round, bool onto_flash) {
  // Scattered guesses spread repair over all nodes; walking on from the last one finds any. A node
  // may have less room than the ledger knows, so later rounds begin at each node in turn.
  const std::uint64_t guesses = round == 0 ? 32 : 1;
  const std::uint64_t bytes = StoredBytes(placement.Length(fragment));
  const bool racks_may_do =
      RacksCanHold(state, WidthOf(placement.StripeAt(fragment / placement.striping.width())));
  NodeId crowding = kNoNode;
  std::uint64_t place = 0;
  for (std::uint64_t tries = 0; tries < guesses + state.nodes.size(); ++tries) {
    const std::uint64_t guess = HashOf(placement.put, std::size_t{fragment}, tries);
    place = (tries < guesses ? guess % state.nodes.size() + round : place + 1) % state.nodes.size();
    if (HasRoomFor(state.nodes[place], bytes, onto_flash) &&
        CanTake(state, staged, placement, fragment, place)) {
      if (!racks_may_do || CompanyOf(state, placement, fragment, place) == Company::kApart) {
        return place;
      }
      if (crowding == kNoNode) crowding = place;
      // A rack's only choice may be cut off, so every other round takes any.
      if (round % 2 == 1) break;
    }
  }
  return crowding;
}

bool KeptOnFlash(const StagedStep& staged, NodeId node) {
  return staged.flash.was_whole() || staged.ShareOf(node).spilled > 0;
}

bool MovesOnFlash(const Overview& state, const StagedStep& staged, NodeId holder) {
  const Node& node = state.nodes[holder];
  return !node.dead && !node.removed && node.info.flash_bytes > 0 && KeptOnFlash(staged, holder) &&
         SheddingOf(staged, holder) != Shedding::kInMemory;
}

bool MayTakeBack(const Overview& state, const StagedStep& staged, const PlacementView& placement,
                 std::uint32_t fragment, NodeId node) {
  const Node& taker = state.nodes[node];
  const auto holder = staged.flash.owed.find(placement.nodes[fragment]);
  if (holder == staged.flash.owed.end() || holder->first == node || taker.dead || taker.removed) {
    return false;
  }
  // Its return may be older than the fragment's last move.
  const bool has_returned = taker.listed_at > holder->second.since ||
                            staged.storage.shedding.contains(node) ||
                            staged.flash.copies_left_on.contains(node);
  return has_returned && !Sheds(staged, node) &&
         !IsCrowdedOut(state, staged, placement, fragment, node);
}

// Two fragments in one domain are misplaced, which is better than lost.
bool IsCrowdedOut(const Overview& state, const StagedStep& staged, const PlacementView& placement,
                  std::uint32_t fragment, NodeId node) {
  if (staged.flash.needs_left_copies() || !staged.flash.owed.contains(placement.nodes[fragment]))
    return false;
  const Company company = CompanyOf(state, placement, fragment, node);
  return company != Company::kApart;
}

bool NeedsOldCopies(const Overview& state, const StagedStep& staged, NodeId holder) {
  return staged.flash.sent() &&
         (staged.flash.owed.contains(holder) || state.on_disk < staged.storage.moved_at);
}

void Apply(State& state, StagedStep& staged, const Adopt& adopt) {
  const std::optional<PlacementView> found = staged.contents.placements.Find(adopt.put);
  if (!found || state.FindNode(adopt.node) == nullptr || adopt.map_version != state.map_version ||
      adopt.catalog_returned_at != staged.catalog.returned_at ||
      adopt.fragment >= found->nodes.size()) {
    return;
  }
  const PlacementView& placement = *found;
  const bool takes_back =
      adopt.on_flash && MayTakeBack(state, staged, placement, adopt.fragment, adopt.node.node);
  if (!takes_back && !MayAdopt(state, staged, placement, adopt)) return;
  const NodeId from = placement.nodes[adopt.fragment];
  staged.contents.placements.Move(adopt.put, adopt.fragment, adopt.node.node);
  staged.storage.moved_at = state.index;
  EndEdition(state, staged);
  MoveShare(state, staged, from, adopt, StoredBytes(placement.Length(adopt.fragment)));
  if (takes_back) NoteRegained(staged);
  ReviewLoss(state, staged);
  if (staged.flash.sent()) state.disk_due = state.rearranged_at = state.index;
  ReckonStep(state, staged);
  state.changes->steps.insert(staged.generation);
  state.changes->room = true;
}

Status CheckCanEmpty(const State& state, NodeId node) {
  const Site own = SiteOf(state, state.nodes[node]);
  bool has_home = false;
  std::map<NodeId, Need> domains;
  std::uint64_t stripes_left = kMostStripesCounted;
  Need anywhere;
  Need nowhere;
  Need at_home;  // A stripe that spans every domain leaves the fragment no other.
  Need memory_at_home;
  for (const Node& other : state.nodes) {
    // One that is dead may return, and the drain can wait for that.
    if (other.info.id == node || other.removed || other.draining) continue;
    const std::uint64_t size = other.info.flash_bytes;
    const std::uint64_t room = size - std::min(size, other.flash_bytes_due.value);
    anywhere.room += room;
    domains[other.domain].room += room;
    const Site site = SiteOf(state, other);
    if (site.domain != own.domain && (site.rack == kNoNode || site.rack != own.rack)) continue;
    has_home = true;
    at_home.room += room;
    memory_at_home.room += RoomToTakeOver(state, other);
  }
  const std::size_t breadth = Breadth(state, [&](const Node& other) {
    return other.info.id != node && !other.removed && !other.draining;
  });
  // While new steps are striped too widely as well, waiting for releases would never end. Then the
  // node begins to leave, which narrows them, and it keeps the older ones until they are released.
  const bool new_steps_fit =
      DataFragmentsFor(PolicyInUse(state), LiveDomains(state)) + state.policy.parity <= breadth;
  for (const StagedStep& staged : std::views::values(state.steps)) {
    if (state.nodes[node].dead || staged.flash.copies_left_on.contains(node)) {
      Status possible = CheckCanSync(state, staged, state.nodes[node]);
      if (!possible) return possible;
    }
    if (staged.ShareOf(node).bytes == 0) continue;
    const std::size_t width = WidestStripeOn(state, staged, node);
    if (width > breadth) {
      if (!new_steps_fit) continue;
      return Fail(Code::kBackpressure,
                  "draining node {} would leave {} failure domains, and {} is striped over {}; add "
                  "a node first, or release such steps",
                  node, breadth, staged.Name(), width);
    }
    if (width == breadth && has_home) memory_at_home.bytes += staged.ShareOf(node).resident();
    for (const auto& [holder, share] : staged.storage.shares) {
      const bool leaves = holder == node || state.nodes[holder].draining;
      const bool has_flash = state.nodes[holder].info.flash_bytes > 0;
      if (!leaves || !has_flash || !KeptOnFlash(staged, holder)) continue;
      anywhere.bytes += share.bytes;
      if (holder != node) continue;
      if (width == breadth && has_home) at_home.bytes += share.bytes;
      CountForcedMoves(state, staged, node, domains, nowhere, stripes_left);
    }
  }
  std::vector<Need> needs{anywhere, at_home, nowhere};
  std::ranges::copy(std::views::values(domains), std::back_inserter(needs));
  for (const Need& need : needs) {
    if (need.bytes <= need.room) continue;
    return Fail(Code::kBackpressure,
                "draining node {} means moving {} that is on flash, and the nodes that could take "
                "it have flash for {}; add a node with flash first, or release steps",
                node, FormatSize(need.bytes), FormatSize(need.room));
  }
  if (memory_at_home.bytes > memory_at_home.room) {
    const std::string_view home = own.rack == kNoNode ? "on its host" : "in its rack";
    return Fail(Code::kBackpressure,
                "draining node {0} means moving {1} that only the other nodes {2} may take, and "
                "they have room for {3}; add a node {2} first, or release steps",
                node, FormatSize(memory_at_home.bytes), home, FormatSize(memory_at_home.room));
  }
  return {};
}

bool Drained(const State& state, const Node& node) {
  const auto needs_it = [&](const StagedStep& staged) {
    return MayHaveOnlyCopy(staged, node) || KeepsPagesOf(state, staged, node.info.id);
  };
  return node.draining && node.stored_bytes == 0 &&
         std::ranges::none_of(std::views::values(state.steps), needs_it);
}

void ForgetLeftCopiesIfSynced(StagedStep& staged) {
  if (!staged.flash.owed.empty()) return;
  staged.flash.copies_left_on = {};
  staged.flash.left_copies = LeftCopies::kSpare;
}

// A node that still has proof of a loss will write it off again.
void NoteRegained(StagedStep& staged) {
  if (NothingWrittenOff(staged)) staged.storage.lost = false;
}

}  // namespace sluice::core
