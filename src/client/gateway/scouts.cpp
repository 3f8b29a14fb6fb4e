#include "client/gateway/scouts.h"

#include <algorithm>

#include "base/codec.h"
#include "wire/control_messages.h"

namespace sluice::client {
namespace {

// Every rank of a job may be doing the same, to a cluster that is only overloaded.
constexpr std::size_t kMostScouts = 16;

}  // namespace

void Scouts::SendOut(io::Loop& loop, const wire::ClusterFile& cluster) {
  Recall();
  const wire::NodeAddresses contacts = cluster.ContactsAndSpares();
  if (!last_called_) last_called_ = loop.Random() % contacts.size();
  while (scouts_.size() < std::min(kMostScouts, contacts.size())) {
    auto next = contacts.upper_bound(*last_called_);
    if (next == contacts.end()) next = contacts.begin();
    last_called_ = next->first;
    Scout& scout = scouts_.emplace_back();
    scout.address = next->second;
    scout.channel = wire::DialAnyCard(loop, scout.address, cluster.CardsAt(scout.address), 0,
                                      cluster.credentials);
    scout.channel->Limit(kKiB, 0);
    scout.channel->Start(scout);
    scout.channel->Send({Encode(wire::ControlMessage(wire::LinkCheck{}))});
  }
}

std::optional<Address> Scouts::Answered() const {
  const auto scout = std::ranges::find_if(scouts_, &Scout::answered);
  return scout != scouts_.end() ? std::optional(scout->address) : std::nullopt;
}

}  // namespace sluice::client
