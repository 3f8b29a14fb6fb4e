#include "io/tcp_channel.h"

namespace sluice::io {
namespace {

constexpr int kAcceptsPerTurn = 64;
// Out of descriptors or memory, callers wait in the backlog for this long between tries.
constexpr Duration kExhaustedPause = 50ms;

class TcpListener final : public Listener, private Watcher {
 public:
  TcpListener(std::vector<EventLoop*> loops, Descriptor socket)
      : loops_(std::move(loops)), socket_(std::move(socket)) {}
  ~TcpListener() override { LoopAt(0).Unwatch(socket_); }

  [[nodiscard]] std::uint16_t port() const override { return LocalAddress(socket_).port; }

  void Start(Accept accept) override {
    accept_ = std::make_shared<const Accept>(std::move(accept));
    LoopAt(0).Post(lifetime_.Guard([this] { WatchSocket(); }));
  }

 private:
  [[nodiscard]] EpollLoop& LoopAt(std::size_t index) const {
    return dynamic_cast<EpollLoop&>(*loops_[index]);
  }

  void WatchSocket() {
    if (!LoopAt(0).Watch(socket_, *this)) Pause();
  }

  void Pause() {
    LoopAt(0).Unwatch(socket_);
    LoopAt(0).After(kExhaustedPause, lifetime_.Guard([this] { WatchSocket(); }));
  }

  void Serve(std::uint32_t /*events*/) override {
    for (int count = 0; count < kAcceptsPerTurn; ++count) {
      Descriptor accepted(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (accepted) {
        Deal(std::move(accepted));
      } else if (errno == EAGAIN) {
        return;
      } else if (errno != EINTR && errno != ECONNABORTED) {
        return Pause();
      }
    }
    LoopAt(0).ServeAgain(*this);
  }

  void Deal(Descriptor accepted) {
    const std::size_t index = dealt_++ % loops_.size();
    EpollLoop& loop = LoopAt(index);
    loop.Post([&loop, index, weak_accept = std::weak_ptr(accept_),
               socket = std::make_shared<Descriptor>(std::move(accepted))] {
      if (const auto accept = weak_accept.lock()) {
        (*accept)(index, std::make_unique<TcpChannel>(loop, std::move(*socket)));
      }
    });
  }

  std::vector<EventLoop*> loops_;
  Descriptor socket_;
  std::shared_ptr<const Accept> accept_;
  std::size_t dealt_ = 0;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<Listener>> Listener::Bind(std::vector<EventLoop*> loops,
                                                 const Address& address) {
  Check(!loops.empty(), "a listener has a loop");
  const auto refused = [&](const std::string& why) {
    return Fail(Code::kSystem, "cannot listen on {}: {}", FormatAddress(address), why);
  };
  const Endpoints endpoints = Resolve(address);
  if (!endpoints) return refused(endpoints.error().message);

  const Endpoint& endpoint = endpoints->front();
  Descriptor socket = OpenSocket(endpoint);
  if (!socket) return refused(ErrnoText());
  SetOption(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  // The kernel lowers the backlog to the most that it allows.
  if (bind(socket.get(), endpoint.get(), endpoint.length) < 0 ||
      listen(socket.get(), std::numeric_limits<int>::max()) < 0) {
    return refused(ErrnoText());
  }
  return std::make_unique<TcpListener>(std::move(loops), std::move(socket));
}

}  // namespace sluice::io
