#include "transfer/flow/flow.h"

#include <algorithm>

#include "base/codec.h"
#include "io/shortage.h"

namespace sluice::transfer {
namespace {

// What a job keeps from those behind it, beyond what it has in flight. One thread may be unable to
// fill a link, so the rest of a large budget goes to the next ranks.
constexpr std::uint64_t kMostReservedBytes = 2 * kMiB;
// A job that still awaits answers is woken for no less room than this.
constexpr std::uint64_t kRingBytes = kMiB;
// A job prepares when the claims ahead of it are down to two budgets and this. If all prepared at
// once, their handshakes would hold up the first ones' bytes.
constexpr std::uint64_t kNearBytes = 8 * kMostReservedBytes;
// Small requests count as this much, which bounds their number, and so the busy connections.
constexpr std::uint64_t kLeastShareBytes = 32 * kKiB;
// After this much work the loop gets to see to replies and control messages.
constexpr std::uint64_t kSpellBytes = 2 * kMiB;
// Repair aims for a queue this many times shorter than ranks do, so it gives way while they put or
// get, and fills the time in between. See journal/repair-under-load.md.
constexpr int kRepairDeference = 6;

// A job lets those of older steps pass for this long. Ever new ones would otherwise shut it out.
constexpr Duration kLongestDeference = 1s;

// Bounds a client's memory. On a long path it is what one thread can move in a round trip.
std::uint64_t MostInFlight(Duration path) {
  constexpr std::uint64_t kBytesPerMillisecond = 2 * kMiB;
  return std::clamp<std::uint64_t>(path / 1ms * kBytesPerMillisecond, 8 * kMiB, 64 * kMiB);
}

// Only those who hold the key can guess it.
std::string BoardName(const wire::Credentials& credentials) {
  Bytes secret = Encode(credentials.cluster_id);
  secret.insert(secret.end(), credentials.key.begin(), credentials.key.end());
  return fmt::format("{:016x}", DigestOf(secret).low);
}

}  // namespace

Flow::Flow(io::Loop& loop, const wire::Credentials& credentials)
    : loop_(loop), board_name_(BoardName(credentials)) {}

Duration Flow::ExpectedWait(NodeId node) const {
  return board_ ? board_->ExpectedWait(node) : Duration();
}

AddressBook Flow::addresses() const { return board_ ? board_->addresses() : AddressBook(); }

std::optional<Board::Seat> Flow::Sit(Traffic traffic, Generation generation, std::uint64_t bytes) {
  if (bytes < least_seated_bytes_) return std::nullopt;
  if (!board_) board_.emplace(loop_, board_name_, [this] { ScheduleSeated(); });
  RenewLater();
  return board_->Sit(traffic, generation, bytes);
}

void Flow::Schedule(Group& group) {
  if (std::exchange(group.due, true)) return;
  io::Survive([&] { loop_.Post(lifetime_.Guard([this, &group] { Work(group); })); });
}

void Flow::ScheduleSeated() {
  for (Group& group : seated_) {
    if (!group.jobs.empty()) Schedule(group);
  }
}

void Flow::Work(Group& group) {
  const bool seated = &group != &unseated_;
  const auto traffic = static_cast<Traffic>(seated ? &group - seated_.data() : 0);
  Promote(group);
  if (seated) {
    for (const auto& [place, job] : group.jobs) Publish(*job, false);
    board_->Allot(traffic);
    group.scarce = board_->Claimed(traffic) >= board_->Budget(traffic);
  }

  spent_bytes_ = 0;
  const std::uint64_t most = MostInFlight(group.path);
  for (const auto& [place, job] : group.jobs) {
    const std::uint64_t allowance = seated ? board_->AllowanceOf(*job->seat_) : most;
    if (!job->prepared_ && NearItsTurn(*job)) {
      job->prepared_ = true;
      job->Prepare();
    }
    while (job->awake_ && job->in_flight_bytes_ < allowance && group.in_flight_bytes < most &&
           spent_bytes_ < kSpellBytes) {
      job->Step();
    }
    const bool held = job->awake_ && job->in_flight_bytes_ >= allowance;
    group.scarce |= held;
    if (seated) Publish(*job, held);
  }
  group.due = false;
  if (spent_bytes_ >= kSpellBytes) Schedule(group);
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
  Board::Claim claim{
      .bytes = std::max(in_flight, std::min(in_flight + job.left_bytes_, kMostReservedBytes)),
      // A job that is stuck, on a silent node or on slow flash, lets the others pass.
      .alive_at = in_flight == 0 && job.awake_ ? loop_.Now() : job.moved_at_};
  if (waiting) claim.ring_at = in_flight == 0 ? 1 : in_flight + kRingBytes;
  if (board_->Update(*job.seat_, claim)) return;
  // With no seat to be had, it goes by the allowance of whoever has its old one.
  if (const auto seat = board_->Sit(job.seat_->traffic, job.seat_->generation, job.seat_->bytes)) {
    job.seat_ = seat;
  }
}

void Flow::RenewLater() {
  if (std::exchange(renewing_, true)) return;
  loop_.After(kSeatRenewal, lifetime_.Guard([this] {
    renewing_ = false;
    ScheduleSeated();
    if (std::ranges::any_of(seated_, [](const Group& group) { return !group.jobs.empty(); })) {
      RenewLater();
    }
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
  job_->moved_at_ = job_->flow_.loop_.Now();
  job_->flow_.Schedule(job_->group_);
}

Job::Job(Flow& flow, Traffic traffic, Generation generation, std::uint64_t bytes)
    : flow_(flow),
      seat_(flow.Sit(traffic, generation, bytes)),
      group_(seat_ ? flow.seated_[static_cast<std::size_t>(traffic)] : flow.unseated_),
      place_(generation, flow.next_serial_++),
      total_bytes_(bytes),
      left_bytes_(bytes),
      began_at_(flow.loop_.Now()),
      moved_at_(began_at_) {
  group_.jobs.emplace(place_, this);
  Wake();
  if (seat_) flow.Publish(*this, false);  // At once, or those who arrive next would pass it.
}

void Job::Retire() {
  group_.jobs.erase(place_);
  if (!seat_) return;
  flow_.board_->Leave(*seat_);
  flow_.Schedule(group_);
}

void Job::Wake() {
  awake_ = true;
  flow_.Schedule(group_);
}

Job::InFlight Job::Take(std::uint64_t bytes) {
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

void Job::NoteAnswer(NodeId node, std::uint64_t bytes, const Answer& answer) {
  if (!seat_ || !answer) return;
  std::optional<Delay> delay = flow_.board_->NoteAnswered(node, answer->round_trip);
  if (!delay) return;
  group_.path = delay->path;
  if (seat_->traffic == Traffic::kRepairs) delay->queued *= kRepairDeference;
  const Duration rest =
      flow_.board_->Adapt(seat_->traffic, std::max(bytes, kLeastShareBytes), *delay, group_.scarce);
  if (rest == 0s) return;
  flow_.loop_.After(
      rest, flow_.lifetime_.Guard([&flow = flow_, &group = group_] { flow.Schedule(group); }));
}

}  // namespace sluice::transfer
