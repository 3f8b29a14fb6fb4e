#include "launch/addresses.h"

#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <map>
#include <memory>
#include <set>

#include <boost/asio/ip/address.hpp>
#include <boost/asio/ip/network_v4.hpp>

#include "io/own_cards.h"
#include "io/sockets.h"
#include "launch/machine.h"

namespace sluice::launch {
namespace {

namespace ip = boost::asio::ip;
using Networks = std::vector<ip::network_v4>;

ip::address_v4 AddressOf(const sockaddr* address) {
  return ip::address_v4(ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr));
}

bool IsNumeric(const std::string& host) {
  boost::system::error_code not_numeric;
  ip::make_address(host, not_numeric);
  return !not_numeric;
}

std::string ShortName(const std::string& name) { return name.substr(0, name.find('.')); }

// Its own, and those of its addresses if it has several.
std::vector<std::string> OwnShortNames() {
  std::vector<std::string> names{ShortName(HostName())};
  const std::vector<std::string> networks = OwnNetworks();
  if (networks.size() < 2) return names;
  for (const std::string& network : networks) {
    const sockaddr_in address{
        AF_INET, 0, {htonl(ip::make_network_v4(network).address().to_uint())}, {}};
    std::array<char, NI_MAXHOST> name{};
    if (::getnameinfo(reinterpret_cast<const sockaddr*>(&address), sizeof address, name.data(),
                      name.size(), nullptr, 0, NI_NAMEREQD) == 0) {
      names.push_back(ShortName(name.data()));
    }
  }
  return names;
}

std::string DefaultRouteInterface() {
  std::ifstream routes("/proc/net/route");
  std::string name;
  std::string destination;
  for (std::string rest; routes >> name >> destination && std::getline(routes, rest);) {
    if (destination == "00000000") return name;
  }
  return {};
}

// Each founder's, without those that another machine has too.
std::vector<Networks> UniqueNetworks(std::span<const Whereabouts> founders) {
  std::map<std::string, std::set<std::string>> owners;
  for (const Whereabouts& founder : founders) {
    for (const std::string& network : founder.networks) owners[network].insert(founder.machine);
  }
  std::vector<Networks> unique;
  for (const Whereabouts& founder : founders) {
    Networks& own = unique.emplace_back();
    for (const std::string& text : founder.networks) {
      boost::system::error_code malformed;
      const ip::network_v4 network = ip::make_network_v4(text, malformed);
      if (!malformed && owners[text].size() == 1) own.push_back(network);
    }
  }
  return unique;
}

bool ResolvesInto(const std::string& name, const Networks& networks) {
  const auto leads_there = [&](const io::Endpoint& endpoint) {
    return endpoint.storage.ss_family == AF_INET &&
           std::ranges::any_of(networks, [&](const ip::network_v4& network) {
             return network.address() == AddressOf(endpoint.get());
           });
  };
  return std::ranges::any_of(io::Resolve({name, 0}).value_or(std::vector<io::Endpoint>()),
                             leads_there);
}

const ip::network_v4* Within(const Networks& networks, const ip::network_v4& subnet) {
  const auto found = std::ranges::find_if(
      networks, [&](const ip::network_v4& one) { return one.canonical() == subnet.canonical(); });
  return found != networks.end() ? &*found : nullptr;
}

std::optional<ip::network_v4> SharedSubnet(const std::vector<Networks>& all) {
  const auto first = std::ranges::find_if_not(all, &Networks::empty);
  if (first == all.end()) return std::nullopt;
  for (const ip::network_v4& subnet : *first) {
    const auto shares = [&](const Networks& own) { return own.empty() || Within(own, subnet); };
    if (std::ranges::all_of(all, shares)) return subnet;
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::string> OwnNetworks() {
  const std::string preferred = DefaultRouteInterface();
  std::vector<std::string> networks;
  for (const io::OwnCard& card : io::FindOwnCards()) {
    if (!card.IsIpv4() || !card.running || card.loopback) continue;
    networks.insert(card.name == preferred ? networks.begin() : networks.end(), card.Subnet());
  }
  return networks;
}

std::vector<std::string> ChooseHosts(std::span<const Whereabouts> founders) {
  const std::vector<Networks> networks = UniqueNetworks(founders);
  std::vector<std::string> hosts;
  bool by_name = true;
  for (std::size_t node = 0; node < founders.size(); ++node) {
    hosts.push_back(founders[node].host);
    by_name = by_name && (networks[node].empty() || ResolvesInto(hosts.back(), networks[node]));
  }
  if (by_name) return hosts;
  const std::optional<ip::network_v4> subnet = SharedSubnet(networks);
  for (std::size_t node = 0; node < founders.size(); ++node) {
    const Networks& own = networks[node];
    if (!own.empty()) hosts[node] = (subnet ? *Within(own, *subnet) : own[0]).address().to_string();
  }
  return hosts;
}

std::optional<std::string> AddressTowards(std::span<const Address> members) {
  for (const Address& member : members) {
    for (const io::Endpoint& endpoint : io::Resolve(member).value_or(std::vector<io::Endpoint>())) {
      const io::Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
      if (::connect(socket.get(), endpoint.get(), endpoint.length) != 0) continue;
      std::string own = io::LocalAddress(socket).host;
      if (!ip::make_address(own).is_loopback()) return own;
    }
  }
  return std::nullopt;
}

std::vector<std::string> NumbersOfHost(const Address& own, std::span<const Address> members) {
  std::set<std::string> numbers;
  for (const io::Endpoint& endpoint : io::Resolve(own).value_or(std::vector<io::Endpoint>())) {
    numbers.insert(io::NumericAddress(endpoint).host);
  }
  if (const auto outward = AddressTowards(members)) {
    std::erase_if(numbers,
                  [](const std::string& one) { return ip::make_address(one).is_loopback(); });
    numbers.insert(*outward);
  }
  return {numbers.begin(), numbers.end()};
}

bool IsOwnHost(const std::string& host) {
  const auto is_own = [](const io::Endpoint& endpoint) {
    const io::Descriptor socket(::socket(endpoint.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (::bind(socket.get(), endpoint.get(), endpoint.length) != 0) return false;
    // A host may let programs bind to any address, but not send from it. This sends nothing.
    return ::connect(socket.get(), endpoint.get(), endpoint.length) == 0 ||
           std::ranges::count(io::FindOwnCards(), io::NumericAddress(endpoint).host,
                              &io::OwnCard::host) > 0;
  };
  return std::ranges::any_of(io::Resolve({host, 0}).value_or(std::vector<io::Endpoint>()), is_own);
}

bool IsForeignAddress(const std::string& host) { return IsNumeric(host) && !IsOwnHost(host); }

bool IsLoopbackAmong(const std::string& host, std::span<const Address> members) {
  return IsNumeric(host) && ip::make_address(host).is_loopback() && AddressTowards(members);
}

Status CheckMayBeReached(const std::string& last, std::span<const Address> members) {
  if (!IsForeignAddress(last) || AddressTowards(members)) return {};
  const Address name{HostName(), 0};
  const auto is_here = [&](const Address& member) {
    return member.host == last || IsOwnHost(member.host);
  };
  if (IsOwnHost(name.host) && (AddressTowards({&name, 1}) || std::ranges::all_of(members, is_here)))
    return {};
  return Fail(Code::kUnavailable,
              "this host no longer has the address {}, and has no route to the other nodes: bring "
              "its network up, or give --interface",
              last);
}

std::size_t CountHere(std::span<const Address> nodes, const std::string& own_host) {
  const auto is_named = [&](const Address& node) {
    return node.host != own_host && !IsNumeric(node.host);
  };
  const auto names =
      std::ranges::any_of(nodes, is_named) ? OwnShortNames() : std::vector<std::string>();
  return std::ranges::count_if(nodes, [&](const Address& node) {
    const auto is_in_it = [&](const std::string& name) {
      return node.host.find(name) != std::string::npos;
    };
    const bool may_be = IsNumeric(node.host) || std::ranges::any_of(names, is_in_it);
    return node.host == own_host || (may_be && IsOwnHost(node.host));
  });
}

bool Listens(const Address& address) {
  const auto accepts = [](const io::Endpoint& endpoint) {
    const io::Descriptor socket(
        ::socket(endpoint.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    io::SetOption(socket, SOL_SOCKET, SO_SNDTIMEO, timeval{.tv_sec = 0, .tv_usec = 500'000});
    return ::connect(socket.get(), endpoint.get(), endpoint.length) == 0;
  };
  return std::ranges::any_of(io::Resolve(address).value_or(std::vector<io::Endpoint>()), accepts);
}

}  // namespace sluice::launch
