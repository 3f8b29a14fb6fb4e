#include "io/tcp_channel.h"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>

#include "io/lending.h"
#include "io/name_book.h"
#include "io/ways.h"

namespace sluice::io {
namespace {

// Worth a system call of its own, rather than a copy or a wait for the end of the turn.
constexpr std::size_t kLargeBodyBytes = 16 * kKiB;
// What is read ahead goes through the scratch, so it is little wherever a large body may follow.
constexpr std::size_t kLookaheadAfterLargeBody = 256;
constexpr std::size_t kFirstLookahead = 8 * kKiB;
// A busy connection then waits for the others.
constexpr std::size_t kBytesPerTurn = kMiB;
// An errand has a copy of its bytes, which must cost far less than sending them.
constexpr std::size_t kMostErrandBytes = 16 * kKiB;
// Firewalls and NAT commonly forget a connection that has been idle for four minutes.
constexpr int kRareKeepaliveSeconds = 200;

std::optional<std::chrono::system_clock::time_point> StampOf(const msghdr& message) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr || header->cmsg_type != SCM_TIMESTAMPNS) return std::nullopt;
  timespec stamp{};
  std::memcpy(&stamp, CMSG_DATA(header), sizeof stamp);
  return std::chrono::system_clock::time_point(stamp.tv_sec * 1s + stamp.tv_nsec * 1ns);
}

}  // namespace

TcpChannel::TcpChannel(EpollLoop& loop, std::string own_host, const Address& address)
    : loop_(loop), own_host_(std::move(own_host)), peer_(address) {
  ResolveInBackground(address, [mailbox = loop.mailbox(), alive = Alive(self_)](Endpoints found) {
    mailbox->Post([alive, found = std::move(found)]() mutable {
      if (const auto self = alive.lock()) (*self)->OnResolved(std::move(found));
    });
  });
}

TcpChannel::TcpChannel(EpollLoop& loop, Descriptor accepted)
    : loop_(loop),
      peer_(PeerAddress(accepted)),
      socket_(std::move(accepted)),
      state_(State::kOpen),
      accepted_(true),
      writable_(true) {
  if (!loop_.Watch(socket_, *this)) Abandon(ErrnoText());
}

TcpChannel::~TcpChannel() { CloseSocket(); }

void TcpChannel::Start(Receiver& receiver) {
  receiver_ = &receiver;
  loop_.ServeAgain(*this);
}

void TcpChannel::Limit(std::size_t head_bytes, std::size_t body_bytes) {
  max_head_bytes_ = head_bytes;
  max_body_bytes_ = body_bytes;
}

void TcpChannel::Resume() {
  if (long_head_ != LongHead::kHeldBack) return;
  long_head_ = LongHead::kGathering;
  loop_.ServeAgain(*this);
}

void TcpChannel::ProbeRarely() {
  probes_rarely_ = true;
  if (socket_) SetOption(socket_, IPPROTO_TCP, TCP_KEEPIDLE, kRareKeepaliveSeconds);
}

std::size_t TcpChannel::UndeliveredBytes() const {
  int queued = 0;
  if (socket_) ioctl(socket_.get(), SIOCOUTQ, &queued);
  return unsent_.bytes() + queued;
}

std::optional<std::size_t> TcpChannel::BytesAtCard() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t length = sizeof memory;
  getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &length);
  if (memory[SK_MEMINFO_WMEM_QUEUED] == 0) return std::nullopt;
  // A bare acknowledgement is charged a few bytes, and any other packet more than this.
  constexpr std::size_t kGrain = 512;
  return memory[SK_MEMINFO_WMEM_ALLOC] / kGrain * kGrain;
}

Instant TcpChannel::LastArrival() const {
  const Duration age = arrived_at_ ? std::chrono::system_clock::now() - *arrived_at_ : 0s;
  return loop_.Now() - std::max<Duration>(age, 0s);
}

