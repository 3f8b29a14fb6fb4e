#include "core/cluster/room.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <map>
#include <numeric>
#include <ranges>

#include "core/cluster/domains.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// One part in this many of each arena is never promised. It absorbs abandoned attempts, and nodes
// that hear of a free a moment after the next step's producers do.
constexpr std::uint64_t kSlack = 80;
// Narrower stripes cost more of the network and of flash, so they must gain one part in this many.
constexpr std::int64_t kGainWorthNarrowing = 16;

// What is left of a node when it refuses a fragment is of no use either.
std::uint64_t SlackOf(const Overview& state, const Node& node) {
  const std::uint64_t memory = node.info.memory_bytes;
  return std::min(memory, std::max(memory / kSlack, StoredBytes(state.policy.max_fragment_bytes)));
}

struct Domain {
  std::int64_t free = 0;
  std::int64_t resident = 0;  // What its loss would bring into the others' memory to stay.
  std::int64_t nodes = 0;
  std::int64_t size = 0;
  NodeId rack = kNoNode;
};

// A rack stands for as many domains as it may have fragments of a stripe, or for its hosts if those
// are fewer. They are alike, unless one host outweighs the rest.
void AddRack(std::span<const Domain> hosts, std::size_t parity, std::vector<Domain>& domains) {
  if (hosts.size() <= parity)
    return void(domains.insert(domains.end(), hosts.begin(), hosts.end()));
  Domain rest;
  for (const Domain& host : hosts) {
    rest = {rest.free + host.free, rest.resident + host.resident, rest.nodes + host.nodes,
            rest.size + host.size};
  }
  if (parity > 1) {
    const Domain largest = std::ranges::max(hosts, {}, &Domain::free);
    const Domain half{rest.free / 2, rest.resident / 2, rest.nodes / 2, rest.size / 2};
    domains.push_back(largest.free > half.free ? largest : half);
    const Domain& first = domains.back();
    rest = {rest.free - first.free, rest.resident - first.resident, rest.nodes - first.nodes,
            rest.size - first.size};
    // Clients deal to the two parts alike, however many nodes each has.
    if (largest.free <= half.free) domains.back().nodes = rest.nodes;
  }
  domains.push_back(rest);
}

// The roomiest first.
template <class Counts>
std::vector<Domain> Domains(const Overview& state, Counts counts, bool empty) {
  std::vector<std::optional<Domain>> by_id(state.nodes.size());
  for (const Node& node : state.nodes) {
    if (!counts(node)) continue;
    const std::uint64_t usable = node.info.memory_bytes - SlackOf(state, node);
    const std::uint64_t used = empty ? state.dormant_loan_bytes : node.memory_used();
    if (node.domain >= by_id.size()) by_id.resize(node.domain + 1);
    Domain domain = by_id[node.domain].value_or(Domain{});
    domain.free += static_cast<std::int64_t>(usable - std::min(usable, used));
    domain.resident += static_cast<std::int64_t>(empty ? 0 : node.resident_bytes);
    ++domain.nodes;
    domain.size += static_cast<std::int64_t>(usable);
    domain.rack = SiteOf(state, node).rack;
    by_id[node.domain] = domain;
  }
  std::vector<Domain> domains;
  std::map<NodeId, std::vector<Domain>> racks;
  for (const std::optional<Domain>& domain : by_id) {
    if (domain) (domain->rack == kNoNode ? domains : racks[domain->rack]).push_back(*domain);
  }
  for (const auto& [rack, hosts] : racks) AddRack(hosts, state.policy.parity, domains);
  std::ranges::sort(domains, std::greater(), &Domain::free);
  return domains;
}

bool Live(const Node& node) { return TakesPuts(node.state()); }

bool Staying(const Node& node) { return !node.removed && !node.draining; }

std::uint32_t NarrowData(const StripePolicy& policy, std::size_t domains) {
  const std::uint32_t lost = DomainsInALoss(policy);
  return std::max(DataFragmentsFor(policy, domains), lost + 1) - lost;
}

std::uint32_t WideData(const StripePolicy& policy, std::size_t domains) {
  return std::max(DataFragmentsFor(policy, domains), 1U);
}

