// By which address a node is reached when nobody has said. Host names do not resolve everywhere,
// and a host may have addresses that lead nowhere, such as a container bridge's.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/striping.h"

namespace sluice::launch {

// What a founder tells the others of itself.
struct Whereabouts {
  std::string machine;
  std::string host;  // As it was told, or else the machine's name.
  // The machine's addresses, as 10.1.0.7/16, if the founder was told none.
  std::vector<std::string> networks{};
};

// This machine's IPv4 addresses but loopback, in that form. The default route's comes first.
[[nodiscard]] std::vector<std::string> OwnNetworks();

// A host for each founder: their names if each resolves here to an address of its machine, else
// their addresses in a subnet that all share, else each one's first. It passes over addresses that
// several machines have.
[[nodiscard]] std::vector<std::string> ChooseHosts(std::span<const Whereabouts> founders);

// For a node that joins: the IPv4 address from which this machine would call the first of `members`
// that resolves to anything but loopback. It sends nothing.
[[nodiscard]] std::optional<std::string> AddressTowards(std::span<const Address> members);

// What shows that two nodes are on this machine, however each is listed: the numbers of `own`, and
// the address towards `members`. A host's own name may lead to loopback, as every other's does
// there.
[[nodiscard]] std::vector<std::string> NumbersOfHost(const Address& own,
                                                     std::span<const Address> members);

// Whether that name or address is one of this machine's.
[[nodiscard]] bool IsOwnHost(const std::string& host);

// Whether it is a numeric address that this machine does not have, or has no longer.
[[nodiscard]] bool IsForeignAddress(const std::string& host);

// Whether it is a numeric loopback address, while some of the `members` have another kind.
[[nodiscard]] bool IsLoopbackAmong(const std::string& host, std::span<const Address> members);

// kUnavailable if this machine has lost the address `last`, and nothing else would lead the
// `members` to it.
[[nodiscard]] Status CheckMayBeReached(const std::string& last, std::span<const Address> members);

// How many of `nodes` are on this machine, which is reached as `own_host` and perhaps through other
// cards. Only names that contain its own or a card's, such as alpha-ib1, are looked up, since a
// thousand nodes must not each resolve a thousand.
[[nodiscard]] std::size_t CountHere(std::span<const Address> nodes, const std::string& own_host);

// Whether something there accepts a connection within a moment.
[[nodiscard]] bool Listens(const Address& address);

}  // namespace sluice::launch
