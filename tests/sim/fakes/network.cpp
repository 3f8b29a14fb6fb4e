#include "sim/fakes/network.h"

#include "sim/fakes/connection.h"

namespace sluice::sim {

void Network::Heal() {
  cuts_.clear();
  for (auto& [name, host] : hosts_) host.isolated = false;
  RetryHeldUp();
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
  return hosts_.try_emplace(name, Host{.name = name, .link = default_link_}).first->second;
}

bool Network::Passes(const Host& from, const Host& to) const {
  if (!from.powered || !to.powered) return false;
  if (&from == &to) return true;
  if (from.isolated || to.isolated) return false;
  return cuts_.empty() || !cuts_.contains({from.name, to.name});
}

void Network::Listen(std::uint16_t port, Listener listener) {
  const std::string& host = listener.site.host->name;
  Check(listeners_.emplace(std::pair(host, port), std::move(listener)).second, "the port is free");
}

const Network::Listener* Network::ListenerAt(const Host& host, std::uint16_t port) const {
  const auto found = listeners_.find({host.name, port});
  return found == listeners_.end() ? nullptr : &found->second;
}

std::unique_ptr<io::Channel> Network::Connect(Site from, const Address& address) {
  auto connection = std::make_shared<Connection>(*this, from, address);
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