// Clients know no sizes. They deal fragments evenly to the nodes that are not full, until too few
// domains are left for a stripe.
std::int64_t DealtEvenly(std::span<const Domain> domains, std::int64_t width) {
  std::vector<std::int64_t> per_node;
  per_node.reserve(domains.size());
  for (const Domain& domain : domains) per_node.push_back(domain.free / domain.nodes);
  const auto last = per_node.begin() + (width - 1);
  std::ranges::nth_element(per_node, last, std::greater());
  std::int64_t dealt = 0;
  for (const Domain& domain : domains) dealt += std::min(domain.free, *last * domain.nodes);
  return dealt;
}

// What stripes of `width` can use of these domains. No domain takes more than one fragment of a
// stripe, so one that is much roomier than the rest cannot be filled.
std::int64_t Usable(std::span<const Domain> domains, std::int64_t width) {
  if (std::ssize(domains) < width) return 0;
  std::int64_t rest = 0;
  for (const Domain& domain : domains) rest += domain.free;
  std::int64_t columns = width;
  for (const Domain& domain : domains) {
    if (domain.free <= rest / columns) break;
    rest -= domain.free;
    --columns;
  }
  return std::min(rest / columns * width, DealtEvenly(domains, width));
}

// How many data fragments, up to `widest`, make the most of all domains but the `lost` largest.
std::uint32_t RoomiestData(std::vector<Domain> staying, std::uint32_t widest, std::uint32_t parity,
                           std::size_t lost) {
  for (Domain& domain : staying) domain.free = domain.size;  // Only that is fixed for a map.
  std::ranges::sort(staying, std::greater(), &Domain::free);
  const auto held = [&](std::uint32_t data) {
    const std::int64_t width = data + parity;
    return Usable(std::span(staying).subspan(lost), width) / width * data;
  };
  std::int64_t most = 0;
  for (std::uint32_t data = 1; data <= widest; ++data) most = std::max(most, held(data));
  std::uint32_t data = widest;
  while (held(data) < most - most / kGainWorthNarrowing) --data;
  return data;
}

StripePolicy PolicyFor(const Overview& state, const std::vector<Domain>& staying) {
  StripePolicy policy = state.policy;
  policy.survive_rack = false;
  if (state.by_racks) {
    std::set<NodeId> hosts;
    for (const Node& node : state.nodes) {
      if (Staying(node)) hosts.insert(node.domain);
    }
    policy.data = WideData(policy, hosts.size());  // One host is still left out.
    policy.survive_rack = true;
  }
  const std::uint32_t widest = DataFragmentsFor(policy, staying.size());
  const std::size_t lost = state.by_racks ? 0 : 1;  // Any host may take what a rack had.
  if (policy.parity == 0 || staying.size() < widest + policy.parity + lost) return policy;
  const std::uint32_t data = RoomiestData(staying, widest, policy.parity, lost);
  if (data < widest) policy.data = data;
  return policy;
}

Room RoomIn(const State& state, const StripePolicy& policy, std::span<const Domain> domains) {
  if (domains.size() == 2 && PutsDoubleUp(state)) {
    const std::int64_t room = domains.back().free / 2 * 3;  // Either may get two copies of three.
    return {.safe = room, .all = room, .wide = room};
  }
  const std::int64_t width = NarrowData(policy, domains.size()) + policy.parity;
  Room room{.all = Usable(domains, width),
            .wide = Usable(domains, WideData(policy, domains.size()) + policy.parity)};
  room.safe = room.all;
  if (policy.parity > 0 && std::ssize(domains) > width) {
    const std::size_t lost = std::min<std::size_t>(DomainsInALoss(policy), domains.size() - width);
    room.safe =
        Usable(domains.subspan(lost), width) -
        static_cast<std::int64_t>(lost) * std::ranges::max(domains, {}, &Domain::resident).resident;
  }
  return room;
}

