#include "launch/card_choice.h"

#include <algorithm>
#include <functional>
#include <set>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/asio/ip/address.hpp>

#include "base/text.h"
#include "launch/machine.h"

namespace sluice::launch {
namespace {

// One for each card that it names.
std::vector<std::string> HostsNamedBy(const std::string& choice, std::span<const io::OwnCard> own) {
  boost::system::error_code not_numeric;
  const auto numeric = boost::asio::ip::make_address(choice, not_numeric);
  if (!not_numeric) return {numeric.to_string()};
  std::vector<std::string> hosts;
  std::set<std::string> names;
  for (const io::OwnCard& card : own) {
    if ((card.name == choice || io::InSubnet(card.host, choice)) &&
        names.insert(card.name).second) {
      hosts.push_back(card.host);
    }
  }
  return hosts;
}

Error NoSuchCard(const std::string& choice, std::span<const io::OwnCard> own) {
  std::vector<std::string> offered;
  for (const io::OwnCard& card : own)
    offered.push_back(fmt::format("{} ({})", card.name, card.host));
  return {Code::kInvalidArgument,
          fmt::format("{} has no interface or subnet {}; it has {}", HostName(), Quoted(choice),
                      fmt::join(offered, ", "))};
}

}  // namespace

Result<std::vector<Card>> GivenCards(const std::string& list, std::span<const io::OwnCard> own) {
  std::vector<std::string> choices;
  boost::split(choices, list, boost::is_any_of(", \t"));
  std::erase(choices, "");
  if (choices.empty()) return Fail(NoSuchCard(list, own));
  std::vector<Card> cards;
  for (const std::string& choice : choices) {
    const std::vector<std::string> hosts = HostsNamedBy(choice, own);
    if (hosts.empty()) return Fail(NoSuchCard(choice, own));
    for (const std::string& host : hosts) {
      if (std::ranges::count(cards, host, &Card::host) == 0) cards.push_back({host});
    }
  }
  if (cards.size() > kMaxCards) {
    return Fail(Code::kInvalidArgument,
                "--interface {} names {} cards, and a node serves at most {}", Quoted(list),
                cards.size(), kMaxCards);
  }
  std::ranges::stable_partition(cards, [&](const Card& card) {
    const auto found = std::ranges::find(own, card.host, &io::OwnCard::host);
    return found == own.end() || found->running;
  });
  return cards;
}

std::vector<Card> FoundCards(std::span<const io::OwnCard> own, std::span<const Card> before) {
  std::vector<Card> cards;
  for (const io::OwnCard& card : own) {
    if (card.running && card.IsIpv4() && card.mbit != 0) cards.push_back({card.host, card.mbit});
    const auto known = std::ranges::find(before, card.host, &Card::host);
    if (!card.running && known != before.end() && !known->given()) cards.push_back(*known);
  }
  std::ranges::stable_sort(cards, std::greater(), &Card::mbit);
  cards.resize(std::min(cards.size(), kMaxCards));
  return cards;
}

bool IsAnotherAddressOf(std::span<const Card> cards, const std::string& host,
                        std::span<const io::OwnCard> own) {
  const auto named = std::ranges::find(own, host, &io::OwnCard::host);
  const auto is_among = [&](const io::OwnCard& card) {
    return card.name == named->name && std::ranges::count(cards, card.host, &Card::host) > 0;
  };
  return named != own.end() && !is_among(*named) && std::ranges::any_of(own, is_among);
}

std::vector<Card> NoSlowerThan(const std::string& host, std::vector<Card> found) {
  const auto listed = std::ranges::find(found, host, &Card::host);
  if (listed == found.end()) return {};
  std::erase_if(found, [least = listed->mbit](const Card& card) { return card.mbit < least; });
  return found;
}

}  // namespace sluice::launch
