#include "io/epoll_loop.h"

#include <sched.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "io/host_neighbours.h"
#include "io/shortage.h"
#include "io/tcp_channel.h"

namespace sluice::io {
namespace {

constexpr int kEventsPerTurn = 256;
// Keep "for ever" clear of overflow.
constexpr Duration kLongestSleep = 1h;
constexpr Duration kLongestTimer = 24h * 365 * 100;
// To look further for an urgent one would cost more than a needless waking.
constexpr int kMostTimersPassed = 16;
// Waking a sleeping core costs the sender about as much as the message does, and the receiver more.
constexpr Duration kShortWait = 400us;
// Longer than the lulls between the steps of a stream that fills the cores.
constexpr Duration kPayloadMemory = 50ms;
// Fewer replies than this are not worth waking one more sender for.
constexpr std::size_t kLeastShare = 4;

}  // namespace

void Mailbox::Post(Task task) {
  // Rung under the lock, since the task may be what lets another thread destroy the loop.
  const std::scoped_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  if (std::exchange(asleep_, false)) Ring();
}

void Mailbox::Ring() { eventfd_write(bell_.get(), 1); }

bool Mailbox::AllowSleep() {
  const std::scoped_lock lock(mutex_);
  asleep_ = tasks_.empty();
  return asleep_;
}

void Mailbox::NoteAwake() {
  const std::scoped_lock lock(mutex_);
  asleep_ = false;
}

void Mailbox::TakeInto(std::vector<Task>& empty) {
  const std::scoped_lock lock(mutex_);
  tasks_.swap(empty);
}

Result<std::unique_ptr<EventLoop>> EventLoop::Create() {
  Descriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  Descriptor bell(epoll ? eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK) : -1);
  // Every write to the bell is an edge, so it never needs reading.
  epoll_event rung{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  if (!bell || epoll_ctl(epoll.get(), EPOLL_CTL_ADD, bell.get(), &rung) < 0) {
    return Fail(Code::kSystem, "cannot create an event loop: {}", ErrnoText());
  }
  return std::make_unique<EpollLoop>(std::move(epoll), std::move(bell));
}

EpollLoop::EpollLoop(Descriptor epoll, Descriptor bell)
    : epoll_(std::move(epoll)), mailbox_(std::make_shared<Mailbox>(std::move(bell))) {}

EpollLoop::~EpollLoop() {
  // Tasks may own channels, which need the loop, and destroying one task may post another.
  do {
    running_.clear();
    std::exchange(timers_, {});
    mailbox_->TakeInto(running_);
  } while (!running_.empty() || !timers_.empty());
}

std::uint64_t EpollLoop::Random() {
  if (entropy_left_ == 0) {
    Check(getentropy(entropy_.data(), sizeof entropy_) == 0, "the kernel supplies randomness");
    entropy_left_ = entropy_.size();
  }
  return std::max<std::uint64_t>(entropy_[--entropy_left_], 1);
}

void EpollLoop::After(Duration delay, Task task) {
  AddTimer(delay, {std::nullopt, std::move(task)});
}

void EpollLoop::AfterIf(std::weak_ptr<const bool>&& urgent, Duration delay, Task task) {
  AddTimer(delay, {std::move(urgent), std::move(task)});
}

void EpollLoop::AddTimer(Duration delay, Timer timer) {
  timers_.emplace(Now() + std::clamp<Duration>(delay, 0s, kLongestTimer), std::move(timer));
}

void EpollLoop::DropEndedTimers() {
  const auto has_ended = [](const Timer& timer) { return timer.urgent && timer.urgent->expired(); };
  while (!timers_.empty() && has_ended(timers_.begin()->second)) timers_.extract(timers_.begin());
}

Duration EpollLoop::UntilUrgentTimer() const {
  for (int passed = 0; const auto& [at, timer] : timers_) {
    if (!timer.urgent || passed++ == kMostTimersPassed) return at - Now();
    if (const auto urgent = timer.urgent->lock(); urgent && *urgent) return at - Now();
  }
  return Duration::max();
}

std::unique_ptr<Channel> EpollLoop::ConnectFrom(const std::string& own, const Address& address) {
  return std::make_unique<TcpChannel>(*this, own, address);
}

const std::vector<OwnCard>& EpollLoop::Cards() {
  if (!cards_) std::erase_if(cards_.emplace(FindOwnCards()), std::mem_fn(&OwnCard::loopback));
  return *cards_;
}

std::unique_ptr<Neighbours> EpollLoop::Meet(std::string_view name, std::size_t bytes,
                                            Task on_ring) {
  return MeetOnHost(*this, name, bytes, std::move(on_ring));
}

void EpollLoop::Run() {
  while (!std::exchange(stopped_, false)) RunOnce(kLongestSleep);
}

void EpollLoop::Stop() {
  Post([this] { stopped_ = true; });
}

void EpollLoop::RunOnce(Duration limit) {
  DropEndedTimers();
  SendNow();
  Poll(limit);
  ServeSockets();
  ServeThoseThatGiveWay();
  RunTimers();
  RunTasks();
  SendNow();
  pipe_.Close();
}

void EpollLoop::StayAwakeWhenBusy(std::vector<EventLoop*> data_loops) {
  stays_awake_ = true;
  data_loops_ = std::move(data_loops);
}

bool EpollLoop::Watch(const Descriptor& socket, Watcher& watcher, std::uint32_t events) {
  epoll_event wanted{.events = events | EPOLLET, .data = {.ptr = &watcher}};
  return epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket.get(), &wanted) == 0;
}

void EpollLoop::Unwatch(const Descriptor& socket) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket.get(), nullptr);
}