// What a lost domain held can go only where each stripe has nothing yet, and stripes fill small
// domains as fast as large ones. So all that is in memory must fit the survivors at full width.
// A node that is down is a first loss, and does not make its domain a small one.
std::int64_t RoomAfterALoss(const State& state, const StripePolicy& policy,
                            std::span<const Domain> empty) {
  const std::int64_t width = DataFragmentsFor(policy, empty.size()) + policy.parity;
  if (policy.parity == 0 || state.by_racks || std::ssize(empty) <= width) {
    return std::numeric_limits<std::int64_t>::max();
  }
  std::int64_t room = Usable(empty.subspan(1), width);
  if (policy.data != state.policy.data && empty[width].free < empty[1].free) {
    // A stripe may lie on all the large domains, and then only the smallest can take its fragment.
    std::int64_t all = 0;
    std::int64_t smallest = 0;
    for (const Domain& domain : empty) all += domain.free;
    for (const Domain& domain : empty.subspan(width)) smallest += domain.free;
    const __int128_t filled = __int128_t{all} * smallest / (smallest + empty.front().free);
    room = std::min(room, static_cast<std::int64_t>(filled));
  }
  for (const Node& node : state.nodes) {
    if (Live(node)) room -= static_cast<std::int64_t>(node.resident_bytes);
  }
  return room;
}

std::int64_t RoomInStripes(const StripePolicy& policy, std::uint64_t data, const Load& load) {
  const std::uint64_t bytes = std::min(load.bytes, std::uint64_t{1} << 60U);
  const std::uint64_t puts = std::min({load.puts, bytes, std::uint64_t{1} << 36U});
  // A put too small for a full stripe has parity of under two of the smallest fragments.
  const std::uint64_t small_puts = puts * 2 * policy.min_fragment_bytes;
  const std::uint64_t parity = policy.parity * std::min(bytes, bytes / data + small_puts);
  const std::uint64_t fragments =
      (bytes + parity) / policy.min_fragment_bytes + puts * (1 + policy.parity);
  return static_cast<std::int64_t>(bytes + parity + ChecksumBytes(bytes + parity) +
                                   fragments * (kRecordHeaderBytes + kArenaGranuleBytes));
}

// What is promised to each stream's first two unfinished steps. The first may wait for the second.
// A step that cannot be finished before a release anyway, or that nobody puts, does not count.
std::uint64_t PromisedToNextSteps(const State& state) {
  const std::int64_t unfilled =
      FreeRoom(state).all + static_cast<std::int64_t>(state.promised_bytes);
  const StripePolicy policy = PolicyInUse(state);
  const std::size_t domains = LiveDomains(state);
  std::uint64_t promised = 0;
  for (const Stream& stream : std::views::values(state.streams)) {
    for (const Step step : std::views::take(stream.steps.unfinished, 2)) {
      const StagedStep& staged = state.steps.at(stream.steps.live.at(step));
      const Load rest{.bytes = staged.expected_bytes - staged.contents.written_bytes};
      if (!IsAbandoned(staged) && LeastRoomFor(policy, domains, rest) <= unfilled) {
        promised += staged.room.promised_bytes;
      }
    }
  }
  return promised;
}

// A loss has used up the reservations' margin, and busy clients do not fill nodes quite evenly.
std::uint64_t WithMargin(std::uint64_t kept) { return kept + kept / 8; }

// A live node's part of the room that is unfilled, once `kept` of the promises is set aside.
std::uint64_t PartBeside(const State& state, std::uint64_t kept) {
  const std::int64_t spare = FreeRoom(state).all + static_cast<std::int64_t>(state.promised_bytes) -
                             static_cast<std::int64_t>(WithMargin(kept));
  return spare > 0 ? spare / std::ranges::count_if(state.nodes, Live) : 0;
}

bool PromisesCrampRepair(const State& state) {
  return state.promised_bytes > 0 &&
         PartBeside(state, state.promised_bytes) < StoredBytes(state.policy.max_fragment_bytes);
}

std::uint64_t PutsOf(const Declaration& declaration) {
  return std::uint64_t{declaration.participants} * std::max(declaration.puts_per_rank, 1U);
}

}  // namespace

StripePolicy PolicyInUse(const Overview& state) {
  return PolicyFor(state, Domains(state, Staying, true));
}

std::int64_t BytesToBringOver(const State& state) {
  std::uint64_t bytes = 0;
  for (const Node& node : state.nodes) bytes += Live(node) ? 0 : node.resident_bytes;
  return static_cast<std::int64_t>(bytes);
}

