// Runs a session for the threads of somebody else's program.
//
// A blocked caller runs the loop itself, which saves two thread switches a call and keeps its data
// in its own cache. The background thread runs it only for non-blocking calls, and the keeper to
// renew leases. The former has a low priority, so it gives the loop up to any caller that waits.
#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>

#include <boost/intrusive/list.hpp>

#include "client/closed_clients.h"
#include "client/run_names.h"
#include "client/session.h"
#include "client/subscribed_ranks.h"
#include "io/event_loop.h"
#include "io/shortage.h"
#include "io/threads.h"
#include "io/uncancellable.h"
#include "sluice/client.h"

namespace sluice::client {

enum class Mode : std::uint8_t {
  kBlocking,
  kBackground,
  // In the background, but more of its kind are likely to follow, so no thread is woken to run it
  // until they stop coming, or the program makes any other call. See journal/batched-puts.md.
  kLingering,
};

class Driver {
 public:
  static tl::unexpected<Error> Cancelled() { return Fail(Code::kCancelled, "cancelled"); }

  struct Group;

  // What a caller and the loop share about one call.
  struct Slot : boost::intrusive::list_base_hook<
                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    virtual ~Slot() = default;
    virtual void Spoil(Error why) = 0;

    Mode mode = Mode::kBlocking;
    std::weak_ptr<Group> group;
    std::unique_ptr<Operation> operation;  // on the loop
    bool ended = false;                    // on the loop
    std::atomic<bool> done = false;        // set under the mutex
  };
  template <class T>
  struct Outcome : Slot {
    void Spoil(Error why) override { result = Fail(std::move(why)); }

    Result<T> result = Cancelled();  // Read it once the call is done.
  };

  // Lingering calls that run as one, until any of them is cancelled. It begins or ends each of
  // them.
  struct Group : Outcome<void> {
    virtual void Start() = 0;
    virtual void Disband() = 0;
  };

  [[nodiscard]] static Result<std::shared_ptr<Driver>> Create(ClientOptions options);
  Driver(std::unique_ptr<io::EventLoop> loop, ClientOptions options);
  ~Driver();

  // `make(session, tries)` runs on the loop, and returns one of the session's calls. If this
  // throws, the call has not begun.
  template <class T, class Make>
  std::shared_ptr<Outcome<T>> Start(Mode mode, Timeout timeout, Make make) {
    auto slot = std::make_shared<Outcome<T>>();
    slot->mode = mode;
    Launch(mode,
           [this, slot, timeout, make = std::move(make)]() mutable { Begin(slot, timeout, make); });
    return slot;
  }

  // For a lingering call. `join(last)` is given the group that was the last to linger, or null, and
  // returns the one that the call has joined, or null. False if there is none.
  template <class Join>
  bool LingerInGroup(Join join) {
    const io::Uncancellable uncancellable;
    const Lock lock(mutex_);
    const std::shared_ptr<Group> group = join(last_group_);
    if (!group) return false;
    if (group != last_group_) lingering_.emplace_back([group] { group->Start(); });
    last_group_ = group;
    NoteLingering();
    return true;
  }

  // These three are for the loop. `done` is called with the slot's result set, and must end it.
  template <class T, class Make, class Done>
  void Begin(const std::shared_ptr<Outcome<T>>& slot, Timeout timeout, Make& make, Done done) {
    auto operation = session_->Run<T>(
        timeout, [&](Tries& tries) { return make(*session_, tries); },
        [slot, done](Result<T> result) {
          slot->result = std::move(result);
          done(*slot);
        });
    if (slot->ended) return;
    slot->operation = std::move(operation);
    running_.push_back(*slot);
  }
  template <class T, class Make>
  void Begin(const std::shared_ptr<Outcome<T>>& slot, Timeout timeout, Make& make) {
    Begin(slot, timeout, make, [this](Slot& ended) { End(ended); });
  }
  void End(Slot& slot);

  template <class T, class Make>
  Result<T> Run(Timeout timeout, Make make) {
    const auto slot = Start<T>(Mode::kBlocking, timeout, std::move(make));
    Wait(slot);
    return std::move(slot->result);
  }