void EpollLoop::ServeAgain(Watcher& watcher) {
  if (watcher.to_serve_.is_linked()) return;
  if (!watcher.gives_way_) return to_serve_.push_back(watcher);
  watcher.waits_since_ = Now();
  to_serve_last_.push_back(watcher);
}

void EpollLoop::ServeLast(Watcher& watcher) {
  shares_turns_ = true;
  if (std::exchange(watcher.gives_way_, true) || !watcher.to_serve_.is_linked()) return;
  watcher.to_serve_.unlink();
  ServeAgain(watcher);
}

Duration EpollLoop::WaitOf(const Watcher& watcher) const {
  const bool waits = watcher.gives_way_ && watcher.to_serve_.is_linked();
  return waits ? Now() - watcher.waits_since_ : Duration();
}

void EpollLoop::FlushSoon(Watcher& watcher) {
  if (!watcher.to_flush_.is_linked()) to_flush_.push_back(watcher);
}

// Only takes notes: a callback could destroy a watcher that is further on in the same batch.
void EpollLoop::Poll(Duration limit) {
  limit = std::min(limit, UntilUrgentTimer());
  const bool idle = to_serve_.empty() && to_serve_last_.empty();
  const bool sleep = limit > 0s && idle && mailbox_->AllowSleep();
  std::array<epoll_event, kEventsPerTurn> events;  // NOLINT(*-member-init): the kernel fills it
  int count = sleep ? Await(events, std::min(limit, kLongestSleep)) : Collect(events, 0s);
  if (sleep) mailbox_->NoteAwake();
  NoteEvents(std::span(events).first(count));
  // Those that go first may be behind thousands that give way.
  while (shares_turns_ && count == kEventsPerTurn) {
    count = Collect(events, 0s);
    NoteEvents(std::span(events).first(count));
  }
}

void EpollLoop::NoteEvents(std::span<const epoll_event> events) {
  for (const epoll_event& event : events) {
    if (auto* watcher = static_cast<Watcher*>(event.data.ptr)) {
      watcher->events_ |= event.events;
      ServeAgain(*watcher);
    }
  }
}

int EpollLoop::Await(std::span<epoll_event> events, Duration limit) {
  if (!stays_awake_) return Collect(events, limit);
  const Instant began = Now();
  const auto loaded = [&](const EventLoop* loop) {
    return loop->LastLargeBody() > began - kPayloadMemory;
  };
  const bool poll = last_wait_ < kShortWait && std::ranges::none_of(data_loops_, loaded);
  int count = 0;
  while (count == 0 && poll && Now() - began < kShortWait) {
    sched_yield();
    count = Collect(events, 0s);
  }
  if (count == 0) count = Collect(events, limit);
  last_wait_ = Now() - began;
  return count;
}

int EpollLoop::Collect(std::span<epoll_event> events, Duration limit) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(limit);
  const int count = epoll_wait(epoll_.get(), events.data(), static_cast<int>(events.size()),
                               static_cast<int>(timeout.count()));
  Check(count >= 0 || errno == EINTR, "the loop's descriptor stays open");
  return std::max(count, 0);
}

void EpollLoop::ServeSockets() {
  decltype(to_serve_) due;
  due.swap(to_serve_);
  while (!due.empty() && !Shortage::HasStruckThisThread()) {
    Watcher& watcher = due.front();
    due.pop_front();
    if (shares_turns_) slice_ends_at_ = Now() + kTimeSlice;
    watcher.Serve(std::exchange(watcher.events_, 0));
  }
}

void EpollLoop::ServeThoseThatGiveWay() {
  if (to_serve_last_.empty()) return;
  decltype(to_serve_last_) due;
  due.swap(to_serve_last_);
  slice_ends_at_ = Now() + kTimeSlice;
  do {
    Watcher& watcher = due.front();
    due.pop_front();
    watcher.Serve(std::exchange(watcher.events_, 0));
  } while (!due.empty() && !IsSliceOver());
  to_serve_last_.splice(to_serve_last_.begin(), due);
}

void EpollLoop::RunTimers() {
  if (timers_.empty()) return;
  const Instant now = Now();
  while (!timers_.empty() && timers_.begin()->first < now && !Shortage::HasStruckThisThread()) {
    timers_.extract(timers_.begin()).mapped().task();
  }
}

void EpollLoop::RunTasks() {
  mailbox_->TakeInto(running_);
  for (Task& task : running_) {
    if (!Shortage::HasStruckThisThread()) std::exchange(task, nullptr)();
  }
  running_.clear();
}

void EpollLoop::SendNow() {
  std::vector<std::shared_ptr<Errand>> errands;
  while (!to_flush_.empty() && !Shortage::HasStruckThisThread()) {
    Watcher& watcher = to_flush_.front();
    to_flush_.pop_front();
    std::shared_ptr<Errand> errand = senders_.empty() ? nullptr : watcher.Delegate();
    errand ? errands.push_back(std::move(errand)) : watcher.Flush();
  }
  // Waking a sender costs as much as one reply.
  if (errands.size() == 1) errands.front()->Run();
  if (errands.size() > 1) ShareOut(std::move(errands));
}

// Each sender goes round them all, from a different one, so none waits for a sender that is slow.
void EpollLoop::ShareOut(std::vector<std::shared_ptr<Errand>> errands) {
  const std::size_t count = errands.size();
  const std::size_t shares = std::clamp<std::size_t>(count / kLeastShare, 1, senders_.size());
  const auto all = std::make_shared<const decltype(errands)>(std::move(errands));
  for (std::size_t share = 0; share < shares; ++share) {
    senders_[share]->Post([all, first = share * count / shares] {
      for (std::size_t i = 0; i < all->size(); ++i) (*all)[(first + i) % all->size()]->TryRun();
    });
  }
}

}  // namespace sluice::io
