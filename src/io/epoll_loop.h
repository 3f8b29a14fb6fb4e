// The loop as its sockets see it. Internal to this layer.
//
// Each socket is registered once, edge-triggered, and remembers for itself whether it can be read
// or written. A message thus costs one read or write, and a share of one epoll_wait.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <map>
#include <mutex>

#include <boost/intrusive/list.hpp>

#include "io/descriptor.h"
#include "io/errand.h"
#include "io/event_loop.h"
#include "io/lending.h"
#include "io/own_cards.h"

namespace sluice::io {

// A socket's owner. It leaves the loop's queues when it is destroyed.
class Watcher {
 public:
  // `events` are epoll's, or none after EpollLoop::ServeAgain.
  virtual void Serve(std::uint32_t events) = 0;
  virtual void Flush() {}
  // In place of Flush: all that it has to send, if that is a short reply. Otherwise null.
  virtual std::shared_ptr<Errand> Delegate() { return nullptr; }

 protected:
  ~Watcher() = default;
  [[nodiscard]] bool gives_way() const { return gives_way_; }

 private:
  friend class EpollLoop;
  using Hook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  Hook to_serve_;
  Hook to_flush_;
  std::uint32_t events_ = 0;
  bool gives_way_ = false;
  Instant waits_since_;  // If it gives way, and is to be served.
};

// Tasks on their way to a loop. Other threads may share it, and outlive the loop.
class Mailbox {
 public:
  explicit Mailbox(Descriptor bell) : bell_(std::move(bell)) {}

  void Post(Task task);
  void Ring();
  // False if tasks are waiting. Otherwise the next Post rings the bell, until NoteAwake.
  [[nodiscard]] bool AllowSleep();
  void NoteAwake();
  void TakeInto(std::vector<Task>& empty);

 private:
  Descriptor bell_;
  std::mutex mutex_;
  std::vector<Task> tasks_;
  bool asleep_ = false;
};

class EpollLoop final : public EventLoop {
 public:
  EpollLoop(Descriptor epoll, Descriptor bell);
  ~EpollLoop() override;

  [[nodiscard]] Instant Now() const override { return std::chrono::steady_clock::now(); }
  std::uint64_t Random() override;
  void Post(Task task) override { mailbox_->Post(std::move(task)); }
  using Loop::After;
  void After(Duration delay, Task task) override;
  std::unique_ptr<Channel> ConnectFrom(const std::string& own, const Address& address) override;
  const std::vector<OwnCard>& Cards() override;
  void SendNow() override;
  std::unique_ptr<Neighbours> Meet(std::string_view name, std::size_t bytes, Task on_ring) override;
  void Run() override;
  void Stop() override;
  void RunOnce(Duration limit) override;
  void Wake() override { mailbox_->Ring(); }
  void LendFrom(const MappedFile& file) override { lender_ = &file; }
  void StayAwakeWhenBusy(std::vector<EventLoop*> data_loops) override;
  void LeaveRepliesTo(std::vector<Loop*> senders) override { senders_ = std::move(senders); }
  [[nodiscard]] Instant LastLargeBody() const override { return last_large_body_; }

  // False, with errno set, if the kernel refuses. From any thread.
  [[nodiscard]] bool Watch(const Descriptor& socket, Watcher& watcher,
                           std::uint32_t events = EPOLLIN | EPOLLOUT | EPOLLRDHUP);
  // Closing is not enough: a forked child may hold the socket open.
  void Unwatch(const Descriptor& socket);
  // In the next turn, after the others have had theirs.
  void ServeAgain(Watcher& watcher);
  // These two are as Channel::GiveWay and Channel::WaitForShare.
  void ServeLast(Watcher& watcher);
  [[nodiscard]] Duration WaitOf(const Watcher& watcher) const;
  // Whether the watcher being served should leave the rest for later. Only once some give way.
  [[nodiscard]] bool IsSliceOver() const { return shares_turns_ && Now() >= slice_ends_at_; }
  // Before the loop next sleeps or returns.
  void FlushSoon(Watcher& watcher);
  void NoteLargeBody() { last_large_body_ = Now(); }

  [[nodiscard]] const std::shared_ptr<Mailbox>& mailbox() const { return mailbox_; }
  [[nodiscard]] const MappedFile* lender() const { return lender_; }
  // Closed at the end of each turn.
  [[nodiscard]] Pipe& pipe() { return pipe_; }
  // For the watcher being served, until it returns.
  [[nodiscard]] ByteSpan scratch() { return scratch_; }

 private:
  template <Watcher::Hook Watcher::*kHook>
  using Queue =
      boost::intrusive::list<Watcher, boost::intrusive::member_hook<Watcher, Watcher::Hook, kHook>,
                             boost::intrusive::constant_time_size<false>>;

  struct Timer {
    std::optional<std::weak_ptr<const bool>> urgent;  // See Guarded.
    Task task;
  };

  void AfterIf(std::weak_ptr<const bool>&& urgent, Duration delay, Task task) override;
  void AddTimer(Duration delay, Timer timer);
  // Drops those of the first timers that would do nothing.
  void DropEndedTimers();
  [[nodiscard]] Duration UntilUrgentTimer() const;
  void Poll(Duration limit);
  // Both return how many events have come.
  int Await(std::span<epoll_event> events, Duration limit);
  int Collect(std::span<epoll_event> events, Duration limit);
  void NoteEvents(std::span<const epoll_event> events);
  void ServeSockets();
  void ServeThoseThatGiveWay();
  void RunTimers();
  void RunTasks();
  void ShareOut(std::vector<std::shared_ptr<Errand>> errands);

  Descriptor epoll_;
  std::shared_ptr<Mailbox> mailbox_;
  const MappedFile* lender_ = nullptr;
  Pipe pipe_;
  Queue<&Watcher::to_serve_> to_serve_;
  Queue<&Watcher::to_serve_> to_serve_last_;
  bool shares_turns_ = false;
  Instant slice_ends_at_;
  Queue<&Watcher::to_flush_> to_flush_;
  std::multimap<Instant, Timer> timers_;
  std::vector<Task> running_;
  bool stopped_ = false;
  bool stays_awake_ = false;
  std::vector<EventLoop*> data_loops_;
  std::vector<Loop*> senders_;
  std::atomic<Instant> last_large_body_ = Instant::min();
  Duration last_wait_ = Duration::max();
  Bytes scratch_ = Bytes(64 * kKiB);
  std::array<std::uint64_t, 32> entropy_{};
  std::size_t entropy_left_ = 0;
  std::optional<std::vector<OwnCard>> cards_;
};

}  // namespace sluice::io
