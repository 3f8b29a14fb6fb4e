// The ports for time and the network. The daemon and the simulator each implement them.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include <boost/container/small_vector.hpp>

#include "base/basics.h"
#include "base/striping.h"
#include "io/neighbours.h"

namespace sluice::io {

// Work that has no bound stops after this long, and goes on in the loop's next turn.
inline constexpr Duration kTimeSlice = 4ms;

// A message: a head, which is copied, and a body of payload, which never is.
struct Frame {
  Bytes head;
  boost::container::small_vector<ByteView, 2> body{};
  std::shared_ptr<const void> owner{};  // Held until the body is sent or the channel is destroyed.
  // The socket may be lent the pages of the body's long spans, and read them at any time until the
  // peer has them, even after the channel is destroyed. So the peer must check them against a short
  // span, which is always copied.
  bool lendable = false;
};

// Where a frame's body is to be received. Empty: the body is skipped.
using Landing = boost::container::small_vector<ByteSpan, 2>;

// Any of these calls may destroy the channel. None is made from inside a call to the channel.
class Receiver {
 public:
  // The spans returned add up to `body_bytes`, and stay valid until OnBody or the channel's end.
  virtual Landing OnHead(ByteView head, std::size_t body_bytes) = 0;
  // Follows each OnHead that had a body, skipped or not.
  virtual void OnBody() {}
  // A head that may be long has begun to arrive. If this is false, the rest of it stays with the
  // kernel until Channel::Resume. It must not destroy the channel.
  virtual bool MayGather(std::size_t /*head_bytes*/) { return true; }
  // The last call. kDenied if either end refused the other; else retryable.
  virtual void OnClosed(const Error& why) = 0;

 protected:
  ~Receiver() = default;
};

// An ordered, reliable stream of frames, used only on its loop. Destroying it closes it at once:
// unsent frames are dropped, and no body or landing is touched again.
class Channel {
 public:
  virtual ~Channel() = default;
  virtual void Start(Receiver& receiver) = 0;
  // Never blocks or fails. Small frames sent in one turn of the loop share a system call; a large
  // body starts to leave at once, while it is still in cache.
  virtual void Send(Frame frame) = 0;
  // A larger head or body from the peer closes the channel, before anything is allocated for it.
  virtual void Limit(std::size_t head_bytes, std::size_t body_bytes) = 0;
  // See Receiver::MayGather, which not every kind of channel calls.
  virtual void Resume() {}
  // For one whose users watch it themselves whenever they wait for it. While it is idle, the kernel
  // then probes its peer every few minutes, and not every few seconds.
  virtual void ProbeRarely() {}
  // From now on it is read after the loop's other channels. All that give way share about
  // kTimeSlice of each turn, so no number of them holds the others up, or the timers.
  virtual void GiveWay() {}
  // How long what has arrived on such a channel has been waiting for its share.
  [[nodiscard]] virtual Duration WaitForShare() const { return {}; }
  [[nodiscard]] virtual std::size_t UnsentBytes() const = 0;
  // Those, and the sent ones that the peer's machine has yet to acknowledge. It asks the kernel.
  [[nodiscard]] virtual std::size_t UndeliveredBytes() const { return UnsentBytes(); }
  // Those that are ready to leave, and queue for this host's network card. None once the kernel has
  // nothing left to send or to send again.
  [[nodiscard]] virtual std::optional<std::size_t> BytesAtCard() const { return std::nullopt; }
  // Whether the peer has all that was sent and would take more, but the queue of this host's card
  // had no room for the next packet. The kernel tries again twice a second.
  [[nodiscard]] virtual bool RefusedByCard() const { return false; }
  // Grows whenever the kernel finds that a packet was lost, in either direction.
  [[nodiscard]] virtual std::uint64_t Losses() const { return 0; }
  // When the bytes last received reached this machine, which may be well before they were read.
  // A channel that was accepted does not know, and gives the present time.
  [[nodiscard]] virtual Instant LastArrival() const = 0;
  // Grows whenever bytes arrive, so that a slow link can be told from a silent peer.
  [[nodiscard]] virtual std::uint64_t ReceivedBytes() const = 0;
  // Its numeric address, once connected.
  [[nodiscard]] virtual Address Peer() const = 0;
  // Likewise, the address of the card that it leaves by.
  [[nodiscard]] virtual std::string OwnHost() const { return {}; }
  // Once connected: whether its bytes cross no link.
  [[nodiscard]] virtual bool PeerIsOnThisHost() const { return false; }
};

struct OwnCard;

using Task = std::function<void()>;

// A task that is tied to a Lifetime.
template <class F>
struct Guarded {
  std::weak_ptr<const bool> urgent;  // It expires with the Lifetime.
  F task;

  void operator()(auto&&... args) {
    if (!urgent.expired()) task(std::forward<decltype(args)>(args)...);
  }
};

// One thread's work. Only Post may be called from other threads.
class Loop {
 public:
  virtual ~Loop() = default;
  [[nodiscard]] virtual Instant Now() const = 0;
  // Never 0. Unpredictable in the daemon, seeded in the simulator.
  virtual std::uint64_t Random() = 0;
  // Tasks run in the order posted, after the network events that are already due.
  virtual void Post(Task task) = 0;
  virtual void After(Duration delay, Task task) = 0;
  // A sleeping loop is not woken for one whose Lifetime has ended, or is not urgent.
  template <class F>
  void After(Duration delay, Guarded<F> task) {
    std::weak_ptr<const bool> urgent = task.urgent;
    AfterIf(std::move(urgent), delay, std::move(task));
  }
  // Frames may be sent at once. Failure to connect arrives as OnClosed, naming the address.
  std::unique_ptr<Channel> Connect(const Address& address) { return ConnectFrom({}, address); }
  // From that address of this host's. If it is empty, the kernel chooses.
  virtual std::unique_ptr<Channel> ConnectFrom(const std::string& own, const Address& address) = 0;
  // This host's, without loopback, as they were at the first call.
  virtual const std::vector<OwnCard>& Cards() = 0;
  // Starts sending the small frames that would otherwise wait for the end of the turn.
  virtual void SendNow() = 0;
  // Joins the others on this host who give the same name, which must suit a file, and size. A
  // process that cannot share memory is alone. `on_ring` is called when its own bell is rung.
  virtual std::unique_ptr<Neighbours> Meet(std::string_view name, std::size_t bytes,
                                           Task on_ring) = 0;

 private:
  virtual void AfterIf(std::weak_ptr<const bool>&& /*urgent*/, Duration delay, Task task) {
    After(delay, std::move(task));
  }
};

// Ties tasks to their owner: once this is destroyed, on the tasks' loop, they do nothing.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <class F>
  [[nodiscard]] Guarded<F> Guard(F task) const {
    return {urgent_, std::move(task)};
  }
  // While it is not urgent, its timers may wait until the loop is awake for something else.
  void SetUrgent(bool urgent) { *urgent_ = urgent; }

 private:
  std::shared_ptr<bool> urgent_ = std::make_shared<bool>(true);
};

}  // namespace sluice::io
