// This host's network cards.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace sluice::io {

// One address of a card.
struct OwnCard {
  std::string name;
  std::string host;
  int prefix_bits = 0;
  std::uint32_t mbit = 0;  // 0: unknown.
  bool running = true;
  bool loopback = false;

  [[nodiscard]] bool IsIpv4() const { return host.find(':') == std::string::npos; }
  // As 10.1.0.7/16.
  [[nodiscard]] std::string Subnet() const;
};

// IPv4 first. Link-local IPv6 addresses are left out: peers could not name them.
[[nodiscard]] std::vector<OwnCard> FindOwnCards();

// False unless both are numeric.
[[nodiscard]] bool InSubnet(const std::string& host, const std::string& subnet);

}  // namespace sluice::io
