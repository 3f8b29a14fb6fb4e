#include "sim/fakes/network.h"

#include "sim/fakes/connection.h"

namespace sluice::sim {

void Network::Heal() {
  cuts_.clear();
  for (auto& [name, host] : hosts_) host.isolated = false;
  RetryHeldUp();
}

void Network::Stall(const std::string& host, Duration duration) {
  Instant& busy_until = HostNamed(host).sending_until;
  busy_until = std::max(busy_until, scheduler_.Now()) + duration;
}

void Network::Reset(const std::string& host, std::uint64_t percent) {
  for (const auto& connection : Connections()) {
    if (connection->OpenEndsOn(HostNamed(host)) > 0 && scheduler_.rng().Percent(percent)) {
      connection->Break("the connection was reset");
    }
  }
}

std::size_t Network::OpenConnections(const std::string& host) {
  std::size_t open = 0;
  for (const auto& connection : Connections()) open += connection->OpenEndsOn(HostNamed(host));
  return open;
}

Host& Network::HostNamed(const std::string& name) {
  const auto [host, is_new] = hosts_.try_emplace(name, Host{name, {}, default_link_});
  if (is_new) Number(host->second);
  if (is_new && cards_ > 1) AddCards(host->second);
  return host->second;
}

void Network::AddCards(Host& host) {
  for (std::size_t number = 0; number < cards_; ++number) {
    const std::string name = CardName(host.name, number);
    const Host further{.name = name, .link = default_link_, .card_of = &host, .card = number};
    const auto [card, is_new] = hosts_.try_emplace(name, further);
    if (is_new) Number(card->second);
    host.own_cards.push_back({name, card->second.number, 16});
  }
}

std::vector<Card> Network::CardsOf(const std::string& host) {
  std::vector<Card> cards;
  for (const io::OwnCard& card : HostNamed(host).own_cards) cards.push_back({card.host});
  return cards;
}

std::string Network::CardName(const std::string& host, std::size_t card) {
  return card == 0 ? host : fmt::format("{}/{}", host, card);
}

void Network::UnplugSome(std::size_t card, std::uint64_t percent) {
  for (auto& [name, host] : hosts_) {
    host.unplugged |= host.card == card && scheduler_.rng().Percent(percent);
  }
}

void Network::PlugAllIn() {
  for (auto& [name, host] : hosts_) host.unplugged = false;
  RetryHeldUp();
}

void Network::SwapNumbers(const std::string& card, const std::string& other) {
  std::swap(HostNamed(card).number, HostNamed(other).number);
  for (const Host* each : {&HostNamed(card), &HostNamed(other)}) {
    by_number_[each->number] = each;
    HostNamed(each->machine().name).own_cards[each->card].host = each->number;
  }
}

void Network::Number(Host& host) {
  host.number =
      fmt::format("10.{}.{}.{}", host.card, by_number_.size() / 256, by_number_.size() % 256);
  by_number_.emplace(host.number, &host);
}

bool Network::Passes(const Host& from_card, const Host& to_card) const {
  const Host& from = from_card.machine();
  const Host& to = to_card.machine();
  if (!from.powered || !to.powered) return false;
  if (&from == &to) return true;
  if (from.isolated || to.isolated || from_card.unplugged || to_card.unplugged) return false;
  return cuts_.empty() || !cuts_.contains({from.name, to.name});
}

void Network::Listen(std::uint16_t port, Listener listener) {
  const std::string& host = listener.site.host->name;
  Check(listeners_.emplace(std::pair(host, port), std::move(listener)).second, "the port is free");
}

const Network::Listener* Network::ListenerAt(const Host& host, std::uint16_t port) const {
  const auto found = listeners_.find({host.machine().name, port});
  return found == listeners_.end() ? nullptr : &found->second;
}

std::unique_ptr<io::Channel> Network::Connect(Site from, const Address& address) {
  Address named = address;
  if (const auto known = by_number_.find(address.host); known == by_number_.end()) {
    ++from.host->lookups;
  } else if (known->second->number == address.host) {
    named.host = known->second->name;
    from.host = &HostNamed(CardName(from.host->name, known->second->card));
  }
  auto connection = std::make_shared<Connection>(*this, from, named);
  connections_.push_back(connection);
  return connection->Dial();
}

void Network::Reap() {
  std::erase_if(listeners_, [](const auto& entry) { return entry.second.site.strand->dead; });
  for (const auto& connection : Connections()) connection->Reap();
}

void Network::RetryHeldUp() {
  for (const auto& connection : Connections()) connection->RetryHeldUp();
}

std::vector<std::shared_ptr<Connection>> Network::Connections() {
  std::erase_if(connections_, [](const auto& weak) { return weak.expired(); });
  return {connections_.begin(), connections_.end()};
}

}  // namespace sluice::sim
