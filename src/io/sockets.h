// Addresses and options of TCP sockets. Internal to this layer.
#pragma once

#include <sys/socket.h>

#include <vector>

#include "base/striping.h"
#include "io/descriptor.h"

namespace sluice::io {

struct Endpoint {
  sockaddr_storage storage{};
  socklen_t length = sizeof storage;

  [[nodiscard]] sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  void SetPort(std::uint16_t port);
};
using Endpoints = Result<std::vector<Endpoint>>;  // Never an empty list.

// Blocks.
[[nodiscard]] Endpoints Resolve(const Address& address);
// Fails for a name.
[[nodiscard]] Endpoints ParseNumeric(const Address& address);

[[nodiscard]] Address NumericAddress(const Endpoint& endpoint);
// Numeric. Empty if the socket has none.
[[nodiscard]] Address LocalAddress(const Descriptor& socket);
[[nodiscard]] Address PeerAddress(const Descriptor& socket);
// As Channel::Losses.
[[nodiscard]] std::uint64_t LossesOf(const Descriptor& socket);
// As Channel::RefusedByCard.
[[nodiscard]] bool WasRefusedByCard(const Descriptor& socket);

// Non-blocking and close-on-exec. It sends without delay and fails after 30 s of silence from the
// peer's machine. The sockets that it accepts inherit those two options.
[[nodiscard]] Descriptor OpenSocket(const Endpoint& endpoint);

template <class T>
void SetOption(const Descriptor& socket, int level, int name, T value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

}  // namespace sluice::io
