#include "io/ways.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <map>

#include "io/own_cards.h"

namespace sluice::io {
namespace {

constexpr std::uint32_t kRankOfGiven = std::numeric_limits<std::uint32_t>::max();

std::uint32_t RankOf(const OwnCard& own, const Card& card) {
  if (card.given()) return kRankOfGiven;
  return own.mbit == 0 ? card.mbit : std::min(own.mbit, card.mbit);
}

// The numbers of the own cards that are in its subnet.
std::vector<std::size_t> OwnCardsBeside(std::span<const OwnCard> own, const Card& card) {
  std::vector<std::size_t> beside;
  for (std::size_t number = 0; number < own.size(); ++number) {
    const auto same_card = [&](std::size_t other) { return own[other].name == own[number].name; };
    if (InSubnet(card.host, own[number].Subnet()) && std::ranges::none_of(beside, same_card)) {
      beside.push_back(number);
    }
  }
  return beside;
}

std::uint8_t CardNumber(std::size_t number) { return number % kMaxCards; }

void AddCrossedPairs(std::span<const OwnCard> own, std::span<const std::size_t> ours,
                     std::span<const Card* const> theirs, std::uint16_t port,
                     std::vector<Way>& ways) {
  // Each card gets a second partner before any gets a third.
  for (std::size_t shift = 1; shift < ours.size(); ++shift) {
    for (std::size_t pair = 0; pair < theirs.size(); ++pair) {
      const std::size_t number = ours[(pair + shift) % ours.size()];
      ways.push_back({.to = {theirs[pair]->host, port},
                      .from = own[number].host,
                      .card = CardNumber(number),
                      .presumed = false});
    }
  }
}

}  // namespace

std::vector<Way> WaysBetween(std::span<const OwnCard> own, const Address& listed,
                             std::span<const Card> cards) {
  std::vector<Way> ways;
  std::vector<Way> spare;  // Of the lowest rank.
  std::map<std::vector<std::size_t>, std::vector<const Card*>> subnets;
  for (std::size_t number = 0; number < cards.size(); ++number) {
    const Card& card = cards[number];
    // The node is on this host, or every host has that address.
    if (std::ranges::count(own, card.host, &OwnCard::host) > 0) {
      spare.push_back({.to = {card.host, listed.port}, .presumed = false});
      continue;
    }
    if (const auto beside = OwnCardsBeside(own, card); !beside.empty()) {
      subnets[beside].push_back(&card);
    } else if (card.given()) {
      ways.push_back({.to = {card.host, listed.port},
                      .card = CardNumber(own.size() + number),
                      .rank = kRankOfGiven,
                      .presumed = false});
    }
  }
  for (const auto& [ours, theirs] : subnets) {
    for (std::size_t pair = 0; pair < std::max(ours.size(), theirs.size()); ++pair) {
      const std::size_t number = ours[pair % ours.size()];
      const Card& card = *theirs[pair % theirs.size()];
      ways.push_back({.to = {card.host, listed.port},
                      .from = ours.size() > 1 ? own[number].host : "",
                      .card = CardNumber(number),
                      .rank = RankOf(own[number], card)});
    }
    AddCrossedPairs(own, ours, theirs, listed.port, spare);
  }
  // A node's only card is the one that it is listed at.
  if (cards.size() == 1 && ways.size() == 1) ways.clear();

  if (std::ranges::count(ways, listed, &Way::to) == 0) ways.push_back({listed});
  if (subnets.empty()) std::ranges::find(ways, listed, &Way::to)->presumed = true;
  std::ranges::stable_sort(ways, std::greater(), [&](const Way& way) {
    return std::tuple(way.presumed, way.to == listed, way.rank);
  });
  for (Way& way : spare) {
    const auto is_it = [&](const Way& other) {
      return other.to == way.to && other.from == way.from;
    };
    if (cards.size() > 1 && std::ranges::none_of(ways, is_it)) ways.push_back(std::move(way));
  }
  ways.resize(std::min(ways.size(), kMaxWays));
  return ways;
}

std::vector<Way> WaysTo(Loop& loop, const Address& listed, std::span<const Card> cards) {
  if (cards.empty()) return {Way{listed}};
  return WaysBetween(loop.Cards(), listed, cards);
}

}  // namespace sluice::io
