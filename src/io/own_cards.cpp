#include "io/own_cards.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <fstream>
#include <memory>
#include <span>

namespace sluice::io {
namespace {

using Octets = std::span<const std::uint8_t>;

Octets OctetsOf(const sockaddr* address) {
  if (address->sa_family == AF_INET6) {
    return reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr.s6_addr;
  }
  const in_addr& number = reinterpret_cast<const sockaddr_in*>(address)->sin_addr;
  return {reinterpret_cast<const std::uint8_t*>(&number), sizeof number};
}

// A bridge claims the speed of its fastest port, and a container's virtual one claims 10 Gbit/s.
// So does a VPN's tunnel, whatever carries it.
std::uint32_t SpeedOf(const std::string& name) {
  const std::string folder = "/sys/class/net/" + name.substr(0, name.find(':'));
  if (std::ifstream(folder + "/bridge/bridge_id") || std::ifstream(folder + "/tun_flags")) return 0;
  std::int32_t mbit = 0;
  std::ifstream(folder + "/speed") >> mbit;
  return std::max(mbit, 0);
}

}  // namespace

std::string OwnCard::Subnet() const { return host + '/' + std::to_string(prefix_bits); }

std::vector<OwnCard> FindOwnCards() {
  ifaddrs* list = nullptr;
  if (::getifaddrs(&list) != 0) return {};
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> owner(list, &::freeifaddrs);
  std::vector<OwnCard> cards;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_netmask == nullptr) continue;
    const int family = entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    std::array<char, INET6_ADDRSTRLEN> text{};
    ::inet_ntop(family, OctetsOf(entry->ifa_addr).data(), text.data(), text.size());
    if (InSubnet(text.data(), "fe80::/10")) continue;
    OwnCard card{.name = entry->ifa_name,
                 .host = text.data(),
                 .mbit = SpeedOf(entry->ifa_name),
                 .running = (entry->ifa_flags & IFF_RUNNING) != 0,
                 .loopback = (entry->ifa_flags & IFF_LOOPBACK) != 0};
    for (const std::uint8_t octet : OctetsOf(entry->ifa_netmask)) {
      card.prefix_bits += std::popcount(octet);
    }
    cards.push_back(std::move(card));
  }
  std::ranges::stable_partition(cards, &OwnCard::IsIpv4);
  return cards;
}

bool InSubnet(const std::string& host, const std::string& subnet) {
  const std::size_t slash = subnet.find('/');
  if (slash == std::string::npos) return false;
  const bool is_ipv4 = host.find(':') == std::string::npos;
  const int family = is_ipv4 ? AF_INET : AF_INET6;
  std::array<std::uint8_t, sizeof(in6_addr)> address{};
  std::array<std::uint8_t, sizeof(in6_addr)> network{};
  unsigned bits = 0;
  const char* const end = subnet.data() + subnet.size();
  const auto [rest, error] = std::from_chars(subnet.data() + slash + 1, end, bits);
  if (error != std::errc() || rest != end || bits > (is_ipv4 ? 32 : 128) ||
      ::inet_pton(family, host.c_str(), address.data()) != 1 ||
      ::inet_pton(family, subnet.substr(0, slash).c_str(), network.data()) != 1) {
    return false;
  }
  for (unsigned bit = 0; bit < bits; ++bit) {
    if (((address[bit / 8] ^ network[bit / 8]) & (0x80 >> bit % 8)) != 0) return false;
  }
  return true;
}

}  // namespace sluice::io
