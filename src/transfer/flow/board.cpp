#include "transfer/flow/board.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <numeric>

#include "base/checksum.h"
#include "base/codec.h"
#include "transfer/flow/waiting_room.h"

namespace sluice::transfer {
namespace {

// Part of the shared memory's name. Change it with anything in Board::Memory.
constexpr int kLayoutVersion = 13;
constexpr std::size_t kSeats = 512;
constexpr std::size_t kWordBits = 64;
constexpr Duration kSeatLapse = 2s;
// A claim whose thread only waits for a core counts for this long. If those behind it passed, all
// of a busy host's ranks would work at once, and each would be later still.
constexpr Duration kLongestWaitForCore = 1s;
// Their loads are enough to fill a link of 25 Gbit/s. Those that do not lead go only while half as
// many work, since they lack the connections, and early in a step find nobody to take along.
constexpr std::uint64_t kMostGatherers = 4;
// A newcomer leaves up to so many free seats to those who have waited.
constexpr std::size_t kMostKeptSeats = kSeats / 8;
// Where no byte crosses a link, delays show only that processors are shared, and a smaller budget
// would leave them idle while ranks connect. See journal/crowds-at-the-board.md.
constexpr std::uint64_t kLinklessBudgetBytes = 256 * kMiB;
// A queue this long shows a link all the same, such as a tunnel's, and is remembered for that long.
constexpr Duration kLongestLinklessQueue = 500ms;
constexpr Duration kLinkMemory = 10min;
// A size class is a power of two. A transfer waits for none that is further above it than this,
constexpr std::uint32_t kClassesAbove = 3;
// or whose stream is further above its own than this.
constexpr std::uint32_t kStreamClassesAbove = 1;
// The usual wait forgets a slow answer after about this many others.
constexpr int kWaitMemory = 16;
constexpr Duration kLongestUsualWait = 10s;
// A node that was passed over for its silence is tried again after this long.
constexpr Duration kSilenceMemory = 1s;
// A queue that was seen at a node is taken to drain this many times slower than it could.
constexpr int kDrainSlowness = 4;
// By how long before the host's last answer a card had its own last: an empty one still adds to the
// budget,
constexpr Duration kCardInUse = 100ms;
// or is given a request however small its budget is.
constexpr Duration kCardMeasured = 1s;

using Word = std::atomic<std::uint64_t>;
using SharedInstant = std::atomic<Instant>;
using SharedDuration = std::atomic<Duration>;
static_assert(Word::is_always_lock_free && SharedInstant::is_always_lock_free);
constexpr auto kRelaxed = std::memory_order_relaxed;

struct alignas(kCacheLineBytes) SharedSeat {
  Word ticket;
  Word bell;
  std::atomic<Generation> generation;
  Word bytes;
  Word stream;
  Word claimed;
  Word ring_at;
  std::atomic<std::uint8_t> first;
  std::atomic<std::uint8_t> leads;
  std::atomic<std::uint8_t> gathers;
  SharedInstant alive_at;
  std::atomic<io::Neighbours::Thread> thread;  // That showed life then. 0: there is no use asking.
  SharedInstant sighted_at;                    // When it was last found waiting for a core,
  SharedDuration cpu_time;                     // and what it had used when it first was.
  std::array<std::atomic<std::uint32_t>, kMaxCards> on_cards;
};

struct SharedCard {
  Word budget;  // 0 at first.
  SharedDuration least_queued;
  std::atomic<LossShare> loss_share;
  SharedInstant answered_at;
};

struct SharedQueue {
  alignas(kCacheLineBytes) SharedInstant rest_until;
  SharedDuration usual_wait;
  Word last_ticket;
  Word moved;
  Word uses_cards;  // Until then there is only the first, and seats' `on_cards` are left alone.
  std::array<SharedCard, kMaxCards> cards;
  alignas(kCacheLineBytes) std::array<Word, kSeats / kWordBits> taken;
  std::array<SharedSeat, kSeats> seats;
  SharedInstant refilled_at;
  SharedInstant unreached_at;  // The epoch, if a transfer has succeeded since.
  WaitingRoom waiting;

