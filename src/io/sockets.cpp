#include "io/sockets.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <cstring>

namespace sluice::io {
namespace {

constexpr int kTcpRtoMinUs = 45;  // TCP_RTO_MIN_US, which most systems' headers lack.
constexpr int kLeastRetransmitMicroseconds = 20'000;
constexpr int kKeepaliveIdleSeconds = 10;
constexpr int kKeepaliveIntervalSeconds = 5;
constexpr int kGiveUpMilliseconds = 30'000;
constexpr int kFirstWindowBytes = kMiB;

Endpoints LookUp(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error =
      getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found);
  if (error != 0) {
    return Fail(Code::kUnavailable, "cannot resolve the name: {}",
                error == EAI_SYSTEM ? ErrnoText() : gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(found, &freeaddrinfo);
  std::vector<Endpoint> endpoints;
  for (; found != nullptr; found = found->ai_next) {
    Endpoint& endpoint = endpoints.emplace_back();
    endpoint.length = found->ai_addrlen;
    std::memcpy(&endpoint.storage, found->ai_addr, found->ai_addrlen);
  }
  return endpoints;
}

Address AddressFrom(decltype(&getsockname) query, const Descriptor& socket) {
  Endpoint endpoint;
  if (query(socket.get(), endpoint.get(), &endpoint.length) < 0) return {};
  return NumericAddress(endpoint);
}

// A connection's window would start at 64 KiB, so its first fragment would take three round trips.
// SO_RCVBUF is capped by the system's settings, and stops the buffer from growing. A low-water mark
// enlarges it with neither drawback, but also bounds the window until that is undone.
void WidenFirstWindow(const Descriptor& socket) {
  SetOption(socket, SOL_SOCKET, SO_RCVLOWAT, kFirstWindowBytes);
  SetOption(socket, SOL_SOCKET, SO_RCVLOWAT, 1);
  SetOption(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, 0);
}

}  // namespace

void Endpoint::SetPort(std::uint16_t port) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  reinterpret_cast<sockaddr_in*>(&storage)->sin_port = htons(port);
}

Endpoints Resolve(const Address& address) { return LookUp(address, 0); }

Endpoints ParseNumeric(const Address& address) { return LookUp(address, AI_NUMERICHOST); }

Address NumericAddress(const Endpoint& endpoint) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (getnameinfo(endpoint.get(), endpoint.length, host.data(), host.size(), port.data(),
                  port.size(), NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return {};
  }
  return {host.data(), static_cast<std::uint16_t>(std::stoi(port.data()))};
}

Address LocalAddress(const Descriptor& socket) { return AddressFrom(&getsockname, socket); }

Address PeerAddress(const Descriptor& socket) { return AddressFrom(&getpeername, socket); }

// A full queue makes TCP reduce its window, which a firewall or a lost route does not.
bool WasRefusedByCard(const Descriptor& socket) {
  // The C library's tcp_info ends before the bytes not sent and the peer's window.
  struct {
    tcp_info known;
    std::array<std::byte, 144 - sizeof(tcp_info)> skipped;
    std::uint32_t not_sent;
    std::array<std::byte, 80> skipped_too;
    std::uint32_t peers_window;
  } info{};
  socklen_t length = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return info.known.tcpi_ca_state == TCP_CA_CWR && info.known.tcpi_unacked == 0 &&
         info.not_sent > 0 && info.peers_window >= info.known.tcpi_snd_mss;
}

std::uint64_t LossesOf(const Descriptor& socket) {
  // The C library's tcp_info ends before the count of packets that arrived out of order.
  struct {
    tcp_info known;
    std::array<std::byte, 224 - sizeof(tcp_info)> skipped;
    std::uint32_t out_of_order;
  } info{};
  socklen_t length = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return std::uint64_t{info.known.tcpi_total_retrans} + info.out_of_order;
}

Descriptor OpenSocket(const Endpoint& endpoint) {
  Descriptor opened(
      socket(endpoint.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!opened) return opened;
  SetOption(opened, IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(opened, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(opened, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  SetOption(opened, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  SetOption(opened, IPPROTO_TCP, TCP_USER_TIMEOUT, kGiveUpMilliseconds);
  // Flow control bounds the queues. A default such as BBR would only spend CPU on pacing, from
  // rates that bursts of one fragment cannot measure. Any process may choose Reno.
  SetOption(opened, IPPROTO_TCP, TCP_CONGESTION, std::to_array("reno"));
  // Many hosts that send to one node overflow its switch port, and each connection that loses its
  // last packets would idle for 200 ms. Linux ignores this before 6.15.
  SetOption(opened, IPPROTO_TCP, kTcpRtoMinUs, kLeastRetransmitMicroseconds);
  WidenFirstWindow(opened);
  return opened;
}

}  // namespace sluice::io
