#include "transfer/flow/flow.h"

#include <algorithm>

#include "io/shortage.h"

namespace sluice::transfer {
namespace {

// What a job keeps from those behind it, beyond what it has in flight. One thread may be unable to
// fill a link, so the rest of a large budget goes to the next ranks.
constexpr std::uint64_t kMostReservedBytes = 2 * kMiB;
// Two fragments, so that a job that shares with all makes one while the other is on its way.
constexpr std::uint64_t kLeastEvenShareBytes = 512 * kKiB;
// A job that has had no answer for this many of the host's usual waits is stuck.
constexpr int kWaitsUntilStuck = 3;
// A job that still awaits answers is woken for no less room than this.
constexpr std::uint64_t kRingBytes = kMiB;
// A job prepares when the claims ahead of it are down to two budgets and this. If all prepared at
// once, their handshakes would hold up the first ones' bytes.
constexpr std::uint64_t kNearBytes = 8 * kMostReservedBytes;
// Small requests count as this much, which bounds their number, and so the busy connections.
constexpr std::uint64_t kLeastShareBytes = 32 * kKiB;
// After this much work the loop gets to see to replies and control messages.
constexpr std::uint64_t kSpellBytes = 2 * kMiB;

// A job lets those of older steps pass for this long. Ever new ones would otherwise shut it out.
constexpr Duration kLongestDeference = 1s;

// Thousands of ranks may share a client, so not every answer visits those that must go on waiting.
constexpr Duration kVisitAllPeriod = 10ms;

// A client that has no seat is rung for one. It looks by itself only in case all who could ring
// have stopped.
constexpr Duration kSeatLookPeriod = 500ms;

// Several times as long as a job waits for a silent node.
constexpr Duration kFailureMemory = 20s;

// Bounds a client's memory. On a long path it is what one thread can move in a round trip.
std::uint64_t MostInFlight(Duration path) {
  constexpr std::uint64_t kBytesPerMillisecond = 2 * kMiB;
  return std::clamp<std::uint64_t>(path / 1ms * kBytesPerMillisecond, 8 * kMiB, 64 * kMiB);
}

// Repair aims for a queue so many times shorter than ranks do. See journal/repair-under-load.md.
int TimesShorter(Deference deference) {
  if (deference == Deference::kNone) return 1;
  return deference == Deference::kSharesWithPuts ? 2 : 6;
}

}  // namespace

Flow::Flow(io::Loop& loop, const wire::Credentials& credentials)
    : loop_(loop), board_name_(BoardName(credentials)) {}

Duration Flow::ExpectedWait(NodeId node) const {
  return board_ ? board_->ExpectedWait(node) : Duration();
}

AddressBook Flow::addresses() const { return board_ ? board_->addresses() : AddressBook(); }

void Flow::Seat(Job& job) {
  if (!board_) board_.emplace(loop_, board_name_, [this] { ScheduleSeated(); });
  const std::uint64_t stream = job.errand_ ? job.errand_->stream() : 0;
  job.seat_ =
      board_->Sit({job.traffic_, job.place_.first, job.total_bytes_, stream}, job.group_.seats);
  job.group_.lacks_seats = !job.seat_;
  if (!job.seat_) return LookForSeatLater();
  job.seat_->first = job.goes_first_;
  job.seated_at_ = loop_.Now();
  job.moved_before_ = board_->Moved(job.traffic_);
  ++job.group_.seats;
  Publish(job, false);  // At once, or those who arrive next would pass it.
}

void Flow::SeatWaiting(Group& group) {
  if (!std::exchange(group.lacks_seats, false)) return;
  const Instant now = loop_.Now();
  for (const auto& [place, job] : group.jobs) {
    if (job->seat_ || !job->awake_) continue;
    if (!group.lacks_seats) Seat(*job);
    NoteWaiting(*job, now);  // Only seats that show life can hold it.
  }
}

// A queue does not move while its jobs only fail and join it again.
void Flow::NoteWaiting(Job& job, Instant moved_at) {
  if (!job.errand_ || job.AmongFailures()) return;
  job.errand_->NoteMoved(moved_at);
  job.progressed_at_ = std::max(job.progressed_at_, moved_at);
}

void Flow::Schedule(Group& group) {
  if (std::exchange(group.due, true)) return;
  io::Survive([&] { loop_.Post(lifetime_.Guard([this, &group] { Work(group); })); });
}

void Flow::ScheduleSeated() {
  for (Group& group : seated_) {
    group.has_news = true;
    if (!group.jobs.empty()) Schedule(group);
  }
}

void Flow::Work(Group& group) {
  const bool seated = &group != &unseated_;
  const auto traffic = static_cast<Traffic>(seated ? &group - seated_.data() : 0);
  const bool visits_all = seated || group.visited_all_at + kVisitAllPeriod <= loop_.Now();
  if (visits_all) {
    group.visited_all_at = loop_.Now();
    Promote(group);
  }
  if (seated) SeatWaiting(group);
  if (seated && (group.seats > 0 || !group.lacks_seats)) {
    for (const auto& [place, job] : group.jobs) {
      if (job->seat_) Publish(*job, false);
    }
    if (IsWorthAllotting(group, traffic)) Allot(group, traffic);
  }

  spent_bytes_ = 0;
  group.doze = kLongestDoze;
  for (const bool overtaking : {true, false}) {
    if (overtaking && !seated) continue;
    for (const auto& [place, job] : group.jobs) {
      if (!visits_all && !HasRoom(group)) break;
      if (seated && !job->seat_) continue;
      if ((seated && board_->Overtakes(*job->seat_)) == overtaking) Work(*job);
    }
  }
  group.due = false;
  if (seated) RenewLater();
  if (spent_bytes_ >= kSpellBytes) Schedule(group);
}

// It reads every seat. A few bytes that come free can wait for the next neighbour who does that.
bool Flow::IsWorthAllotting(const Group& group, Traffic traffic) const {
  constexpr std::uint64_t kPartsOfBudget = 256;
  return group.has_news || group.freed_bytes == 0 ||
         group.freed_bytes >= board_->Budget(traffic) / kPartsOfBudget ||
         std::ranges::any_of(group.jobs, [](const auto& entry) { return entry.second->awake_; });
}

void Flow::Allot(Group& group, Traffic traffic) {
  board_->Allot(traffic);
  CardsFor(traffic).Learn(board_->Loads(traffic));
  group.scarce = board_->Claimed(traffic) >= board_->Budget(traffic);
  group.freed_bytes = 0;
  group.has_news = false;
}

void Flow::Work(Job& job) {
  Group& group = job.group_;
  const std::uint64_t most = MostInFlight(group.path);
  if (!job.prepared_ && NearItsTurn(job)) {
    job.prepared_ = true;
    job.Prepare();
  }
  const std::uint64_t allowance = job.seat_ ? board_->AllowanceOf(*job.seat_) : most;
  while (job.awake_ && job.in_flight_bytes_ < job.OwnShareOf(allowance) && HasRoom(group)) {
    job.Step();
  }
  group.scarce |= job.awake_ && job.in_flight_bytes_ >= job.OwnShareOf(allowance);
  const bool held = job.awake_ && job.in_flight_bytes_ >= allowance;
  if (job.awake_ && job.in_flight_bytes_ == 0) {
    // Only claims that show life can hold it.
    NoteWaiting(job, held ? loop_.Now() : group.moved_at);
    if (held && job.seat_) job.OnHeld(board_->ClaimedAhead(*job.seat_));
  }
  if (!job.seat_) return;
  Publish(job, held);
  group.doze = std::min(group.doze, held ? DozeOf(job) : kSeatRenewal);
}

bool Flow::HasRoom(const Group& group) const {
  return group.in_flight_bytes < MostInFlight(group.path) && spent_bytes_ < kSpellBytes;
}

void Flow::Promote(Group& group) {
  const Instant overdue = loop_.Now() - kLongestDeference;
  for (auto next = group.jobs.begin(); next != group.jobs.end();) {
    const auto own = next++;
    Job& job = *own->second;
    if (job.place_.first == Generation{} || job.began_at_ > overdue) continue;
    auto entry = group.jobs.extract(own);
    job.place_.first = entry.key().first = Generation{};
    group.jobs.insert(std::move(entry));
    if (job.seat_) job.seat_->generation = Generation{};
  }
}

bool Flow::NearItsTurn(const Job& job) const {
  return !job.seat_ ||
         board_->ClaimedAhead(*job.seat_) < 2 * board_->Budget(job.seat_->traffic) + kNearBytes;
}

void Flow::Publish(Job& job, bool waiting) {
  const std::uint64_t in_flight = job.in_flight_bytes_;
  const std::uint64_t reserved = std::min(in_flight + job.left_bytes_, kMostReservedBytes);
  Board::Claim claim{.bytes = std::max(in_flight, job.OwnShareOf(reserved)),
                     .alive_at = LastLifeOf(job)};
  const auto is_seated = [](const auto& entry) { return entry.second->seat_.has_value(); };
  if (std::ranges::find_if(job.group_.jobs, is_seated)->second == &job)
    claim.on_cards = CardsFor(job.seat_->traffic).own();
  if (waiting) claim.ring_at = in_flight == 0 ? 1 : in_flight + kRingBytes;
  if (waiting) claim.alive_at += DozeOf(job) - kSeatRenewal;
  if (board_->Update(*job.seat_, claim)) return;
  // With no seat to be had, it goes by the allowance of whoever has its old one.
  if (const auto seat = board_->Sit(*job.seat_)) job.seat_ = seat;
}

// A job that is stuck, on a silent node or on slow flash, lets the others pass. One on a slow link
// must not, or they would make it slower still.
Instant Flow::LastLifeOf(const Job& job) const {
  const Instant now = loop_.Now();
  if (job.in_flight_bytes_ == 0) return job.awake_ ? now : job.moved_at_;
  const Duration patience = job.UsualPatience();
  return std::min(now, std::max(job.moved_at_, bytes_moved_at_) + std::max(patience, kClaimLapse) -
                           kClaimLapse);
}

// Whoever wakes finds the claims that have lapsed, and rings for all. So only the next in line need
// look often, and a wake-up costs a busy host as much as a packet does.
Duration Flow::DozeOf(const Job& job) const {
  // A larger job must be awake to connect before its turn, and does far more for each wake-up.
  constexpr std::uint64_t kMostDozingBytes = kMiB;
  if (job.in_flight_bytes_ > 0 || job.traffic_ != Traffic::kPuts ||
      job.total_bytes_ > kMostDozingBytes) {
    return kSeatRenewal;
  }
  const std::uint64_t ahead = board_->ClaimedAhead(*job.seat_);
  const std::uint64_t before_its_turn = ahead - std::min(ahead, board_->Budget(job.traffic_));
  const std::uint64_t places = before_its_turn / (job.total_bytes_ + 1);
  return kSeatRenewal * std::min<std::int64_t>(1 + places, kLongestDoze / kSeatRenewal);
}

void Flow::RenewLater() {
  std::optional<Duration> doze;
  for (const Group& group : seated_) {
    if (group.lacks_seats ? group.seats == 0 : group.jobs.empty()) continue;
    doze = std::min(doze.value_or(kLongestDoze), group.seats > 0 ? group.doze : kSeatRenewal);
  }
  if (!doze) return renewal_.reset();
  if (renewal_ && renewal_at_ <= loop_.Now() + *doze) return;
  renewal_at_ = loop_.Now() + *doze;
  loop_.After(*doze, renewal_.emplace().Guard([this] {
    renewal_.reset();
    ScheduleSeated();
  }));
}

void Flow::LookForSeatLater() {
  if (std::exchange(looking_, true)) return;
  loop_.After(kSeatLookPeriod, lifetime_.Guard([this] {
    looking_ = false;
    ScheduleSeated();
  }));
}

Job::InFlight& Job::InFlight::operator=(InFlight&& other) noexcept {
  std::swap(job_, other.job_);
  std::swap(bytes_, other.bytes_);
  return *this;
}

Job::InFlight::~InFlight() {
  if (job_ == nullptr) return;
  job_->in_flight_bytes_ -= bytes_;
  job_->group_.in_flight_bytes -= bytes_;
  job_->group_.freed_bytes += bytes_;
  job_->moved_at_ = job_->flow_.loop_.Now();
  job_->flow_.Schedule(job_->group_);
}

Job::Job(Flow& flow, Traffic traffic, Generation generation, std::uint64_t bytes,
         std::shared_ptr<Errand> errand)
    : flow_(flow),
      errand_(std::move(errand)),
      traffic_(traffic),
      group_(bytes >= flow.least_seated_bytes_ ? flow.seated_[static_cast<std::size_t>(traffic)]
                                               : flow.unseated_),
      place_(generation, flow.next_serial_++),
      total_bytes_(bytes),
      left_bytes_(bytes),
      began_at_(flow.loop_.Now()),
      moved_at_(began_at_) {
  group_.jobs.emplace(place_, this);
  if (&group_ != &flow.unseated_ && !group_.lacks_seats) flow.Seat(*this);
  Wake();
}

void Job::NoteReached() {
  group_.unreached_at = Instant::min();
  if (seat_) flow_.board_->NoteEnded(traffic_, /*reached=*/true);
}

// A get that fails begins again, so the sound nodes' bytes must not put its timeout off for ever.
// One that ran for long keeps them, or it would have no time for another try.
void Job::NoteUnreached() {
  const Instant now = group_.unreached_at = flow_.loop_.Now();
  if (seat_) flow_.board_->NoteEnded(traffic_, /*reached=*/false);
  if (traffic_ != Traffic::kPuts && turn_ && turn_->began_at + kFailureMemory > now) {
    errand_->TakeBackTo(turn_->errand_moved_at);
  }
}

bool Job::AmongFailures() const {
  const bool queues = &group_ != &flow_.unseated_ && flow_.board_;
  return group_.unreached_at + kFailureMemory > flow_.loop_.Now() ||
         (queues && flow_.board_->HasFailedWithin(traffic_, kFailureMemory));
}

void Job::Retire() {
  group_.jobs.erase(place_);
  LeaveSeat();
  const auto is_empty = [](const Flow::Group& group) { return group.jobs.empty(); };
  if (std::ranges::all_of(flow_.seated_, is_empty)) flow_.renewal_.reset();
}

void Job::LeaveSeat() {
  if (!seat_) return;
  flow_.board_->Leave(*std::exchange(seat_, std::nullopt));
  --group_.seats;
  group_.has_news = true;
  flow_.Schedule(group_);
}

std::uint64_t Job::OwnShareOf(std::uint64_t bytes) const {
  if (!shares_ || !seat_) return bytes;
  return std::min(bytes, std::max(flow_.board_->EvenShare(seat_->traffic), kLeastEvenShareBytes));
}

void Job::Wake() {
  awake_ = true;
  flow_.Schedule(group_);
}

void Job::GoFirst() {
  goes_first_ = true;
  if (seat_) seat_->first = true;
}

void Job::Lead() {
  if (seat_) seat_->leads = true;
}

// On a long path, the round trips that this adds would cost more than fewer requests save.
void Job::Gather() {
  constexpr Duration kLongPath = 10ms;
  if (seat_ && group_.path < kLongPath) seat_->gathers = true;
}

Duration Job::UsualPatience() const {
  return seat_ ? kWaitsUntilStuck * flow_.board_->UsualWait(seat_->traffic) : Duration();
}

double Job::HostBytesIn(Duration span) const {
  const std::chrono::duration<double> waited = flow_.loop_.Now() - seated_at_;
  if (!seat_ || waited <= 0s) return 0;
  return static_cast<double>(flow_.board_->Moved(traffic_) - moved_before_) * (span / waited);
}

Job::InFlight Job::Take(std::uint64_t bytes) {
  queueing_.End();
  if (errand_ && !turn_) turn_ = {flow_.loop_.Now(), errand_->moved_at()};
  left_bytes_ -= std::min(left_bytes_, bytes);
  bytes = std::max(bytes, kLeastShareBytes);
  in_flight_bytes_ += bytes;
  group_.in_flight_bytes += bytes;
  moved_at_ = flow_.loop_.Now();
  Spend(bytes);
  return {*this, bytes};
}

std::uint64_t Job::StepBytes() const {
  return seat_ ? flow_.board_->Budget(seat_->traffic) : kSpellBytes;
}

void Job::NoteAsked(NodeId node) {
  if (seat_) flow_.board_->NoteAsked(node);
}

std::optional<wire::WayBack> Job::WayBackFrom(NodeId node) const {
  return seat_ ? flow_.board_->PathTo(node).TakeWayBack() : std::nullopt;
}

void Job::NoteMoved() {
  progressed_at_ = group_.moved_at = flow_.loop_.Now();
  if (errand_) errand_->NoteMoved(group_.moved_at);
}

std::optional<Delay> Job::NoteAnswer(NodeId node, std::uint64_t bytes, const Answer& answer) {
  if (Succeeded(answer)) NoteMoved();
  if (seat_ && Succeeded(answer)) flow_.board_->CountMoved(traffic_, bytes);
  if (!seat_ || !answer) return std::nullopt;
  if (answer->from_this_host) flow_.board_->NoteOnThisHost(node);
  std::optional<Delay> delay = flow_.board_->NoteAnswered(traffic_, node, *answer);
  if (!delay) return delay;
  group_.path = delay->path;
  // A node's line holds up no rank, since repair waits there for turns of its own.
  delay->queued += (delay->queued - answer->round_trip->in_line) * (TimesShorter(deference_) - 1);
  const Duration rest = flow_.board_->Adapt(seat_->traffic, std::max(bytes, kLeastShareBytes),
                                            *delay, group_.scarce, answer->card);
  if (rest == 0s) return delay;
  flow_.loop_.After(
      rest, flow_.lifetime_.Guard([&flow = flow_, &group = group_] { flow.Schedule(group); }));
  return delay;
}

}  // namespace sluice::transfer