void TcpChannel::Serve(std::uint32_t events) {
  if (state_ == State::kConnecting && events != 0) {
    if (connecting_.size() > 1) events = EPOLLIN | EPOLLOUT;  // Others may be of another address.
    FinishConnecting();
  }
  if (state_ == State::kFailed && receiver_ != nullptr) {
    state_ = State::kReported;
    return receiver_->OnClosed({Code::kUnavailable, FormatAddress(peer_) + ": " + failure_});
  }
  if (state_ != State::kOpen) return;

  peer_done_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  readable_ |= (events & EPOLLIN) != 0 || peer_done_;
  writable_ |= (events & EPOLLOUT) != 0;
  if (unsent_.bytes() > 0 || errand_) loop_.FlushSoon(*this);
  if (!readable_ || receiver_ == nullptr) return;
  const Alive alive = self_;
  receiving_ = true;
  Receive(alive);
  if (alive.expired()) return;
  receiving_ = false;
  // Many small replies, which are still in cache.
  if (loop_.lender() != nullptr && unsent_.bytes() >= kLargeBodyBytes) Flush();
  Cork(false);
}

void TcpChannel::OnResolved(Endpoints endpoints) {
  if (!endpoints) return Abandon(endpoints.error().message);
  untried_.assign(endpoints->rbegin(), endpoints->rend());
  connecting_.reserve(untried_.size());
  state_ = State::kConnecting;
  ConnectToNext(0);
}

// An address may be silent for longer than any caller waits, so the next joins in after a moment.
void TcpChannel::ConnectToNext(int last_error) {
  while (!untried_.empty()) {
    const Endpoint endpoint = untried_.back();
    untried_.pop_back();
    Descriptor socket = OpenSocket(endpoint);
    // The caller speaks first, so TCP's third packet can wait for its words.
    if (socket) SetOption(socket, IPPROTO_TCP, TCP_DEFER_ACCEPT, 1);
    if (socket && BindToOwnHost(socket) &&
        (connect(socket.get(), endpoint.get(), endpoint.length) == 0 || errno == EINPROGRESS) &&
        loop_.Watch(socket, *this)) {
      connecting_.push_back(std::move(socket));
      break;
    }
    last_error = errno;
  }
  if (connecting_.empty()) return Abandon("cannot connect: " + ErrnoText(last_error));
  if (untried_.empty()) return;
  loop_.After(kHeadStart, [alive = Alive(self_), left = untried_.size()] {
    const auto self = alive.lock();
    if (self && (*self)->untried_.size() == left) (*self)->ConnectToNext(0);
  });
}

