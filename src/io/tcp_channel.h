// A channel over one TCP socket. Internal to this layer.
#pragma once

#include <limits>
#include <optional>

#include "io/epoll_loop.h"
#include "io/send_queue.h"
#include "io/sockets.h"

namespace sluice::io {

class TcpChannel : public Channel, private Watcher {
 public:
  TcpChannel(EpollLoop& loop, std::string own_host, const Address& address);
  TcpChannel(EpollLoop& loop, Descriptor accepted);
  ~TcpChannel() override;

  void Start(Receiver& receiver) override;
  void Send(Frame frame) override;
  void Limit(std::size_t head_bytes, std::size_t body_bytes) override;
  void Resume() override;
  void ProbeRarely() override;
  void GiveWay() override { loop_.ServeLast(*this); }
  [[nodiscard]] Duration WaitForShare() const override { return loop_.WaitOf(*this); }
  [[nodiscard]] std::size_t UnsentBytes() const override { return unsent_.bytes(); }
  [[nodiscard]] std::size_t UndeliveredBytes() const override;
  [[nodiscard]] std::optional<std::size_t> BytesAtCard() const override;
  [[nodiscard]] bool RefusedByCard() const override { return socket_ && WasRefusedByCard(socket_); }
  [[nodiscard]] std::uint64_t Losses() const override { return LossesOf(socket_); }
  [[nodiscard]] Instant LastArrival() const override;
  [[nodiscard]] std::uint64_t ReceivedBytes() const override { return received_bytes_; }
  [[nodiscard]] Address Peer() const override { return PeerAddress(socket_); }
  [[nodiscard]] std::string OwnHost() const override { return LocalAddress(socket_).host; }
  [[nodiscard]] bool PeerIsOnThisHost() const override {
    const std::string peer = Peer().host;
    return peer.starts_with("127.") || peer == OwnHost();
  }

 protected:
  // Closes the socket. The receiver is told in a later turn.
  void Abandon(std::string why);

 private:
  enum class State : std::uint8_t { kResolving, kConnecting, kOpen, kFailed, kReported };
  enum class LongHead : std::uint8_t { kNone, kHeldBack, kGathering };
  // Expires if a callback destroys the channel.
  using Alive = std::weak_ptr<TcpChannel*>;

  void Serve(std::uint32_t events) override;
  void Flush() override;
  std::shared_ptr<Errand> Delegate() override;
  // It may leave the socket corked.
  void SendQueued();
  // Takes back what the errand, if any, could not send. False while another thread is sending it.
  bool SettleErrand();
  // While corked, the socket sends only full packets.
  void Cork(bool corked);

  void OnResolved(Endpoints endpoints);
  void ConnectToNext(int last_error);
  [[nodiscard]] bool BindToOwnHost(const Descriptor& socket);
  void FinishConnecting();
  void StopConnecting();

  void Receive(const Alive& alive);
  // These return false once nothing more is to be received; the channel may then be gone.
  bool ReadOnce(std::size_t lookahead_bytes, const Alive& alive);
  bool Parse(ByteView bytes, const Alive& alive);
  bool TakeHead(ByteView& bytes, const Alive& alive);
  bool AdvanceBody(std::size_t length, const Alive& alive);
  // The first `length` bytes of the frame, in one piece, if that many have arrived.
  std::optional<ByteView> Assemble(ByteView& bytes, std::size_t length);

  void CloseSocket();

  EpollLoop& loop_;
  std::string own_host_;  // To connect from, if not empty.
  Address peer_;
  Descriptor socket_;
  State state_ = State::kResolving;
  LongHead long_head_ = LongHead::kNone;
  bool accepted_ = false;
  bool readable_ = false;
  bool writable_ = false;
  bool receiving_ = false;
  bool corked_ = false;
  bool probes_rarely_ = false;
  bool peer_done_ = false;  // The end of the stream is queued, and will raise no new edge.
  std::vector<Endpoint> untried_;
  std::vector<Descriptor> connecting_;  // The first to succeed becomes `socket_`.
  std::string failure_;

  std::shared_ptr<Errand> errand_;  // Its bytes come before the queue's.
  SendQueue unsent_;

  Receiver* receiver_ = nullptr;
  std::size_t max_head_bytes_ = std::numeric_limits<std::size_t>::max();
  std::size_t max_body_bytes_ = std::numeric_limits<std::size_t>::max();
  Bytes partial_;    // A prefix and head that did not arrive in one read.
  Landing landing_;  // What is left of it, last span first.
  std::size_t body_left_ = 0;
  bool large_body_ = false;
  std::uint64_t received_bytes_ = 0;
  std::optional<std::chrono::system_clock::time_point> arrived_at_;  // By the kernel's stamp.

  std::shared_ptr<TcpChannel*> self_ = std::make_shared<TcpChannel*>(this);
};

}  // namespace sluice::io
