// Flow control: which transfers may move bytes now.
//
// Its unit is the host. A host's hundred ranks all put at the same moment, each on a dozen
// connections, and TCP lets every connection burst. Left alone they overflow the queues on the way,
// and the step waits for retransmissions. So they queue for one budget: see board.h and budget.h.
#pragma once

#include <map>

#include "io/loop.h"
#include "io/timeline.h"
#include "transfer/flow/answer.h"
#include "transfer/flow/board.h"
#include "transfer/jobs/errand.h"
#include "transfer/jobs/transfer.h"

namespace sluice::transfer {

class Job;

// From this size up, a request costs the network more by its bytes than by being one more message.
constexpr std::uint32_t HeavyBytes(const StripePolicy& policy) {
  return std::min<std::uint32_t>(128 * kKiB, policy.max_fragment_bytes / 2);
}

// Runs the jobs of one DataPath.
class Flow {
 public:
  Flow(io::Loop& loop, const wire::Credentials& credentials);

  // A job that is not heavy does not queue.
  void SetPolicy(const StripePolicy& policy) { least_seated_bytes_ = HeavyBytes(policy); }

  // See Board::ExpectedWait. Zero until there has been a job large enough to queue.
  [[nodiscard]] Duration ExpectedWait(NodeId node) const;
  // The host's. Until then it is one that keeps nothing.
  [[nodiscard]] AddressBook addresses() const;
  [[nodiscard]] const std::string& board_name() const { return board_name_; }
  [[nodiscard]] DuplexLoads& cards() { return cards_; }
  // Some request or answer has come further on its way, though it is not whole yet.
  void NoteBytesUnderWay() { bytes_moved_at_ = loop_.Now(); }

 private:
  friend Job;

  // The jobs that share a bound on this process's memory: those of one kind of traffic that
  // queue, or all that are too small for that.
  struct Group {
    std::map<std::pair<Generation, std::uint64_t>, Job*> jobs;  // In the order of the queue.
    std::size_t seats = 0;
    bool lacks_seats = false;  // So some jobs do nothing but wait for one.
    std::uint64_t in_flight_bytes = 0;
    std::uint64_t freed_bytes = 0;  // Since the last allotment,
    bool has_news = false;          // and whether it has been rung, renewed or left by a job.
    Duration path{};                // Of the last answer.
    bool scarce = false;            // The host's jobs wanted all of their budget at the last look.
    bool due = false;
    Duration doze = kSeatRenewal;  // The least of its seats', as of the last look.
    Instant moved_at = Instant::min();
    // When a job last failed to reach its nodes, if none has succeeded since.
    Instant unreached_at = Instant::min();
    Instant visited_all_at = Instant::min();
  };

  void Seat(Job& job);
  void SeatWaiting(Group& group);
  // Those that it waits behind moved at that time.
  static void NoteWaiting(Job& job, Instant moved_at);
  void Schedule(Group& group);
  void ScheduleSeated();
  void Work(Group& group);
  [[nodiscard]] bool IsWorthAllotting(const Group& group, Traffic traffic) const;
  void Allot(Group& group, Traffic traffic);
  void Work(Job& job);
  [[nodiscard]] bool HasRoom(const Group& group) const;
  // Counts the jobs that have waited long as being of the oldest step.
  void Promote(Group& group);
  [[nodiscard]] bool NearItsTurn(const Job& job) const;
  [[nodiscard]] CardLoads& CardsFor(Traffic traffic) {
    return traffic == Traffic::kPuts ? cards_.out : cards_.in;
  }
  void Publish(Job& job, bool waiting);
  [[nodiscard]] Instant LastLifeOf(const Job& job) const;
  // How long a job that is held may sleep, unless it is rung.
  [[nodiscard]] Duration DozeOf(const Job& job) const;
  void RenewLater();
  void LookForSeatLater();

  io::Loop& loop_;
  std::string board_name_;
  std::optional<Board> board_;
  std::array<Group, kTrafficKinds> seated_;
  Group unseated_;
  DuplexLoads cards_;
  std::uint64_t least_seated_bytes_ = 0;
  std::uint64_t next_serial_ = 0;
  std::uint64_t spent_bytes_ = 0;
  Instant bytes_moved_at_ = Instant::min();
  std::optional<io::Lifetime> renewal_;  // While one is due,
  Instant renewal_at_;                   // at this time.
  bool looking_ = false;
  io::Lifetime lifetime_;
};

// A transfer that works in small steps, while it is awake and has room. It starts awake.
class Job : public Transfer {
 public:
  // Bytes in flight, until destroyed. It must not outlive its job.
  class InFlight {
   public:
    InFlight() = default;
    InFlight(InFlight&& other) noexcept { *this = std::move(other); }
    InFlight& operator=(InFlight&& other) noexcept;
    ~InFlight();

