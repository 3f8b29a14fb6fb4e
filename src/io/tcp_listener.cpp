#include <netinet/in.h>

#include <algorithm>

#include "io/own_cards.h"
#include "io/tcp_channel.h"

namespace sluice::io {
namespace {

constexpr int kAcceptsPerTurn = 64;
constexpr int kMostPortDraws = 16;
// Out of descriptors or memory, callers wait in the backlog for this long between tries.
constexpr Duration kExhaustedPause = 50ms;
// A full listener looks this often for a place that has come free.
constexpr Duration kFullPause = 2ms;
constexpr Duration kSweepPeriod = 20ms;
// A caller that awaits an answer pings sooner than this.
constexpr Duration kIdleTime = 60ms;

class AcceptedChannel;

// A listener's connections, which may outlive it.
struct Connections {
  using Hook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  using List = boost::intrusive::list<AcceptedChannel, boost::intrusive::base_hook<Hook>,
                                      boost::intrusive::constant_time_size<false>>;

  explicit Connections(std::size_t loops) : by_loop(loops) {}

  std::atomic<std::size_t> open = 0;
  std::vector<List> by_loop;  // Oldest first. Each is used only on its loop.
};

// Counts as one open connection for as long as it lives.
class Place {
 public:
  explicit Place(std::shared_ptr<Connections> all) : all_(std::move(all)) { ++all_->open; }
  Place(const Place&) = delete;
  Place& operator=(const Place&) = delete;
  ~Place() { --all_->open; }

 private:
  std::shared_ptr<Connections> all_;
};

class AcceptedChannel final : public TcpChannel, public Connections::Hook {
 public:
  AcceptedChannel(EpollLoop& loop, Descriptor socket, std::shared_ptr<Place> place)
      : TcpChannel(loop, std::move(socket)), place_(std::move(place)) {}
  // The place may be all that keeps the list alive.
  ~AcceptedChannel() override { unlink(); }

  // As far as these calls have seen.
  bool Idle(Instant now) {
    const bool received = std::exchange(seen_bytes_, ReceivedBytes()) != ReceivedBytes();
    if (received || UnsentBytes() > 0) active_at_ = now;
    return now - active_at_ >= kIdleTime;
  }
  void GiveUpPlace() {
    Abandon("it was idle, and its place was needed");
    unlink();
    place_.reset();
  }

 private:
  std::shared_ptr<Place> place_;
  std::optional<std::uint64_t> seen_bytes_;
  Instant active_at_;
};

void CloseIdle(Connections& connections, std::size_t loop, Instant now, std::size_t down_to) {
  Connections::List& list = connections.by_loop[loop];
  for (auto next = list.begin(); next != list.end();) {
    AcceptedChannel& channel = *next++;
    if (channel.Idle(now) && connections.open > down_to) channel.GiveUpPlace();
  }
}

class TcpListener final : public Listener, private Watcher {
 public:
  TcpListener(std::vector<EventLoop*> loops, std::vector<Descriptor> sockets)
      : loops_(std::move(loops)), sockets_(std::move(sockets)) {}
  ~TcpListener() override { Unwatch(); }

  [[nodiscard]] std::uint16_t port() const override { return LocalAddress(sockets_.front()).port; }

  void Limit(std::size_t most_open, IdleOnes idle_ones) override {
    most_open_ = most_open;
    idle_ones_ = idle_ones;
  }

  void Start(Accept accept) override {
    accept_ = std::make_shared<const Accept>(std::move(accept));
    LoopAt(0).Post(lifetime_.Guard([this] { WatchSockets(); }));
  }

 private:
  [[nodiscard]] EpollLoop& LoopAt(std::size_t index) const {
    return dynamic_cast<EpollLoop&>(*loops_[index]);
  }

  void WatchSockets() {
    for (const Descriptor& socket : sockets_) {
      if (!LoopAt(0).Watch(socket, *this)) return Pause(kExhaustedPause);
    }
  }

  void Unwatch() {
    for (const Descriptor& socket : sockets_) LoopAt(0).Unwatch(socket);
  }

  void Pause(Duration pause) {
    Unwatch();
    LoopAt(0).After(pause, lifetime_.Guard([this] { WatchSockets(); }));
  }

