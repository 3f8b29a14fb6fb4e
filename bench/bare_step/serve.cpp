#include <sys/epoll.h>

#include <array>
#include <thread>

#include "bare.h"

namespace sluice::bare {
namespace {

class Peer {
 public:
  explicit Peer(io::Descriptor socket) : socket_(std::move(socket)) {}

  [[nodiscard]] int descriptor() const { return socket_.get(); }

  // Until the socket would block. False once it has closed.
  bool Pump() {
    for (;;) {
      const ssize_t got = recv(descriptor(), landing_.data(), landing_.size(), MSG_DONTWAIT);
      if (got == 0 || (got < 0 && errno != EAGAIN)) return false;
      if (got > 0) landing_ = landing_.subspan(got);
      if (landing_.empty()) Advance();
      for (ssize_t sent = 1; owed_ > 0 && sent > 0;) {
        const std::size_t bytes = std::min(owed_, kMostRequestBytes);
        sent = send(descriptor(), ColdMemory(bytes), bytes, MSG_DONTWAIT | MSG_NOSIGNAL);
        owed_ -= std::max<ssize_t>(sent, 0);
      }
      if (got < 0) return true;
    }
  }

 private:
  void Advance() {
    const std::size_t bytes = std::clamp<std::size_t>(request_.bytes, 1, kMostRequestBytes);
    in_body_ = !in_body_ && request_.is_get == 0;
    if (in_body_) {
      landing_ = {ColdMemory(bytes), bytes};
    } else {
      owed_ += request_.is_get != 0 ? bytes : kAcknowledgementBytes;
      landing_ = std::as_writable_bytes(std::span(&request_, 1));
    }
  }

  io::Descriptor socket_;
  Request request_;
  ByteSpan landing_ = std::as_writable_bytes(std::span(&request_, 1));
  bool in_body_ = false;
  std::size_t owed_ = 0;
};

[[noreturn]] void ServeEvents(int poll) {
  for (std::array<epoll_event, 64> events{};;) {
    const int count = std::max(epoll_wait(poll, events.data(), events.size(), -1), 0);
    for (const epoll_event& event : std::span(events).first(count)) {
      std::unique_ptr<Peer> peer(static_cast<Peer*>(event.data.ptr));
      if (peer->Pump()) std::ignore = peer.release();
    }
  }
}

}  // namespace

void Serve(std::uint16_t port, std::size_t threads) {
  std::vector<int> polls;
  while (polls.size() < threads) {
    std::thread(ServeEvents, polls.emplace_back(epoll_create1(0))).detach();
  }
  const io::Descriptor listener = Listen(port);
  for (std::size_t turn = 0;; ++turn) {
    auto peer = std::make_unique<Peer>(io::Descriptor(accept(listener.get(), nullptr, nullptr)));
    epoll_event event{EPOLLIN | EPOLLOUT | EPOLLET, {peer.get()}};
    if (epoll_ctl(polls[turn % threads], EPOLL_CTL_ADD, peer->descriptor(), &event) == 0) {
      std::ignore = peer.release();
    }
  }
}

}  // namespace sluice::bare