std::uint64_t RoomToTakeOver(const Overview& state, const Node& node) {
  const std::uint64_t evicted = node.stored_bytes - node.resident_bytes;
  return Excess(node.info.memory_bytes - SlackOf(state, node), node.memory_used()) +
         Excess(UsableFlash(node), evicted);
}

std::int64_t LackingToBringOver(const State& state) {
  std::uint64_t to_move = 0;
  std::uint64_t room = 0;
  for (const Node& node : state.nodes) {
    if (node.draining) to_move += node.resident_bytes;
    if (Staying(node)) room += RoomToTakeOver(state, node);
  }
  return static_cast<std::int64_t>(Excess(to_move, room));
}

Room FreeRoom(const State& state) {
  const std::vector<Domain> empty = Domains(state, Staying, true);
  const StripePolicy policy = PolicyFor(state, empty);
  const Room room = RoomIn(state, policy, Domains(state, Live, false));
  const auto promised = static_cast<std::int64_t>(state.promised_bytes);
  const std::int64_t spoken_for = promised + BytesToBringOver(state);
  return {.safe = std::min(room.safe, RoomAfterALoss(state, policy, empty)) - spoken_for,
          .all = room.all - promised,
          .for_windows = room.safe - spoken_for,
          .wide = room.wide - promised};
}

std::int64_t RoomAroundAHost(const State& state) {
  const std::vector<Domain> domains = Domains(state, Live, false);
  const StripePolicy policy = PolicyInUse(state);
  const std::int64_t width = NarrowData(policy, domains.size()) + policy.parity;
  return Usable(std::span(domains).subspan(std::ssize(domains) > width ? 1 : 0), width);
}

Room EmptyRoom(const State& state) {
  return RoomIn(state, PolicyInUse(state), Domains(state, Staying, true));
}

Room EmptyLiveRoom(const State& state) {
  return RoomIn(state, PolicyInUse(state), Domains(state, Live, true));
}

bool HasRoomForStripe(const State& state, std::uint64_t put_bytes) {
  const std::vector<Domain> domains = Domains(state, Staying, false);
  const StripePolicy policy = PolicyInUse(state);
  const Striping striping = Striping::For(put_bytes, NarrowData(policy, domains.size()), policy);
  const std::uint64_t fragment =
      StoredBytes(std::min<std::uint64_t>(put_bytes, striping.fragment_bytes));
  const auto roomy = [&](const Domain& domain) {
    return std::cmp_less_equal(fragment, domain.free);
  };
  return std::ranges::count_if(domains, roomy) >= striping.width();
}

Load LoadOf(const Declaration& declaration) {
  return {ExpectedBytes(declaration), PutsOf(declaration)};
}

Load LoadOf(const StagedStep& staged) {
  return {staged.expected_bytes + staged.lists.room, PutsOf(staged.declaration())};
}

std::int64_t ReservationFor(const State& state, const Load& load) {
  return ReservationFor(PolicyInUse(state), LiveDomains(state), load);
}

std::int64_t ReservationFor(const State& state, std::uint64_t expected_bytes,
                            std::uint32_t participants) {
  return ReservationFor(state, Load{expected_bytes, participants});
}

std::int64_t ReservationFor(const StripePolicy& policy, std::size_t domains, const Load& load) {
  return RoomInStripes(policy, NarrowData(policy, domains), load);
}

std::int64_t LeastRoomFor(const StripePolicy& policy, std::size_t domains, const Load& load) {
  return RoomInStripes(policy, WideData(policy, domains), load);
}

std::int64_t ReservationFor(const State& state, const StagedStep& staged) {
  return ReservationFor(state, LoadOf(staged));
}

