// The real loop: epoll, and TCP.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "io/loop.h"

namespace sluice::io {

class MappedFile;

class EventLoop : public Loop {
 public:
  // Destroy a loop's channels and listeners before it. Tasks not yet run are dropped.
  [[nodiscard]] static Result<std::unique_ptr<EventLoop>> Create();

  // One thread at a time runs the loop; which one may change, under the caller's own lock.
  virtual void Run() = 0;   // until Stop
  virtual void Stop() = 0;  // from any thread
  // Waits up to `limit` for something to do, then does all that is due.
  virtual void RunOnce(Duration limit) = 0;
  // Ends the present wait, or else the next. From any thread, and it needs no memory.
  virtual void Wake() = 0;

  // Channels lend the socket the pages of a long span of `file`, instead of copying them. Such
  // bytes can still change after their frame's owner is let go, so the receiver must check them
  // against a short span, which is always copied. The process must ignore SIGPIPE.
  virtual void LendFrom(const MappedFile& file) = 0;
  // While events come close together, the loop polls for the next one instead of sleeping. It
  // yields, but that gives way only within its scheduling group. So it does not poll while any of
  // `data_loops`, which must outlive its running, receives large bodies: cores are then scarce.
  virtual void StayAwakeWhenBusy(std::vector<EventLoop*> data_loops) = 0;
  // When short replies are due on several accepted channels at once, other loops send them. Each
  // reply may wake a process, which costs far more than its bytes do. A channel counts them as
  // sent, and never waits for a sender to begin. The senders must outlive this loop's running.
  virtual void LeaveRepliesTo(std::vector<Loop*> senders) = 0;
  // When a large body last began to arrive. From any thread.
  [[nodiscard]] virtual Instant LastLargeBody() const = 0;
};

// Accepts connections for as long as it lives, and deals them out to loops in turn.
class Listener {
 public:
  // Called on loops[index], with a channel that belongs to that loop.
  using Accept = std::function<void(std::size_t index, std::unique_ptr<Channel>)>;

  // Port 0 takes a free one. It listens on that port of `other_hosts` too. Connections queue up
  // until Start.
  [[nodiscard]] static Result<std::unique_ptr<Listener>> Bind(
      std::vector<EventLoop*> loops, const Address& address,
      std::span<const std::string> other_hosts = {});
  virtual ~Listener() = default;
  [[nodiscard]] virtual std::uint16_t port() const = 0;
  // Before Start. While it has `most_open` connections, further callers wait in the kernel's queue.
  // With kClose it makes room for them, for a port whose callers dial again when they need to.
  enum class IdleOnes : std::uint8_t { kKeep, kClose };
  virtual void Limit(std::size_t most_open, IdleOnes idle_ones) = 0;
  virtual void Start(Accept accept) = 0;
};

}  // namespace sluice::io
