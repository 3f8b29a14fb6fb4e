#include "sim/fakes/connection.h"

#include <algorithm>

namespace sluice::sim {
namespace {

constexpr std::size_t kFramingBytes = 8;
constexpr std::size_t kMaxPacketBytes = 96 * kKiB;
// A narrower window bounds the packets too, so that bytes trickle in as on a real slow link.
constexpr std::size_t kNarrowWindowBytes = 4 * kKiB;
constexpr Duration kLeastRetransmitDelay = 20ms;
constexpr Duration kMaxRetransmitDelay = 200ms;

template <class Spans>
std::size_t TotalBytes(const Spans& spans) {
  std::size_t total = 0;
  for (const auto& span : spans) total += span.size();
  return total;
}

}  // namespace

class Connection::Handle final : public io::Channel {
 public:
  Handle(std::shared_ptr<Connection> connection, End& end)
      : connection_(std::move(connection)), end_(end) {}
  ~Handle() override {
    connection_->Close(end_);
    std::exchange(end_.unsent, {});
  }

  void Start(io::Receiver& receiver) override {
    end_.receiver = &receiver;
    connection_->ScheduleDelivery(end_);
  }
  void Send(io::Frame frame) override {
    std::shared_ptr(connection_)->Send(end_, std::move(frame));
  }
  void Limit(std::size_t head_bytes, std::size_t body_bytes) override {
    end_.max_head_bytes = head_bytes;
    end_.max_body_bytes = body_bytes;
  }
  [[nodiscard]] std::size_t UnsentBytes() const override { return end_.unsent_bytes; }
  [[nodiscard]] std::size_t UndeliveredBytes() const override {
    const End& peer = connection_->PeerOf(end_);
    const std::size_t heads = std::ranges::count(peer.inbound, Packet::Kind::kHead, &Packet::kind);
    return end_.unsent_bytes + peer.inbound_bytes + heads * kFramingBytes;
  }
  [[nodiscard]] Instant LastArrival() const override {
    return end_.site.host->machine().ClockAt(end_.last_arrival);
  }
  [[nodiscard]] std::optional<std::size_t> BytesAtCard() const override {
    if (UndeliveredBytes() == 0) return std::nullopt;
    if (end_.site.host->link.queues_beyond_host) return 0;
    std::size_t bytes = 0;
    for (const Packet& packet : connection_->PeerOf(end_).inbound) {
      if (packet.leaves > connection_->scheduler_.Now()) bytes += packet.bytes.size();
    }
    return bytes;
  }
  [[nodiscard]] std::uint64_t Losses() const override { return connection_->losses_; }
  [[nodiscard]] std::string OwnHost() const override { return end_.site.host->number; }
  [[nodiscard]] std::uint64_t ReceivedBytes() const override { return end_.received_bytes; }
  [[nodiscard]] Address Peer() const override {
    return {connection_->PeerOf(end_).site.host->number, connection_->address_.port};
  }