bool PutsAreCramped(const State& state) {
  if (state.promised_bytes == 0) return false;
  const StripePolicy policy = PolicyInUse(state);
  const std::vector<Domain> domains = Domains(state, Live, false);
  const std::uint32_t data = DataFragmentsFor(policy, domains.size());
  if (data < 2) return false;
  const std::int64_t wide_room = Usable(domains, data + policy.parity);
  if (std::cmp_less_equal(state.promised_bytes, wide_room)) return false;

  std::int64_t wide_need = 0;
  std::int64_t one_put_each = 0;
  std::int64_t unreserved = 0;  // Of steps that do without their margin.
  for (const Stream& stream : std::views::values(state.streams)) {
    for (const Step step : std::views::take(stream.steps.unfinished, 2)) {
      const StagedStep& staged = state.steps.at(stream.steps.live.at(step));
      if (!staged.room.reservation || staged.room.promised_bytes == 0) continue;
      const Load load = LoadOf(staged);
      const std::int64_t need =
          std::min(static_cast<std::int64_t>(staged.room.promised_bytes),
                   ReservationFor(policy, domains.size() + DomainsInALoss(policy), load));
      wide_need += need;
      one_put_each += need / std::max<std::int64_t>(static_cast<std::int64_t>(load.puts), 1);
      unreserved += static_cast<std::int64_t>(
          Excess(ReservationFor(policy, domains.size(), load), *staged.room.reservation));
    }
  }
  return wide_need > wide_room &&
         FreeRoom(state).all < unreserved + std::min(one_put_each, wide_room);
}

std::uint64_t RoomToAdopt(const State& state) {
  if (state.promised_bytes == 0) return std::numeric_limits<std::uint64_t>::max();
  if (!PromisesCrampRepair(state)) return PartBeside(state, state.promised_bytes);
  // Later steps give back what repair takes of their room: see admission/shortfall.h.
  const std::uint64_t part = PartBeside(state, PromisedToNextSteps(state));
  // If the reserve for this loss is whole, repair may have all of it, and leave no margin.
  const std::int64_t reserve = BytesToBringOver(state);
  return reserve <= FreeRoom(state).all ? std::max<std::uint64_t>(part, reserve) : part;
}

std::uint64_t RoomBeyondPromises(const State& state, NodeId node) {
  const std::size_t width = state.policy.parity + 1;
  const Node& own = state.nodes[node];
  if (LiveDomains(state) < width) return 0;
  const std::uint64_t taken =
      own.memory_used() + SlackOf(state, own) + WithMargin(state.promised_bytes) / width;
  return own.info.memory_bytes - std::min(own.info.memory_bytes, taken);
}

std::uint64_t RoomBeside(const State& state, NodeId node, std::uint64_t kept) {
  const Node& own = state.nodes[node];
  if (!Live(own)) return 0;
  // Clients deal fragments evenly, so a small node's part is no smaller.
  const std::uint64_t part =
      (WithMargin(kept) + BytesToBringOver(state)) / std::ranges::count_if(state.nodes, Live);
  const std::uint64_t taken = own.memory_used() + SlackOf(state, own) + part;
  return own.info.memory_bytes - std::min(own.info.memory_bytes, taken);
}

bool RepairIsCramped(const State& state) {
  const auto unsound = [](const Node& node) {
    return node.state() != NodeState::kUp && node.stored_bytes > 0;
  };
  const auto cramped = [&](const Node& node) {
    const std::uint64_t wanted =
        node.info.memory_bytes / 16 + StoredBytes(state.policy.max_fragment_bytes);
    return Live(node) && node.memory_used() + wanted > node.info.memory_bytes;
  };
  const bool any_unsound = std::ranges::any_of(state.nodes, unsound);
  if (any_unsound && PromisesCrampRepair(state)) return true;
  return std::ranges::any_of(state.nodes, [&](const Node& node) {
    return (any_unsound || node.repair.lacking) && cramped(node);
  });
}

std::uint64_t RoomThatRacksLeave(const State& state) {
  if (!state.by_racks) return 0;
  std::int64_t all = 0;
  for (const Domain& domain : Domains(state, Staying, true)) all += domain.free;
  const std::int64_t left = all - EmptyRoom(state).wide;
  return left > all / static_cast<std::int64_t>(kSlack) ? left : 0;
}

std::size_t LiveDomains(const State& state) { return Domains(state, Live, true).size(); }

std::size_t StayingDomains(const State& state) { return Domains(state, Staying, true).size(); }

}  // namespace sluice::core
