// Both ends of one fake TCP connection. Bodies leave the sender's memory and reach the landing late
// and in parts, so that code which lets go of either too soon is caught.
#pragma once

#include <array>
#include <deque>
#include <limits>
#include <optional>

#include "sim/fakes/network.h"

namespace sluice::sim {

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Network& network, Site from, const Address& address);

  // Starts connecting, and returns the caller's end.
  std::unique_ptr<io::Channel> Dial();

  // Loses what is in flight, and tells both ends.
  void Break(std::string_view why);
  void Reap();
  void RetryHeldUp();
  [[nodiscard]] std::size_t OpenEndsOn(const Host& host) const;

 private:
  class Handle;

  struct Packet {
    enum class Kind { kConnect, kHead, kBody, kClose };
    Kind kind = Kind::kClose;
    Bytes bytes{};
    std::size_t body_bytes = 0;
    std::uint64_t number = 0;
    Instant leaves{};
    Instant arrives{};  // The end of time, until it has passed the switch.
  };

  struct End {
    Site site;
    bool open = true;  // False once its channel is destroyed or has been told of the end.
    io::Receiver* receiver = nullptr;
    std::size_t max_head_bytes = std::numeric_limits<std::size_t>::max();
    std::size_t max_body_bytes = std::numeric_limits<std::size_t>::max();

    std::deque<io::Frame> unsent{};
    std::size_t unsent_bytes = 0;
    bool head_sent = false;
    bool transmit_scheduled = false;

    std::deque<Packet> inbound{};
    std::size_t inbound_bytes = 0;
    bool delivery_scheduled = false;
    std::optional<Instant> held_up_since{};
    io::Landing landing{};
    std::size_t body_left = 0;
    std::uint64_t received_bytes = 0;
    Instant last_arrival{};
    std::uint64_t launched_to = 0;
  };

  End& PeerOf(const End& end) { return ends_[&end == ends_.data() ? 1 : 0]; }
  [[nodiscard]] Link link() const;

  void Send(End& from, io::Frame frame);
  void ScheduleTransmit(End& from, Instant when);
  void Transmit(End& from);
  Packet NextPacket(End& from);
  void Launch(End& from, Packet packet);
  void PassSwitchAt(Instant when, End& to, std::uint64_t number);

  void ScheduleDelivery(End& to, Duration delay = {});
  void Deliver(End& to);
  void HoldUp(End& to);
  void Accept();
  void ReceiveHead(End& to, const Packet& packet);
  static void ReceiveBody(End& to, ByteView bytes);

  void Close(End& end);
  void Report(End& end, std::string_view why);

  Network& network_;
  Scheduler& scheduler_;
  Address address_;
  std::array<End, 2> ends_;  // The caller's, then the listener's.
  std::uint64_t losses_ = 0;
  bool broken_ = false;
  std::string why_broken_;
};

}  // namespace sluice::sim