   private:
    friend Job;
    InFlight(Job& job, std::uint64_t bytes) : job_(&job), bytes_(bytes) {}

    Job* job_ = nullptr;
    std::uint64_t bytes_ = 0;
  };

  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  ~Job() override { Retire(); }

  // About as many as it moves in all.
  [[nodiscard]] std::uint64_t total_bytes() const { return total_bytes_; }

  // As Errand::moved_at, but of this job alone. At first it is when the job began.
  [[nodiscard]] Instant progressed_at() const { return progressed_at_; }

  // How long it may go without an answer before it counts as stuck. 0 with no seat.
  [[nodiscard]] Duration UsualPatience() const;

  // It has so many left to move after all.
  void Expect(std::uint64_t bytes) { left_bytes_ = bytes; }
  // For a new job that takes up one whose turn had come.
  void GoFirst();
  // It takes the place of the first of its step in the queue.
  void Lead();
  // See Board::Seat.
  void Gather();
  // The most that one Step should take.
  [[nodiscard]] std::uint64_t StepBytes() const;
  // As many as its host moves in that time, at the pace kept since it sat down. 0 with no seat.
  [[nodiscard]] double HostBytesIn(Duration span) const;

  // Whether a job of its kind on this host has lately failed to reach its nodes, and none has
  // succeeded since.
  [[nodiscard]] bool AmongFailures() const;

  // For each request that it makes. `bytes` are those that the request and its answer carried.
  void NoteAsked(NodeId node);
  [[nodiscard]] std::optional<wire::WayBack> WayBackFrom(NodeId node) const;
  void NoteMoved();
  // Gives the request's delay, if the job has a seat and that is known.
  std::optional<Delay> NoteAnswer(NodeId node, std::uint64_t bytes, const Answer& answer);

 protected:
  // It expects to move about `bytes`.
  Job(Flow& flow, Traffic traffic, Generation generation, std::uint64_t bytes,
      std::shared_ptr<Errand> errand = nullptr);

  // For a job whose thread cannot fill the link. It then takes only an even share of the budget, so
  // that many of the host's ranks work at once.
  void ShareWithAll(bool shares) { shares_ = shares; }

  void GiveWayToRanks(Deference deference) { deference_ = deference; }
  void Wake();
  void Sleep() { awake_ = false; }

  // For Step. It never refuses, so the last step within an allowance may overshoot it.
  [[nodiscard]] InFlight Take(std::uint64_t bytes);
  // For a Step that works on bytes without sending them.
  void Spend(std::uint64_t bytes) { flow_.spent_bytes_ += bytes; }

  // The caller's code runs in a task of its own, where it is free to destroy anything.
  template <class T>
  void Report(DataPath::Done<T> done, std::type_identity_t<Result<T>> result) {
    Sleep();
    left_bytes_ = 0;
    if (result) {
      NoteReached();
    } else if (result.error().code == Code::kUnavailable) {
      NoteUnreached();
    }
    LeaveSeat();
    flow_.Schedule(group_);
    flow_.loop_.Post(
        lifetime_.Guard([done = std::move(done), result = std::move(result)]() mutable {
          done(std::move(result));
        }));
  }

 private:
  friend Flow;

  // Starts about one fragment's worth of work, or goes to sleep. It destroys no job.
  virtual void Step() = 0;
  // Called once, shortly before its first Step.
  virtual void Prepare() {}
  // Called now and then while it has nothing in flight, and waits behind so many bytes.
  virtual void OnHeld(std::uint64_t /*bytes_ahead*/) {}

  void NoteReached();
  void NoteUnreached();
  void Retire();
  void LeaveSeat();
  // Of `bytes` that the queue would let it have.
  [[nodiscard]] std::uint64_t OwnShareOf(std::uint64_t bytes) const;

  Flow& flow_;
  std::shared_ptr<Errand> errand_;
  Traffic traffic_;
  std::optional<Board::Seat> seat_;
  Flow::Group& group_;
  std::pair<Generation, std::uint64_t> place_;  // in the group
  std::uint64_t total_bytes_;
  std::uint64_t left_bytes_;
  std::uint64_t in_flight_bytes_ = 0;
  io::Span queueing_{"queue"};
  Instant began_at_;
  Instant moved_at_;
  Instant progressed_at_ = began_at_;
  struct Turn {
    Instant began_at;
    Instant errand_moved_at;
  };
  std::optional<Turn> turn_;
  Deference deference_ = Deference::kNone;
  Instant seated_at_;
  std::uint64_t moved_before_ = 0;  // The host's count then.
  bool goes_first_ = false;
  bool awake_ = false;
  bool prepared_ = false;
  bool shares_ = false;
  io::Lifetime lifetime_;
};

}  // namespace sluice::transfer