  void Serve(std::uint32_t /*events*/) override {
    std::size_t empty = 0;  // Sockets, in a row.
    for (int count = 0; count < kAcceptsPerTurn; ++count) {
      if (!sweeping_) Sweep();
      if (connections_->open >= most_open_) return Pause(kFullPause);
      const Descriptor& socket = sockets_[asked_++ % sockets_.size()];
      Descriptor accepted(accept4(socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (accepted) {
        empty = 0;
        Deal(std::move(accepted));
      } else if (errno == EAGAIN) {
        if (++empty == sockets_.size()) return;
      } else if (errno == EINTR || errno == ECONNABORTED) {
        empty = 0;
      } else {
        return Pause(kExhaustedPause);
      }
    }
    LoopAt(0).ServeAgain(*this);
  }

  void Deal(Descriptor accepted) {
    const std::size_t index = dealt_++ % loops_.size();
    EpollLoop& loop = LoopAt(index);
    loop.Post([&loop, index, weak_accept = std::weak_ptr(accept_), connections = connections_,
               place = std::make_shared<Place>(connections_),
               socket = std::make_shared<Descriptor>(std::move(accepted))] {
      if (const auto accept = weak_accept.lock()) {
        auto channel = std::make_unique<AcceptedChannel>(loop, std::move(*socket), place);
        connections->by_loop[index].push_back(*channel);
        (*accept)(index, std::move(channel));
      }
    });
  }

  // It starts before the last place is taken, so that a caller seldom has to wait for it.
  void Sweep() {
    const std::size_t margin = most_open_ / 8;
    sweeping_ = idle_ones_ == IdleOnes::kClose && connections_->open >= most_open_ - margin;
    if (!sweeping_) return;
    for (std::size_t index = 0; index < loops_.size(); ++index) {
      EpollLoop& loop = LoopAt(index);
      loop.Post([&loop, connections = connections_, index, down_to = most_open_ - 2 * margin] {
        CloseIdle(*connections, index, loop.Now(), down_to);
      });
    }
    LoopAt(0).After(kSweepPeriod, lifetime_.Guard([this] { Sweep(); }));
  }

  std::vector<EventLoop*> loops_;
  std::vector<Descriptor> sockets_;
  std::size_t asked_ = 0;
  std::shared_ptr<const Accept> accept_;
  std::size_t dealt_ = 0;
  std::shared_ptr<Connections> connections_ = std::make_shared<Connections>(loops_.size());
  std::size_t most_open_ = std::numeric_limits<std::size_t>::max();
  IdleOnes idle_ones_ = IdleOnes::kKeep;
  bool sweeping_ = false;
  Lifetime lifetime_;
};

Result<Descriptor> ListenAt(const Address& address) {
  const auto refused = [&](const std::string& why) {
    return Fail(Code::kSystem, "cannot listen on {}: {}", FormatAddress(address), why);
  };
  const Endpoints endpoints = Resolve(address);
  if (!endpoints) return refused(endpoints.error().message);

  const Endpoint& endpoint = endpoints->front();
  Descriptor socket = OpenSocket(endpoint);
  if (!socket) return refused(ErrnoText());
  SetOption(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  // A card's IPv6 address stays tentative until it has had a link.
  if (endpoint.storage.ss_family == AF_INET6 &&
      std::ranges::count(FindOwnCards(), address.host, &OwnCard::host) > 0) {
    SetOption(socket, IPPROTO_IP, IP_FREEBIND, 1);
  }
  // The kernel lowers the backlog to the most that it allows.
  if (bind(socket.get(), endpoint.get(), endpoint.length) < 0 ||
      listen(socket.get(), std::numeric_limits<int>::max()) < 0) {
    return refused(ErrnoText());
  }
  return socket;
}

Result<std::vector<Descriptor>> ListenAtAll(Address address, std::span<const std::string> others) {
  std::vector<Descriptor> sockets;
  for (;;) {
    Result<Descriptor> socket = ListenAt(address);
    if (!socket) return Fail(std::move(socket.error()));
    sockets.push_back(std::move(*socket));
    if (sockets.size() > others.size()) return sockets;
    address = {others[sockets.size() - 1], LocalAddress(sockets.front()).port};
  }
}

}  // namespace

Result<std::unique_ptr<Listener>> Listener::Bind(std::vector<EventLoop*> loops,
                                                 const Address& address,
                                                 std::span<const std::string> other_hosts) {
  Check(!loops.empty(), "a listener has a loop");
  // A port that is free at the first address may be taken at another.
  for (int draws_left = address.port == 0 && !other_hosts.empty() ? kMostPortDraws : 1;;) {
    Result<std::vector<Descriptor>> sockets = ListenAtAll(address, other_hosts);
    if (sockets) return std::make_unique<TcpListener>(std::move(loops), std::move(*sockets));
    if (--draws_left == 0) return Fail(std::move(sockets.error()));
  }
}

}  // namespace sluice::io