bool TcpChannel::BindToOwnHost(const Descriptor& socket) {
  if (own_host_.empty()) return true;
  // Otherwise each connection would take a port for itself, whoever its peer is.
  SetOption(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  const Endpoints own = Resolve({own_host_, 0});
  return own && bind(socket.get(), own->front().get(), own->front().length) == 0;
}

void TcpChannel::FinishConnecting() {
  int last_error = 0;
  for (auto socket = connecting_.begin(); socket != connecting_.end();) {
    const Address peer = PeerAddress(*socket);
    int error = 0;
    socklen_t length = sizeof error;
    getsockopt(socket->get(), SOL_SOCKET, SO_ERROR, &error, &length);
    // TCP lets a socket that draws the very port it is calling connect to itself.
    if (error == 0 && LocalAddress(*socket) == peer) error = ECONNREFUSED;
    if (error != 0) {
      last_error = error;
      loop_.Unwatch(*socket);
      socket = connecting_.erase(socket);
    } else if (peer.host.empty()) {
      ++socket;
    } else {
      socket_ = std::move(*socket);
      connecting_.erase(socket);
      StopConnecting();
      SetOption(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
      if (probes_rarely_) ProbeRarely();
      state_ = State::kOpen;
      return;
    }
  }
  if (last_error != 0) ConnectToNext(last_error);
}

void TcpChannel::StopConnecting() {
  for (const Descriptor& socket : std::exchange(connecting_, {})) loop_.Unwatch(socket);
  untried_ = std::vector<Endpoint>();
}

void TcpChannel::Send(Frame frame) {
  if (unsent_.Push(std::move(frame)) >= kLargeBodyBytes) {
    SendQueued();
    if (!corked_ || receiving_) return;
  }
  loop_.FlushSoon(*this);
}

bool TcpChannel::SettleErrand() {
  if (!errand_) return true;
  const std::optional<ByteView> rest = errand_->TryRun();
  if (!rest) return false;
  unsent_.PutBack(*rest);
  errand_.reset();
  return true;
}

std::shared_ptr<Errand> TcpChannel::Delegate() {
  if (!accepted_ || corked_ || state_ != State::kOpen || !writable_ || !SettleErrand())
    return nullptr;
  if (unsent_.bytes() == 0 || unsent_.bytes() > kMostErrandBytes) return nullptr;
  Segments segments;
  unsent_.Peek(segments, kMostErrandBytes);
  if (segments.bytes() < unsent_.bytes()) return nullptr;
  errand_ = std::make_shared<Errand>(socket_, segments.Join());
  const SendQueue::Chunks done = unsent_.Pop(segments.bytes());
  return errand_;
}

void TcpChannel::Flush() {
  SendQueued();
  if (!receiving_) Cork(false);
}

void TcpChannel::SendQueued() {
  if (!SettleErrand()) return loop_.ServeAgain(*this);
  if (state_ != State::kOpen || !writable_ || unsent_.bytes() == 0) return;
  Segments segments;
  unsent_.Peek(segments, kBytesPerTurn);
  if (loop_.lender() != nullptr && segments.bytes() >= kLargeBodyBytes) Cork(true);
  const std::size_t sent = SendSome(socket_, segments, loop_.lender(), loop_.pipe());
  // A failure is left for the reading side to find, after the peer's last words.
  writable_ = sent == segments.bytes();
  const SendQueue::Chunks done = unsent_.Pop(sent);
  if (writable_ && unsent_.bytes() > 0) loop_.ServeAgain(*this);
}

// sendfile cannot say that more follows, so a lent body and its checksums would each end a packet.
// Large replies that are sent in one turn share packets too.
void TcpChannel::Cork(bool corked) {
  if (std::exchange(corked_, corked) == corked || !socket_) return;
  SetOption(socket_, IPPROTO_TCP, TCP_CORK, corked ? 1 : 0);
}

void TcpChannel::Receive(const Alive& alive) {
  const std::uint64_t start = received_bytes_;
  while (readable_) {
    if (long_head_ == LongHead::kHeldBack) {
      if (peer_done_) Abandon("the peer closed the connection");
      return;
    }
    const std::uint64_t taken = received_bytes_ - start;
    if (taken >= kBytesPerTurn || (taken > 0 && loop_.IsSliceOver()))
      return loop_.ServeAgain(*this);
    // All that is read is handled, however long that takes.
    const bool sips = taken == 0 || (gives_way() && long_head_ == LongHead::kNone);
    std::size_t lookahead = sips ? kFirstLookahead : loop_.scratch().size();
    if (large_body_) lookahead = kLookaheadAfterLargeBody;
    if (!ReadOnce(lookahead, alive)) return;
  }
}

bool TcpChannel::ReadOnce(std::size_t lookahead_bytes, const Alive& alive) {
  Segments segments;
  const bool whole_landing = std::all_of(landing_.rbegin(), landing_.rend(),
                                         [&](ByteView part) { return segments.Add(part); });
  const std::size_t landing_bytes = segments.bytes();
  if (whole_landing) segments.Add(loop_.scratch().first(lookahead_bytes));

  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = segments.parts().data(),
                 .msg_iovlen = segments.parts().size(),
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t result = Uninterrupted([&] { return recvmsg(socket_.get(), &message, 0); });
  if (result <= 0) {
    readable_ = false;
    if (result == 0) {
      Abandon("the peer closed the connection");
    } else if (errno != EAGAIN) {
      Abandon(ErrnoText());
    }
    return false;
  }

  const auto length = static_cast<std::size_t>(result);
  received_bytes_ += length;
  arrived_at_ = StampOf(message);
  // A short read emptied the socket, so there is no need to ask again and be told EAGAIN.
  readable_ = length == segments.bytes() || peer_done_;
  const std::size_t landed = std::min(length, landing_bytes);
  return (landed == 0 || AdvanceBody(landed, alive)) &&
         Parse(loop_.scratch().first(length - landed), alive);
}

bool TcpChannel::Parse(ByteView bytes, const Alive& alive) {
  while (!bytes.empty()) {
    if (body_left_ == 0) {
      if (!TakeHead(bytes, alive)) return false;
      continue;
    }
    const std::size_t length =
        std::min(bytes.size(), landing_.empty() ? body_left_ : landing_.back().size());
    if (!landing_.empty()) std::memcpy(landing_.back().data(), bytes.data(), length);
    bytes = bytes.subspan(length);
    if (!AdvanceBody(length, alive)) return false;
  }
  return true;
}

std::optional<ByteView> TcpChannel::Assemble(ByteView& bytes, std::size_t length) {
  if (partial_.empty() && bytes.size() >= length) return bytes.first(length);
  if (partial_.size() < length) {
    const ByteView more = bytes.first(std::min(bytes.size(), length - partial_.size()));
    if (long_head_ != LongHead::kHeldBack) partial_.reserve(length);
    partial_.insert(partial_.end(), more.begin(), more.end());
    bytes = bytes.subspan(more.size());
  }
  if (partial_.size() < length) return std::nullopt;
  return ByteView(partial_).first(length);
}

bool TcpChannel::TakeHead(ByteView& bytes, const Alive& alive) {
  FramePrefix prefix{};
  const std::optional<ByteView> start = Assemble(bytes, sizeof prefix);
  if (!start) return true;
  std::memcpy(&prefix, start->data(), sizeof prefix);
  if (prefix.head_bytes > max_head_bytes_ || prefix.body_bytes > max_body_bytes_) {
    Abandon(fmt::format("the peer sent a frame of {} + {} bytes, past the limit of {} + {}",
                        prefix.head_bytes.value(), prefix.body_bytes.value(), max_head_bytes_,
                        max_body_bytes_));
    return false;
  }
  const std::size_t length = sizeof prefix + prefix.head_bytes;
  if (long_head_ == LongHead::kNone && length > kFirstLookahead &&
      partial_.size() + bytes.size() < length) {
    const bool may = receiver_->MayGather(prefix.head_bytes);
    long_head_ = may ? LongHead::kGathering : LongHead::kHeldBack;
  }
  const std::optional<ByteView> whole = Assemble(bytes, length);
  if (!whole) return true;
  long_head_ = LongHead::kNone;
  if (partial_.empty()) bytes = bytes.subspan(whole->size());

  const Bytes keeps_head = std::exchange(partial_, {});
  const Landing landing = receiver_->OnHead(whole->subspan(sizeof prefix), prefix.body_bytes);
  if (alive.expired()) return false;

  std::size_t room = 0;
  for (const ByteSpan part : landing) {
    if (!part.empty()) landing_.push_back(part);
    room += part.size();
  }
  std::ranges::reverse(landing_);
  Check(landing.empty() || room == prefix.body_bytes, "a landing is as long as its body");
  body_left_ = prefix.body_bytes;
  large_body_ = room >= kLargeBodyBytes;
  if (large_body_) loop_.NoteLargeBody();
  return true;
}

bool TcpChannel::AdvanceBody(std::size_t length, const Alive& alive) {
  body_left_ -= length;
  while (!landing_.empty() && length >= landing_.back().size()) {
    length -= landing_.back().size();
    landing_.pop_back();
  }
  if (!landing_.empty()) landing_.back() = landing_.back().subspan(length);
  if (body_left_ == 0) receiver_->OnBody();
  return !alive.expired();
}

void TcpChannel::CloseSocket() {
  StopConnecting();
  if (!socket_) return;
  if (errand_) unsent_.PutBack(std::exchange(errand_, nullptr)->Run());
  // The peer is owed half a frame. A reset tells it now, not after all that is queued.
  if (unsent_.bytes() > 0) SetOption(socket_, SOL_SOCKET, SO_LINGER, linger{1, 0});
  loop_.Unwatch(socket_);
  socket_ = Descriptor();
}

void TcpChannel::Abandon(std::string why) {
  CloseSocket();
  state_ = State::kFailed;
  failure_ = std::move(why);
  loop_.ServeAgain(*this);
}

}  // namespace sluice::io
