// The network cards that a node offers to its callers.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/striping.h"
#include "io/own_cards.h"

namespace sluice::launch {

// Those that --interface names: names ("ib0"), subnets ("10.1.0.0/16") and addresses, between
// commas or blanks. An address is not checked. At least one. Cards that run come first.
[[nodiscard]] Result<std::vector<Card>> GivenCards(const std::string& list,
                                                   std::span<const io::OwnCard> own);

// Without --interface: the IPv4 cards that run and tell their speed, the fastest first. One that
// has no link now keeps its speed from `before`.
[[nodiscard]] std::vector<Card> FoundCards(std::span<const io::OwnCard> own,
                                           std::span<const Card> before = {});

// Whether one of the `cards` has that address too, as for IPv6.
[[nodiscard]] bool IsAnotherAddressOf(std::span<const Card> cards, const std::string& host,
                                      std::span<const io::OwnCard> own);

// Of the cards that were found, those that are no slower than the one with that address. None if
// its speed is unknown.
[[nodiscard]] std::vector<Card> NoSlowerThan(const std::string& host, std::vector<Card> found);

}  // namespace sluice::launch
