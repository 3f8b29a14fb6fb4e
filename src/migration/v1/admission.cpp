// Which steps get room, and which leave memory for them.
#include <algorithm>
#include <ranges>

#include "base/striping.h"
#include "migration/v1/rules.h"

namespace sluice::migration::v1 {
namespace {

struct Domain {
  std::int64_t free = 0;
  std::int64_t resident = 0;
};
struct Room {
  std::int64_t all = 0;
  std::int64_t safe = 0;
};

// Of the nodes that take puts, or else of those that are to stay, as if they were empty.
std::vector<Domain> Domains(const State& state, bool as_now) {
  std::map<NodeId, Domain> by_id;
  for (const Node& node : state.nodes) {
    if (node.removed || node.draining || (as_now && node.dead)) continue;
    const std::uint64_t usable = node.info.memory_bytes - node.info.memory_bytes / 80;
    Domain& domain = by_id[node.domain];
    domain.free += std::int64_t(usable - std::min(usable, as_now ? node.memory_used() : 0));
    domain.resident += std::int64_t(as_now ? node.resident_bytes : 0);
  }
  std::vector<Domain> domains;
  std::ranges::copy(std::views::values(by_id), std::back_inserter(domains));
  std::ranges::sort(domains, std::greater(), &Domain::free);
  return domains;
}

std::uint64_t NarrowData(const StripePolicy& policy, std::size_t domains) {
  const std::size_t spare = policy.parity + (domains >= policy.parity + 3 ? 1 : 0);
  const std::size_t data = std::min<std::size_t>(policy.data, domains - std::min(domains, spare));
  return std::max<std::size_t>(data, 2) - 1;
}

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
  return rest / columns * width;
}

Room RoomIn(const StripePolicy& policy, std::span<const Domain> domains) {
  const auto width = std::int64_t(NarrowData(policy, domains.size()) + policy.parity);
  const std::int64_t all = Usable(domains, width);
  if (policy.parity == 0 || std::ssize(domains) <= width) return {all, all};
  return {all, Usable(domains.subspan(1), width) -
                   std::ranges::max(domains, {}, &Domain::resident).resident};
}

Room FreeRoom(const State& state) {
  Room room = RoomIn(state.policy, Domains(state, true));
  for (const Node& node : state.nodes) {
    if (!node.TakesPuts()) room.safe -= std::int64_t(node.resident_bytes);
  }
  const auto promised = std::int64_t(state.promised_bytes);
  return {room.all - promised, room.safe - promised};
}

std::int64_t TotalRoom(const State& state) {
  return RoomIn(state.policy, Domains(state, false)).safe;
}

std::int64_t Need(const State& state, std::uint64_t expected_bytes, std::uint64_t participants) {
  const StripePolicy& policy = state.policy;
  const std::uint64_t bytes = std::min(expected_bytes, std::uint64_t{1} << 60U);
  const std::uint64_t data = NarrowData(policy, Domains(state, true).size());
  const std::uint64_t parity =
      policy.parity * std::min(bytes, bytes / data + participants * 2 * policy.min_fragment_bytes);
  const std::uint64_t fragments = (bytes + parity) / policy.min_fragment_bytes +
                                  std::min(participants, bytes) * (1 + policy.parity);
  return std::int64_t(bytes + parity + ChecksumBytes(bytes + parity) + fragments * 320);
}

std::int64_t Need(const State& state, const Buffer& buffer) {
  return Need(state, buffer.expected_bytes, buffer.declaration().participants);
}

bool RepairIsCramped(const State& state) {
  const bool unsound = std::ranges::any_of(state.nodes, [](const Node& node) {
    return (!node.TakesPuts() || node.recovering) && node.stored_bytes > 0;
  });
  return std::ranges::any_of(state.nodes, [&](const Node& node) {
    const std::uint64_t wanted =
        node.info.memory_bytes / 16 + StoredBytes(state.policy.max_fragment_bytes);
    return (unsound || node.repair.lacking) && node.TakesPuts() &&
           node.memory_used() + wanted > node.info.memory_bytes;
  });
}

bool EvictOne(State& state) {
  Buffer* victim = nullptr;
  std::pair<bool, bool> best;
  for (Buffer& buffer : std::views::values(state.buffers)) {
    const auto shares = std::views::values(buffer.shares);
    const auto evictable = [](const Share& share) { return share.spilled > share.evicted; };
    const auto copied = [](const Share& share) { return share.spilled == share.bytes; };
    const bool at_rest = buffer.complete() ? buffer.pins.empty() : buffer.expired;
    if (buffer.spill_order == 0 || !at_rest || std::ranges::none_of(shares, evictable)) continue;
    const std::pair merit(std::ranges::all_of(shares, copied), !buffer.complete());
    if (merit >= best) std::tie(victim, best) = std::pair(&buffer, merit);
  }
  if (victim == nullptr) return false;
  for (const auto& [node, share] : victim->shares) {
    SetShare(state, *victim, node, {share.bytes, share.spilled, share.spilled});
  }
  return true;
}

void Reserve(State& state, Buffer& buffer, std::optional<std::uint64_t> bytes) {
  buffer.reservation = bytes;
  if (bytes) ++buffer.progress;
  Reckon(state, buffer);
}

bool IsUnused(const Buffer& buffer) {
  return buffer.reservation && buffer.puts.empty() && !buffer.complete();
}

bool IsOldest(const State& state, const Buffer& buffer) {
  return state.streams.at(buffer.stream).live.begin()->first == buffer.step;
}

bool FollowsGap(const Stream& stream, Step step) {
  return step > 0 && !stream.live.contains(step - 1) && !stream.freed.Has(step - 1);
}

bool RevokeOneFor(State& state, const Buffer& claimant) {
  for (auto& [generation, buffer] : std::views::reverse(state.buffers)) {
    if (IsUnused(buffer) && ((buffer.expired && !claimant.expired) || !IsOldest(state, buffer))) {
      Reserve(state, buffer, std::nullopt);
      return true;
    }
  }
  return false;
}

struct Claim {
  std::int64_t step = 0;
  std::int64_t for_one = 0;
  std::int64_t for_two = 0;
};

Claim ClaimOf(const State& state, const Stream& stream) {
  if (stream.closed || !stream.missed.empty()) return {};
  const std::int64_t need = Need(state, stream.expected_bytes, stream.participants);
  std::int64_t before_gap = 0;
  std::int64_t after_gap = 0;
  bool gap = false;
  for (const auto& [step, generation] : stream.live) {
    if (before_gap >= 2 * need || after_gap >= need) break;
    const Buffer& buffer = state.buffers.at(generation);
    std::uint64_t held = buffer.promised_bytes;
    for (const Share& share : std::views::values(buffer.shares)) held += share.resident();
    gap = gap || FollowsGap(stream, step);
    (gap ? after_gap : before_gap) += std::int64_t(held);
  }
  return {need, std::max<std::int64_t>(need - before_gap, 0),
          std::max<std::int64_t>(2 * need - before_gap - std::min(need, after_gap), 0)};
}

// One offer of room to each stream's first waiting buffer. A search that has failed is not
// repeated.
class Round {
 public:
  explicit Round(State& state) : state_(state) {}