 private:
  std::shared_ptr<Connection> connection_;
  End& end_;
};

Connection::Connection(Network& network, Site from, const Address& address)
    : network_(network),
      scheduler_(network.scheduler_),
      address_(address),
      ends_{End{.site = from}, End{.site = {.host = &network.HostNamed(address.host)}}} {}

std::unique_ptr<io::Channel> Connection::Dial() {
  Launch(ends_[0], {.kind = Packet::Kind::kConnect});
  return std::make_unique<Handle>(shared_from_this(), ends_[0]);
}

Link Connection::link() const {
  const Link& a = ends_[0].site.host->link;
  const Link& b = ends_[1].site.host->link;
  return {std::max(a.latency, b.latency), std::max(a.jitter, b.jitter),
          std::min(a.bytes_per_s, b.bytes_per_s), std::min(a.window_bytes, b.window_bytes),
          std::max(a.loss_percent, b.loss_percent)};
}

void Connection::Send(End& from, io::Frame frame) {
  const std::size_t body_bytes = TotalBytes(frame.body);
  from.unsent_bytes += kFramingBytes + frame.head.size() + body_bytes;
  from.unsent.push_back(std::move(frame));
  // A real channel may be done with a body before Send returns.
  if (body_bytes > 0 && !from.transmit_scheduled && scheduler_.rng().Percent(25)) {
    Transmit(from);
  } else {
    ScheduleTransmit(from, scheduler_.Now() + 1us);
  }
}

void Connection::ScheduleTransmit(End& from, Instant when) {
  if (from.transmit_scheduled || from.unsent.empty()) return;
  from.transmit_scheduled = true;
  scheduler_.At(when, from.site.strand, [self = shared_from_this(), &from] {
    from.transmit_scheduled = false;
    self->Transmit(from);
  });
}

void Connection::Transmit(End& from) {
  std::vector<std::shared_ptr<const void>> sent;  // Let go of last, as that may call the channel.
  while (from.open && !broken_ && !from.unsent.empty() &&
         PeerOf(from).inbound_bytes < link().window_bytes) {
    Launch(from, NextPacket(from));
    if (TotalBytes(from.unsent.front().body) > 0) {
      if (PeerOf(from).inbound.back().kind == Packet::Kind::kHead) continue;
      if (from.site.host->link.queues_beyond_host) continue;
      ScheduleTransmit(from, from.site.host->sending_until);
      return;
    }
    if (from.unsent.front().owner) sent.push_back(std::move(from.unsent.front().owner));
    from.unsent.pop_front();
    from.head_sent = false;
  }
}

Connection::Packet Connection::NextPacket(End& from) {
  io::Frame& frame = from.unsent.front();
  const std::size_t body_bytes = TotalBytes(frame.body);
  if (!std::exchange(from.head_sent, true)) {
    from.unsent_bytes -= kFramingBytes + frame.head.size();
    return {Packet::Kind::kHead, std::move(frame.head), body_bytes};
  }
  Rng& rng = scheduler_.rng();
  const std::size_t window = link().window_bytes;
  const std::size_t wanted = std::min(rng.Percent(50) ? body_bytes : rng.Between(1, body_bytes),
                                      window < kNarrowWindowBytes ? window : kMaxPacketBytes);
  Packet packet{.kind = Packet::Kind::kBody};
  packet.bytes.reserve(wanted);
  for (ByteView& part : frame.body) {
    const ByteView taken = part.first(std::min(part.size(), wanted - packet.bytes.size()));
    packet.bytes.insert(packet.bytes.end(), taken.begin(), taken.end());
    part = part.subspan(taken.size());
  }
  from.unsent_bytes -= wanted;
  return packet;
}

void Connection::Launch(End& from, Packet packet) {
  const Link path = link();
  Host& host = *from.site.host;
  const bool switched = host.link.port_bytes > 0;
  packet.leaves = host.sending_until =
      std::max(host.sending_until, scheduler_.Now()) +
      Duration(1s) * packet.bytes.size() / (switched ? host.link : path).bytes_per_s;
  packet.arrives = host.sending_until + path.latency + scheduler_.rng().Between(0s, path.jitter);
  while (path.loss_percent > 0 && scheduler_.rng().Percent(path.loss_percent)) {
    packet.arrives += kMaxRetransmitDelay;
    ++losses_;
  }
  network_.sent_bytes_[host.name] += packet.bytes.size();
  scheduler_.Trace(packet.kind == Packet::Kind::kHead ? ChecksumOf(packet.bytes)
                                                      : packet.bytes.size());
  End& to = PeerOf(from);
  if (packet.kind == Packet::Kind::kHead) ++host.messages_to[to.site.host->name][address_.port];
  packet.number = to.launched_to++;
  if (switched) PassSwitchAt(std::exchange(packet.arrives, Instant::max()), to, packet.number);
  to.inbound_bytes += packet.bytes.size();
  to.inbound.push_back(std::move(packet));
  ScheduleDelivery(to);
}

void Connection::PassSwitchAt(Instant when, End& to, std::uint64_t number) {
  scheduler_.After(when - scheduler_.Now(), [this, self = shared_from_this(), &to, number] {
    const auto packet = std::ranges::find(to.inbound, number, &Packet::number);
    if (packet == to.inbound.end()) return;
    Host& host = *to.site.host;
    const auto time_for = [&](std::uint64_t bytes) {
      return Duration(1s) * bytes / host.link.bytes_per_s;
    };
    const Instant now = scheduler_.Now();
    const Instant through = std::max(host.receiving_until, now) + time_for(packet->bytes.size());
    if (through > now + time_for(host.link.port_bytes)) {
      ++host.overflows;
      ++losses_;
      return PassSwitchAt(now + kLeastRetransmitDelay, to, number);
    }
    packet->arrives = host.receiving_until = through;
    ScheduleDelivery(to);
  });
}

void Connection::ScheduleDelivery(End& to, Duration delay) {
  const bool coming = !to.inbound.empty() && to.inbound.front().arrives != Instant::max();
  if (to.delivery_scheduled || !to.open || (!coming && !broken_)) return;
  to.delivery_scheduled = true;
  const Instant soonest = scheduler_.Now() + delay;
  scheduler_.At(broken_ ? soonest : std::max(soonest, to.inbound.front().arrives), to.site.strand,
                [self = shared_from_this(), &to] {
                  to.delivery_scheduled = false;
                  self->Deliver(to);
                });
}

void Connection::Deliver(End& to) {
  End& from = PeerOf(to);
  const bool accepted = to.site.strand != nullptr;
  if (!to.open || (accepted && to.receiver == nullptr)) return;
  if (broken_) return Report(to, why_broken_);
  if (!network_.Passes(*from.site.host, *to.site.host) ||
      (!accepted && !network_.Passes(*to.site.host, *from.site.host))) {
    return HoldUp(to);
  }
  to.held_up_since.reset();
  if (!accepted) return Accept();

  while (to.open && !to.inbound.empty() && to.inbound.front().arrives <= scheduler_.Now()) {
    const Packet packet = std::move(to.inbound.front());
    to.inbound.pop_front();
    to.inbound_bytes -= packet.bytes.size();
    to.last_arrival = packet.arrives;
    if (packet.kind == Packet::Kind::kHead) {
      ReceiveHead(to, packet);
    } else if (packet.kind == Packet::Kind::kBody) {
      ReceiveBody(to, packet.bytes);
    } else {
      Report(to, ends_[1].site.strand == nullptr ? "the connection was refused"
                                                 : "the peer closed the connection");
    }
  }
  ScheduleDelivery(to);
  ScheduleTransmit(from, scheduler_.Now() + link().latency);
}

void Connection::HoldUp(End& to) {
  if (to.held_up_since) return;
  to.held_up_since = scheduler_.Now();
  scheduler_.After(kGiveUpAfter, [self = shared_from_this(), &to, since = scheduler_.Now()] {
    if (to.held_up_since == since) self->Break("the connection timed out");
  });
}

void Connection::Accept() {
  End& end = ends_[1];
  end.inbound.pop_front();
  const Network::Listener* listener = network_.ListenerAt(*end.site.host, address_.port);
  if (listener == nullptr) return Close(end);
  end.site.strand = listener->site.strand;
  scheduler_.At(scheduler_.Now(), end.site.strand,
                [self = shared_from_this(), &end, accept = listener->accept] {
                  accept(std::make_unique<Handle>(self, end));
                });
}

void Connection::ReceiveHead(End& to, const Packet& packet) {
  to.received_bytes += kFramingBytes + packet.bytes.size();
  if (packet.bytes.size() > to.max_head_bytes || packet.body_bytes > to.max_body_bytes) {
    return Report(to, "the peer sent a frame past the limit");
  }
  to.body_left = packet.body_bytes;
  to.landing = to.receiver->OnHead(packet.bytes, packet.body_bytes);
  Check(to.landing.empty() || TotalBytes(to.landing) == packet.body_bytes,
        "a landing is as long as its body");
}

void Connection::ReceiveBody(End& to, ByteView bytes) {
  to.received_bytes += bytes.size();
  to.body_left -= bytes.size();
  for (ByteSpan& part : to.landing) {
    const std::size_t length = std::min(part.size(), bytes.size());
    std::copy_n(bytes.begin(), length, part.begin());
    part = part.subspan(length);
    bytes = bytes.subspan(length);
  }
  if (to.body_left == 0) to.receiver->OnBody();
}

void Connection::Close(End& end) {
  if (!std::exchange(end.open, false) || broken_) return;
  End& peer = PeerOf(end);
  // Closing with bytes unsent or unread resets the connection, which may lose those in flight.
  if ((end.unsent_bytes > 0 || !end.inbound.empty()) && end.site.strand != nullptr) {
    const std::size_t connects = peer.site.strand == nullptr ? 1 : 0;
    while (peer.inbound.size() > connects && scheduler_.rng().Percent(50)) {
      peer.inbound_bytes -= peer.inbound.back().bytes.size();
      peer.inbound.pop_back();
    }
  }
  Launch(end, {.kind = Packet::Kind::kClose});
}

void Connection::Report(End& end, std::string_view why) {
  Close(end);
  if (end.receiver == nullptr) return;
  const std::string peer = &end == ends_.data() ? fmt::format("{}:{}", address_.host, address_.port)
                                                : ends_[0].site.host->name;
  end.receiver->OnClosed({Code::kUnavailable, fmt::format("{}: {}", peer, why)});
}

void Connection::Break(std::string_view why) {
  if (std::exchange(broken_, true)) return;
  why_broken_ = why;
  for (End& end : ends_) ScheduleDelivery(end, scheduler_.rng().Between(0s, link().jitter));
}

void Connection::Reap() {
  for (End& end : ends_) {
    if (end.open && end.site.strand != nullptr && end.site.strand->dead) Close(end);
  }
}

void Connection::RetryHeldUp() {
  for (End& end : ends_) {
    if (end.held_up_since) ScheduleDelivery(end, scheduler_.rng().Between(0s, kMaxRetransmitDelay));
  }
}

std::size_t Connection::OpenEndsOn(const Host& host) const {
  return static_cast<std::size_t>(std::ranges::count_if(ends_, [&](const End& end) {
    return end.open && end.site.strand != nullptr && &end.site.host->machine() == &host;
  }));
}

}  // namespace sluice::sim