  [[nodiscard]] std::size_t FreeSeats() const {
    std::size_t free = kSeats;
    for (const Word& word : taken) free -= std::popcount(word.load(kRelaxed));
    return free;
  }
  [[nodiscard]] Word& WordOf(std::size_t seat) { return taken[seat / kWordBits]; }
  [[nodiscard]] static std::uint64_t BitOf(std::size_t seat) { return 1ULL << (seat % kWordBits); }
};

struct SharedNode {
  NodePath path;
  SharedInstant silent_since;  // The first request since its last answer. The epoch: none.
  SharedInstant drained_at;
};

// A bit for each node.
using SharedNodes = std::array<Word, DivideUp(kMaxNodes, kWordBits)>;

void Include(SharedNodes& nodes, NodeId node) {
  Word& word = nodes[node % kMaxNodes / kWordBits];
  const std::uint64_t bit = 1ULL << (node % kWordBits);
  if ((word.load(kRelaxed) & bit) == 0) word |= bit;
}

using io::Within;

bool ShowsLife(Instant alive_at, Instant now) {
  return alive_at > now - kClaimLapse && alive_at < now + kLongestDoze;
}

bool IsOfRanksAndMemory(Traffic traffic) {
  return traffic == Traffic::kPuts || traffic == Traffic::kGets;
}

// Puts make no queue on the way back, and reads none on the way there. But a read's wait for the
// node's core looks like the way there, unless the read stood in line.
Duration AsideOf(Traffic traffic, const RoundTrip& trip, Legs legs) {
  if (traffic == Traffic::kPuts) return legs.back;
  return trip.beside_puts ? legs.there : 0s;
}

std::uint32_t PowerOfTwo(std::uint64_t bytes) { return std::bit_width(bytes); }

}  // namespace

struct Board::Memory {
  std::array<SharedQueue, kTrafficKinds> queues;
  std::array<SharedNode, kMaxNodes> nodes;
  AddressBook::Entries addresses;
  SharedNodes asked;
  SharedNodes on_this_host;
  SharedInstant link_seen_at;  // The epoch: never.