  bool AdmitDue(Buffer& buffer) {
    const std::int64_t need = Need(state_, buffer);
    while (FreeRoom(state_).all < need) {
      if (Evict()) continue;
      bool& may_revoke = buffer.expired ? may_revoke_for_expired_ : may_revoke_;
      may_revoke = may_revoke && RevokeOneFor(state_, buffer);
      if (!may_revoke) return false;
    }
    const Stream& own = state_.streams.at(buffer.stream);
    if (FollowsGap(own, buffer.step)) {
      for (const Generation generation : std::views::values(own.live)) {
        Buffer& newer = state_.buffers.at(generation);
        if (IsUnused(newer)) Reserve(state_, newer, std::nullopt);
      }
    }
    Reserve(state_, buffer, need);
    return true;
  }

  bool AdmitBacklog(Buffer& buffer) {
    const Stream& stream = state_.streams.at(buffer.stream);
    const std::uint32_t limit = buffer.declaration().queue_limit;
    if (limit > 0 && stream.live.size() > limit &&
        std::next(stream.live.begin(), limit)->first <= buffer.step) {
      return false;
    }
    const std::uint64_t puts = FillingCost(state_, buffer) / 8 * 9;
    if (!BacklogMayAdd(state_, stream, buffer.step, {puts, puts})) return false;
    const std::int64_t need = Need(state_, buffer);
    for (Room room = FreeRoom(state_); room.safe < need || room.all < need + Headroom(buffer);
         room = FreeRoom(state_)) {
      if (!Evict()) return false;
    }
    Reserve(state_, buffer, need);
    claims_.reset();
    return true;
  }

