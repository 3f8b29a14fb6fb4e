#include "consensus/membership.h"

#include <algorithm>
#include <set>

namespace sluice::consensus {
namespace {

constexpr std::size_t kMaxServers = 16;

}  // namespace

bool ValidSeat(SeatId seat) { return seat != 0 && NodeOf(seat) < kMaxNodes; }

bool ValidMembership(const Membership& membership) {
  if (membership.size() > kMaxServers) return false;
  std::set<NodeId> nodes;
  for (const Server& server : membership) {
    if (server.role > Role::kDemoted) return false;
    if (!ValidSeat(server.seat) || !nodes.insert(NodeOf(server.seat)).second) return false;
  }
  return !VotersOf(membership).empty() &&
         std::ranges::count_if(membership, &Server::in_transit) <= 1;
}

std::vector<SeatId> VotersOf(const Membership& membership) {
  std::vector<SeatId> voters;
  for (const Server& server : membership) {
    if (server.votes()) voters.push_back(server.seat);
  }
  return voters;
}

bool Votes(const Membership& membership, SeatId seat) {
  return std::ranges::count(VotersOf(membership), seat) != 0;
}

// Those three differ only in whether the server in transit votes. Of the two sets of voters, one is
// odd in number, and every majority of the other includes a majority of it.
std::vector<SeatId> ElectorateOf(const Membership& membership) {
  const bool even = std::ranges::count(membership, Role::kVoter, &Server::role) % 2 == 0;
  std::vector<SeatId> seats;
  for (const Server& server : membership) {
    if (server.role == Role::kVoter || (server.in_transit() && even)) seats.push_back(server.seat);
  }
  return seats;
}

}  // namespace sluice::consensus
