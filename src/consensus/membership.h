// Who is in the group, and who votes.
#pragma once

#include <vector>

#include "base/basics.h"

namespace sluice::consensus {

// A Raft id. A process never takes over an earlier one's, so lost memory never breaks a promise.
// Its low bits are the node and the rest are random, so it says where to send.
using SeatId = std::uint64_t;
constexpr NodeId NodeOf(SeatId seat) { return static_cast<NodeId>(seat); }
[[nodiscard]] bool ValidSeat(SeatId seat);

struct Seat {
  NodeId node = kNoNode;
  SeatId id = 0;
  bool operator==(const Seat&) const = default;
};

// A vote changes hands only between two roles in transit, so the memberships on both sides of the
// change name the server that it concerns:
//   kStandby -> kReady -> kPromoted -> kVoter -> kLeaving -> kDemoted -> gone
enum class Role : std::uint8_t { kStandby, kVoter, kReady, kPromoted, kLeaving, kDemoted };

struct Server {
  SeatId seat = 0;
  Role role = Role::kStandby;

  [[nodiscard]] bool votes() const {
    return role == Role::kVoter || role == Role::kPromoted || role == Role::kLeaving;
  }
  [[nodiscard]] bool in_transit() const { return role != Role::kStandby && role != Role::kVoter; }
  bool operator==(const Server&) const = default;
};
// Raft's configuration. A node has at most one seat in it, and at most one server is in transit.
using Membership = std::vector<Server>;
[[nodiscard]] bool ValidMembership(const Membership& membership);
[[nodiscard]] std::vector<SeatId> VotersOf(const Membership& membership);
[[nodiscard]] bool Votes(const Membership& membership, SeatId seat);
// The seats of which a majority holds whatever is committed under this membership, the one before
// it or the one after it.
[[nodiscard]] std::vector<SeatId> ElectorateOf(const Membership& membership);
constexpr std::size_t Majority(std::size_t voters) { return voters / 2 + 1; }

}  // namespace sluice::consensus