 private:
  bool Evict() {
    may_evict_ = may_evict_ && EvictOne(state_);
    if (may_evict_) claims_.reset();
    return may_evict_;
  }

  Claim SumOfClaims() {
    Claim sum;
    some_unknown_ = false;
    for (const Stream& stream : std::views::values(state_.streams)) {
      const Claim claim = ClaimOf(state_, stream);
      sum = {sum.step + claim.step, sum.for_one + claim.for_one, sum.for_two + claim.for_two};
      some_unknown_ |= stream.participants == 0 && !stream.closed &&
                       stream.attached_writers > stream.lost.size();
    }
    return sum;
  }

  std::int64_t Headroom(const Buffer& buffer) {
    if (!claims_) claims_ = SumOfClaims();
    const Stream& stream = state_.streams.at(buffer.stream);
    const Claim own = ClaimOf(state_, stream);
    const auto owed = 2 * claims_->step <= TotalRoom(state_) ? &Claim::for_two : &Claim::for_one;
    return (*claims_).*owed - own.*owed + (HasGapBefore(stream, buffer.step) ? own.step : 0) +
           (some_unknown_ ? own.step : 0);
  }

  State& state_;
  bool may_evict_ = true;
  bool may_revoke_ = true;
  bool may_revoke_for_expired_ = true;
  bool some_unknown_ = false;
  std::optional<Claim> claims_;
};

std::vector<Buffer*> NextInLine(State& state) {
  std::map<std::string_view, Buffer*> by_stream;
  for (const Generation generation : state.waiting) {
    Buffer& buffer = state.buffers.at(generation);
    Buffer*& first = by_stream[buffer.stream];
    if (first == nullptr || buffer.step < first->step) first = &buffer;
  }
  std::vector<Buffer*> line;
  std::ranges::copy(std::views::values(by_stream), std::back_inserter(line));
  std::ranges::sort(line, {}, [](const Buffer* buffer) {
    return std::pair(buffer->expired, buffer->generation);
  });
  return line;
}

}  // namespace

void Admit(State& state) {
  RelieveShortages(state);
  while (RepairIsCramped(state) && EvictOne(state)) {
  }
  for (bool admitted = true; admitted;) {
    admitted = false;
    const std::vector<Buffer*> line = NextInLine(state);
    Round round(state);
    bool due_waits = false;
    for (Buffer* buffer : line) {
      if (!IsDue(state, *buffer) || (due_waits && buffer->expired)) continue;
      const bool let_in = round.AdmitDue(*buffer);
      admitted |= let_in;
      due_waits |= !let_in;
    }
    if (admitted || due_waits) continue;
    for (Buffer* buffer : line) admitted |= round.AdmitBacklog(*buffer);
  }
}

bool EverFits(const State& state, const Declaration& declaration) {
  const std::uint64_t bytes = ExpectedBytes(declaration);
  const std::int64_t total = TotalRoom(state);
  const bool degraded =
      std::ranges::any_of(state.nodes, [](const Node& node) { return node.dead && !node.removed; });
  return (Need(state, bytes, declaration.participants) <= total ||
          (degraded && bytes <= std::uint64_t(total))) &&
         LeastCost(declaration) <= state.step_limit();
}

bool HasGapBefore(const Stream& stream, Step step) {
  return FollowsGap(stream, step) ||
         std::any_of(stream.live.begin(), stream.live.lower_bound(step),
                     [&](const auto& live) { return FollowsGap(stream, live.first); });
}

bool IsDue(const State& state, const Buffer& buffer) {
  if (!IsOldest(state, buffer)) return false;
  const Stream& stream = state.streams.at(buffer.stream);
  const auto released = [](const GroupProgress& group) { return group.released.count > 0; };
  const auto empty = [&](Generation other) { return state.buffers.at(other).puts.empty(); };
  return !FollowsGap(stream, buffer.step) || !buffer.puts.empty() || !buffer.pins.empty() ||
         std::ranges::any_of(buffer.groups, released) ||
         std::ranges::all_of(std::views::values(stream.live), empty);
}

}  // namespace sluice::migration::v1