  [[nodiscard]] const std::string& cluster_file() const { return cluster_file_; }
  [[nodiscard]] const std::string& cluster_id() const { return cluster_id_; }
  // The name of the run that its unnamed writers are.
  [[nodiscard]] const std::string& lone_name() const { return lone_name_; }
  // As CountClosedClients, when it was made.
  [[nodiscard]] std::uint64_t closed_before() const { return closed_before_; }
  [[nodiscard]] SubscribedRanks& subscribed_ranks() { return subscribed_ranks_; }
  [[nodiscard]] bool Done(const Slot& slot);
  // If the program interrupts the wait, it cancels the call and returns false. The wait also
  // ends once the loop has set `enough`.
  bool Wait(const std::shared_ptr<Slot>& slot, const std::atomic<bool>& enough = false);
  [[nodiscard]] bool Interrupted() const { return interrupted_ && interrupted_(); }
  void Cancel(const std::shared_ptr<Slot>& slot);
  // A forked child has none of the threads, and must leave the parent's connections alone.
  [[nodiscard]] bool Forked() const;
  // Runs `task(session)` on the loop soon, without waiting. Like Cancel, it never throws.
  template <class Task>
  void Tell(Task task) {
    if (Forked()) return;
    Post([this, task = std::move(task)] { task(*session_); });
    NoteTold();
  }

 private:
  using Lock = std::unique_lock<std::mutex>;

  template <class Task>
  void Post(Task task) {
    const io::Uncancellable uncancellable;
    const io::Shortage::Scope scope(&shortage_);
    if (lingers_) {
      const Lock lock(mutex_);
      PostLingering();
    }
    if (!shortage_.struck()) io::Survive([&] { loop_->Post(std::move(task)); });
    if (shortage_.struck()) loop_->Wake();
  }
  void Linger(io::Task task);
  // The caller has the lock, for these three. The last gives how long they may yet linger.
  void NoteLingering();
  void PostLingering();
  Duration PostLingeringIfDue();
  void NoteTold();
  void Launch(Mode mode, io::Task task);
  // False if interrupted.
  bool Await(Slot& slot, bool interruptible, const std::atomic<bool>& enough = false);
  void Drive(Lock& lock, Duration limit);
  // After a shortage, it instead cancels every call for good, and returns false.
  bool Turn(Duration limit);
  // Wakes the thread that has work to do, if either has. The caller has the lock.
  void HandOver();
  // The background thread runs non-blocking calls, at a low priority. The keeper does the little
  // that an idle client must do on time, at the program's own.
  void RunInBackground();
  void KeepLeases();
  // The keeper cannot take the loop from a thread that is held in the middle of a turn.
  void NotePeriodInTurn(Lock& lock, Instant now);
  void RenewUntilTurnEnds(Lock& lock);

  std::string cluster_file_;
  io::Shortage shortage_;
  std::unique_ptr<io::EventLoop> loop_;
  std::unique_ptr<Session> session_;
  boost::intrusive::list<Slot, boost::intrusive::constant_time_size<false>>
      running_;  // on the loop
  std::function<bool()> interrupted_;
  int pid_;
  std::string cluster_id_;
  std::string lone_name_ = DrawLoneName();
  const std::uint64_t closed_before_ = CountClosedClients();
  SubscribedRanks subscribed_ranks_;

  std::mutex mutex_;
  std::condition_variable progress_;  // A call is done, or the loop is free.
  std::condition_variable background_work_;
  std::condition_variable keeper_work_;
  bool driving_ = false;
  bool told_ = false;
  bool awaiting_pong_ = false;
  bool stopping_ = false;
  bool broken_ = false;  // The loop runs no more, and touches no caller's memory.
  std::size_t background_calls_ = 0;
  std::size_t blocked_callers_ = 0;
  std::vector<io::Task> lingering_;  // They are not yet among the background calls.
  std::size_t lingering_calls_ = 0;
  std::shared_ptr<Group> last_group_;  // If it is the last of them.
  std::atomic<bool> lingers_ = false;  // Whether there are any.
  bool polled_ = false;  // The program has asked after a call, since the last of them.
  Instant first_lingered_at_;
  Instant last_lingered_at_;
  Instant turned_at_;
  int periods_in_turn_ = 0;  // The keeper's that have ended, so a suspension counts as one.
  std::shared_ptr<const WayToVoters> way_to_voters_;
  HostVoice::ForKeeper voice_;
  bool starved_ = false;
  Instant starved_until_;
  io::Thread background_;
  io::Thread keeper_;
};

}  // namespace sluice::client