  [[nodiscard]] bool AsksOnlyThisHost() const {
    std::uint64_t any = 0;
    for (std::size_t word = 0; word < asked.size(); ++word) {
      const std::uint64_t nodes = asked[word].load(kRelaxed);
      if ((nodes & ~on_this_host[word].load(kRelaxed)) != 0) return false;
      any |= nodes;
    }
    return any != 0;
  }
  SharedQueue& operator[](Traffic traffic) { return queues[static_cast<std::size_t>(traffic)]; }
};

std::string BoardName(const wire::Credentials& credentials) {
  Bytes secret = Encode(credentials.cluster_id);
  secret.insert(secret.end(), credentials.key.begin(), credentials.key.end());
  return fmt::format("{:016x}", DigestOf(secret).low);
}

Board::Board(io::Loop& loop, std::string_view name, io::Task on_ring)
    : loop_(loop),
      neighbours_(loop.Meet(fmt::format("{}-{}", name, kLayoutVersion), sizeof(Memory),
                            std::move(on_ring))),
      memory_(*reinterpret_cast<Memory*>(neighbours_->memory().data())) {}

std::optional<Board::Seat> Board::Sit(Seat wanted, std::size_t held) {
  SharedQueue& queue = memory_[wanted.traffic];
  WaitingRoom::Number& number = numbers_[static_cast<std::size_t>(wanted.traffic)];
  const bool called = number != 0 && queue.waiting.IsCalled(number);
  const std::size_t kept = called ? 0 : std::min(queue.waiting.size(), kMostKeptSeats);
  const std::size_t free = queue.FreeSeats();
  for (std::size_t first = 0; first < kSeats && free > held + kept; first += kWordBits) {
    for (std::uint64_t taken = queue.WordOf(first); ~taken != 0;) {
      const std::size_t index = first + std::countr_one(taken);
      SharedSeat& seat = queue.seats[index];
      seat.alive_at = loop_.Now();  // First, so that nobody takes it for an abandoned one.
      taken = queue.WordOf(index).fetch_or(SharedQueue::BitOf(index));
      if ((taken & SharedQueue::BitOf(index)) != 0) continue;
      wanted.ticket = ++queue.last_ticket;
      wanted.index = index;
      seat.claimed.store(0, kRelaxed);
      seat.bell.store(neighbours_->own_bell(), kRelaxed);
      seat.generation.store(wanted.generation, kRelaxed);
      seat.bytes.store(wanted.bytes, kRelaxed);
      seat.stream.store(wanted.stream, kRelaxed);
      seat.ticket = wanted.ticket;
      number = 0;
      return wanted;
    }
  }
  if (held == 0 && (called || number == 0)) number = queue.waiting.Enter(neighbours_->own_bell());
  Refill(wanted.traffic);
  return std::nullopt;
}

void Board::Refill(Traffic traffic) {
  SharedQueue& queue = memory_[traffic];
  const Instant now = loop_.Now();
  Instant last = queue.refilled_at.load(kRelaxed);
  if (queue.waiting.size() == 0 || Within(kSeatRenewal, last, now)) return;
  if (!queue.refilled_at.compare_exchange_strong(last, now)) return;
  ReadQueue(traffic);  // That frees the abandoned ones.
  queue.waiting.Call(std::min(queue.FreeSeats(), kMostKeptSeats), *neighbours_);
}

bool Board::Update(const Seat& seat, const Claim& claim) {
  SharedQueue& queue = memory_[seat.traffic];
  SharedSeat& shared = queue.seats[seat.index];
  if (shared.ticket != seat.ticket || (queue.WordOf(seat.index) & queue.BitOf(seat.index)) == 0) {
    return false;
  }
  shared.generation.store(seat.generation, kRelaxed);
  shared.first.store(seat.first ? 1 : 0, kRelaxed);
  shared.leads.store(seat.leads ? 1 : 0, kRelaxed);
  shared.gathers.store(seat.gathers ? 1 : 0, kRelaxed);
  shared.claimed.store(claim.bytes, kRelaxed);
  shared.alive_at.store(claim.alive_at, kRelaxed);
  // One that is stuck lets its claim lapse on purpose.
  const bool is_stuck = !ShowsLife(claim.alive_at, loop_.Now() + kSeatRenewal);
  shared.thread.store(is_stuck ? 0 : neighbours_->own_thread(), kRelaxed);
  shared.sighted_at.store({}, kRelaxed);
  if (queue.uses_cards.load(kRelaxed) == 0 && claim.on_cards != BytesByCard{}) queue.uses_cards = 1;
  for (std::size_t card = 0; card < kMaxCards && queue.uses_cards.load(kRelaxed) != 0; ++card) {
    shared.on_cards[card].store(claim.on_cards[card], kRelaxed);
  }
  shared.ring_at = claim.ring_at;
  return true;
}

void Board::Leave(const Seat& seat) {
  if (!Update(seat, {.alive_at = loop_.Now()})) return;
  memory_[seat.traffic].WordOf(seat.index) &= ~SharedQueue::BitOf(seat.index);
  memory_[seat.traffic].waiting.Call(1, *neighbours_);
}

void Board::ReadQueue(Traffic traffic) {
  SharedQueue& queue = memory_[traffic];
  const Instant now = loop_.Now();
  queue_.clear();
  bytes_by_stream_.clear();
  for (std::uint32_t first = 0; first < kSeats; first += kWordBits) {
    for (std::uint64_t taken = queue.WordOf(first); taken != 0; taken &= taken - 1) {
      const std::uint32_t index = first + std::countr_zero(taken);
      const SharedSeat& seat = queue.seats[index];
      const Instant alive_at = seat.alive_at.load(kRelaxed);
      if (!Within(kSeatLapse, alive_at, now)) queue.WordOf(index) &= ~SharedQueue::BitOf(index);
      const std::uint64_t claimed = std::min(seat.claimed.load(kRelaxed), kMostBudgetBytes);
      queue_.push_back({seat.generation.load(kRelaxed), seat.ticket.load(kRelaxed), claimed,
                        seat.bytes.load(kRelaxed), seat.stream.load(kRelaxed), index,
                        seat.first.load(kRelaxed) != 0, seat.leads.load(kRelaxed) != 0,
                        seat.gathers.load(kRelaxed) != 0, !ShowsLife(alive_at, now)});
      bytes_by_stream_[queue_.back().stream] += queue_.back().bytes;
    }
  }
}

// What one neighbour finds holds for all, since to ask costs several system calls.
bool Board::WaitsForCore(Traffic traffic, const Entry& late) {
  SharedSeat& seat = memory_[traffic].seats[late.index];
  const Instant now = loop_.Now();
  io::Neighbours::Thread thread = seat.thread.load(kRelaxed);
  if (thread == 0 || !Within(kLongestWaitForCore, seat.alive_at.load(kRelaxed), now)) return false;
  const Instant sighted_at = seat.sighted_at.load(kRelaxed);
  if (sighted_at != Instant() && Within(kClaimLapse, sighted_at, now)) return true;

  const auto [state, cpu_time] = neighbours_->Sight(thread);
  if (sighted_at == Instant()) seat.cpu_time.store(cpu_time, kRelaxed);
  // It may have gone back to its program.
  if (state == io::Sighting::State::kRunnable &&
      seat.cpu_time.load(kRelaxed) > cpu_time - kSeatRenewal) {
    seat.sighted_at.store(now, kRelaxed);
    return true;
  }
  if (ShowsLife(seat.alive_at.load(kRelaxed), loop_.Now())) return true;  // It has run meanwhile.
  seat.thread.compare_exchange_strong(thread, 0);
  return false;
}

// Only those of one step change places, so no other stream waits the longer for it.
void Board::LetLeadersPass() {
  const auto step_of = [](const Entry& entry) {
    return std::tuple(entry.first, entry.generation, entry.stream);
  };
  for (auto from = queue_.begin(); from != queue_.end();) {
    const auto to = std::find_if(
        from, queue_.end(), [&](const Entry& entry) { return step_of(entry) != step_of(*from); });
    std::stable_partition(from, to, std::mem_fn(&Entry::leads));
    from = to;
  }
}

// A group that is catching up always has the older steps, and would hold up one that a model waits
// for. So a read lets older steps pass only if they are its own group's.
void Board::TakeStreamsInTurn() {
  boost::container::flat_map<std::uint64_t, std::uint64_t> last_tickets;
  for (Entry& entry : queue_) {
    if (entry.first) continue;
    std::uint64_t& last = last_tickets[entry.stream];
    entry.ticket = last = std::max(last, entry.ticket);
  }
  std::ranges::stable_sort(
      queue_, {}, [](const Entry& entry) { return std::pair(!entry.first, entry.ticket); });
}

void Board::ReadCards(Traffic traffic) {
  const SharedQueue& queue = memory_[traffic];
  Allotment& allotment = allotments_[static_cast<std::size_t>(traffic)];
  HostLoads& loads = allotment.loads = {};
  for (const Entry& entry : queue_) {
    for (std::size_t card = 0; card < kMaxCards && entry.claimed > 0 && !entry.is_late; ++card) {
      loads.bytes[card] += queue.seats[entry.index].on_cards[card].load(kRelaxed);
    }
  }
  Instant last_answer;
  for (const SharedCard& card : queue.cards) {
    last_answer = std::max(last_answer, card.answered_at.load(kRelaxed));
  }
  last_answer = std::min(last_answer, loop_.Now());
  for (std::size_t card = 0; card < kMaxCards; ++card) {
    const Instant answered_at = queue.cards[card].answered_at.load(kRelaxed);
    const bool lately = answered_at != Instant() && Within(kCardInUse, answered_at, last_answer);
    allotment.cards_in_use[card] = loads.bytes[card] > 0 || lately;
    loads.budgets[card] = CardBudget(traffic, card);
    loads.unmeasured[card] = !Within(kCardMeasured, answered_at, last_answer);
  }
  if (allotment.cards_in_use.none()) allotment.cards_in_use = 1;
}

void Board::Allot(Traffic traffic) {
  SharedQueue& queue = memory_[traffic];
  Refill(traffic);
  ReadQueue(traffic);
  const Instant link_seen_at = memory_.link_seen_at.load(kRelaxed);
  linkless_ = memory_.AsksOnlyThisHost() &&
              (link_seen_at == Instant() || !Within(kLinkMemory, link_seen_at, loop_.Now()));
  if (queue.uses_cards.load(kRelaxed) != 0) ReadCards(traffic);
  // Ranks that arrived together find at different moments that they have waited long. Each would
  // be the first in the queue until the next had.
  std::uint64_t last_promoted = 0;
  for (const Entry& entry : queue_) {
    if (entry.generation == Generation{}) last_promoted = std::max(last_promoted, entry.ticket);
  }
  for (Entry& entry : queue_) {
    if (entry.ticket < last_promoted) entry.generation = Generation{};
  }
  std::ranges::sort(queue_, {}, [](const Entry& entry) {
    return std::tuple(!entry.first, entry.generation, entry.ticket);
  });
  if (std::ranges::any_of(queue_, &Entry::leads)) LetLeadersPass();
  if (traffic != Traffic::kPuts && bytes_by_stream_.size() > 1) TakeStreamsInTurn();
  const Instant now = loop_.Now();
  const Instant rest_until = queue.rest_until;
  const bool resting = now < rest_until && Within(kSeatLapse, rest_until, now);
  const std::uint64_t budget = resting ? 0 : Budget(traffic);

  Allotment& allotment = allotments_[static_cast<std::size_t>(traffic)];
  allotment.ahead.resize(kSeats);
  allotment.budget = budget;
  allotment.claimed = 0;
  allotment.overtakes.resize(kSeats);
  allotment.claims = 0;
  claimed_by_class_.clear();
  std::uint64_t gatherers = 0;
  for (Entry& entry : queue_) {
    const SizeClass size{PowerOfTwo(entry.bytes), PowerOfTwo(bytes_by_stream_.at(entry.stream))};
    std::uint64_t ahead = 0;
    for (const auto& [other, claimed] : claimed_by_class_) {
      const bool waits = other.own <= size.own + kClassesAbove &&
                         other.stream <= size.stream + kStreamClassesAbove;
      if (waits) ahead += claimed;
    }
    const std::uint64_t most = entry.leads || entry.first ? kMostGatherers : kMostGatherers / 2;
    if (entry.gathers && gatherers >= most) {
      ahead = std::max(ahead, budget + (gatherers - most) * entry.claimed);
    }
    const std::uint64_t allowance = budget - std::min(budget, ahead);
    if (entry.is_late && (allowance == 0 || entry.claimed == 0 || !WaitsForCore(traffic, entry)))
      entry.claimed = 0;
    allotment.ahead[entry.index] = ahead;
    allotment.overtakes[entry.index] = ahead < allotment.claimed;
    allotment.claimed += entry.claimed;
    if (entry.claimed > 0) ++allotment.claims;
    if (entry.claimed > 0 && entry.gathers) ++gatherers;
    claimed_by_class_[size] += entry.claimed;

    SharedSeat& seat = queue.seats[entry.index];
    std::uint64_t ring_at = allowance > 0 ? seat.ring_at.load() : 0;
    if (ring_at != 0 && ring_at <= allowance && seat.ring_at.compare_exchange_strong(ring_at, 0)) {
      neighbours_->Ring(seat.bell);
    }
  }
}

std::uint64_t Board::AllowanceOf(const Seat& seat) const {
  const std::uint64_t budget = allotments_[static_cast<std::size_t>(seat.traffic)].budget;
  return budget - std::min(budget, ClaimedAhead(seat));
}

std::uint64_t Board::ClaimedAhead(const Seat& seat) const {
  const Allotment& allotment = allotments_[static_cast<std::size_t>(seat.traffic)];
  return allotment.ahead.empty() ? 0 : allotment.ahead[seat.index];
}

bool Board::Overtakes(const Seat& seat) const {
  const Allotment& allotment = allotments_[static_cast<std::size_t>(seat.traffic)];
  return !allotment.overtakes.empty() && allotment.overtakes[seat.index];
}

std::uint64_t Board::EvenShare(Traffic traffic) const {
  const Allotment& allotment = allotments_[static_cast<std::size_t>(traffic)];
  return allotment.budget / std::max<std::uint64_t>(allotment.claims, 1);
}

std::uint64_t Board::Claimed(Traffic traffic) const {
  return allotments_[static_cast<std::size_t>(traffic)].claimed;
}

const HostLoads& Board::Loads(Traffic traffic) const {
  return allotments_[static_cast<std::size_t>(traffic)].loads;
}

std::uint64_t Board::Budget(Traffic traffic) const {
  const auto& in_use = allotments_[static_cast<std::size_t>(traffic)].cards_in_use;
  std::uint64_t sum = 0;
  for (std::size_t card = 0; card < kMaxCards; ++card) {
    if (in_use[card]) sum += CardBudget(traffic, card);
  }
  return sum;
}

std::uint64_t Board::CardBudget(Traffic traffic, std::size_t card) const {
  const std::uint64_t own = OwnBudget(traffic, card);
  return linkless_ && IsOfRanksAndMemory(traffic) ? std::max(own, kLinklessBudgetBytes) : own;
}

std::uint64_t Board::OwnBudget(Traffic traffic, std::size_t card) const {
  const std::uint64_t budget = memory_[traffic].cards[card].budget.load(kRelaxed);
  return budget == 0 ? kFirstBudgetBytes : std::clamp(budget, kLeastBudgetBytes, kMostBudgetBytes);
}

// Of two answers that race, one may go uncounted.
Duration Board::Adapt(Traffic traffic, std::uint64_t bytes, Delay delay, bool scarce,
                      std::uint8_t card) {
  const Duration usual = UsualWait(traffic);
  memory_[traffic].usual_wait.store(
      std::max(delay.path + delay.queued + delay.aside, usual - usual / kWaitMemory), kRelaxed);
  const std::uint64_t before = OwnBudget(traffic, card);
  SharedCard& shared = memory_[traffic].cards[card];
  shared.answered_at.store(loop_.Now(), kRelaxed);
  SharedDuration& least_queued = shared.least_queued;
  const Duration least = NextLeastQueued(least_queued.load(kRelaxed), before, bytes, delay);
  least_queued.store(least, kRelaxed);
  if (linkless_ && IsOfRanksAndMemory(traffic)) {
    if (least > kLongestLinklessQueue) memory_.link_seen_at = loop_.Now();
    return {};
  }
  delay = WithoutNoise(delay, least, before);
  const LossShare loss_share = NextLossShare(shared.loss_share.load(kRelaxed), delay);
  shared.loss_share.store(loss_share, kRelaxed);
  const std::uint64_t after = NextBudget(before, bytes, delay, loss_share);
  if (after < before || scarce) shared.budget.store(after, kRelaxed);
  const Duration rest = RestAfter(Budget(traffic), bytes, delay);
  if (rest > 0s) memory_[traffic].rest_until = loop_.Now() + rest;
  return rest;
}

void Board::CountMoved(Traffic traffic, std::uint64_t bytes) {
  memory_[traffic].moved.fetch_add(bytes, kRelaxed);
}

std::uint64_t Board::Moved(Traffic traffic) const { return memory_[traffic].moved.load(kRelaxed); }

void Board::NoteEnded(Traffic traffic, bool reached) {
  SharedInstant& shared = memory_[traffic].unreached_at;
  const Instant at = reached ? Instant() : loop_.Now();
  if (shared.load(kRelaxed) != at) shared.store(at, kRelaxed);
}

bool Board::HasFailedWithin(Traffic traffic, Duration span) const {
  const Instant at = memory_[traffic].unreached_at.load(kRelaxed);
  return at != Instant() && Within(span, at, loop_.Now());
}

Duration Board::UsualWait(Traffic traffic) const {
  return std::clamp<Duration>(memory_[traffic].usual_wait.load(kRelaxed), 0s, kLongestUsualWait);
}

void Board::NoteOnThisHost(NodeId node) { Include(memory_.on_this_host, node); }

NodePath& Board::PathTo(NodeId node) { return memory_.nodes[node % kMaxNodes].path; }

void Board::NoteAsked(NodeId node) {
  Include(memory_.asked, node);
  SharedInstant& since = memory_.nodes[node % kMaxNodes].silent_since;
  const Instant now = loop_.Now();
  if (!Within(kSilenceMemory, since.load(kRelaxed), now)) since.store(now, kRelaxed);
}

std::optional<Delay> Board::NoteAnswered(Traffic traffic, NodeId node, const Reply& reply) {
  SharedNode& shared = memory_.nodes[node % kMaxNodes];
  shared.silent_since.store({}, kRelaxed);
  if (reply.first_trip) shared.path.NoteAtMost(*reply.first_trip);
  if (!reply.from_this_host) shared.path.NoteReply();
  const std::optional<RoundTrip>& trip = reply.round_trip;
  if (!trip) return std::nullopt;
  const Legs legs = shared.path.Note(*trip, loop_.Now());
  if (!reply.from_this_host) shared.path.NoteWayBack(*trip, legs.back);
  const Duration aside = AsideOf(traffic, *trip, legs);
  const Duration queued = QueuedIn(*trip, legs.path, aside);
  shared.drained_at.store(loop_.Now() + std::min<Duration>(queued * kDrainSlowness, kSilenceMemory),
                          kRelaxed);
  return Delay{legs.path, queued + trip->in_line, aside,
               trip->met_loss && ShowsOverflow(*trip, legs)};
}

Duration Board::ExpectedWait(NodeId node) const {
  const SharedNode& shared = memory_.nodes[node % kMaxNodes];
  const Instant now = loop_.Now();
  Duration wait{};
  if (const Instant at = shared.drained_at.load(kRelaxed); Within(kSilenceMemory, at, now)) {
    wait = std::max<Duration>(wait, (at - now) / kDrainSlowness);
  }
  if (const Instant at = shared.silent_since.load(kRelaxed); Within(kSilenceMemory, at, now)) {
    const Duration path = std::clamp<Duration>(shared.path.quickest(), 0s, kSilenceMemory);
    wait = std::max(wait, now - at - path);
  }
  return wait;
}

AddressBook Board::addresses() const { return AddressBook(memory_.addresses); }

}  // namespace sluice::transfer
