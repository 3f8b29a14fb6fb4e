#include "consensus/canvass.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace sluice::consensus {

const Standing* FindStanding(const Standings& standings, SeatId seat) {
  const auto found = std::ranges::find(
      standings, NodeOf(seat), [](const Standing& standing) { return NodeOf(standing.seat); });
  return found == standings.end() ? nullptr : &*found;
}

bool CanYieldTo(Position last, const Standing& standing) {
  return standing.last <= last && standing.committed <= last.index;
}

std::string NameNodes(std::vector<NodeId> nodes) {
  std::ranges::sort(nodes);
  return fmt::format("node{} {}", nodes.size() == 1 ? "" : "s", fmt::join(nodes, ", "));
}

Standing Canvass::OwnStanding() const {
  const bool promised =
      promise_.seat == replica_.seat() && promise_.ballot == file_.term() && !replica_.live();
  return {.seat = replica_.seat(),
          .live = replica_.live(),
          .led = replica_.Led(),
          .term = file_.term(),
          .last = log_.last(),
          .committed = std::max(host_.Applied(), file_.witnessed()),
          .promised_to = promised ? promise_.coordinator : kNoNode,
          .applied = host_.Applied(),
          .forgetful = host_.Forgetful()};
}

bool Canvass::Hear(NodeId from, const Standing& standing) {
  const Instant asked(standing.answers.sent);
  if (asked < forgotten_at_ || asked > now_) return false;
  heard_[from] = {standing, now_, now_ - asked};
  return true;
}

void Canvass::Forget() {
  heard_.clear();
  forgotten_at_ = now_;
}

std::optional<Duration> Canvass::RoundTrip() const {
  std::vector<Duration> round_trips;
  for (const auto& [node, heard] : heard_) {
    if (now_ - heard.at < kStandingLifetime) round_trips.push_back(heard.round_trip);
  }
  if (round_trips.empty()) return std::nullopt;
  std::ranges::sort(round_trips);
  return round_trips[(round_trips.size() - 1) / 2];
}

std::set<NodeId> Canvass::Members() const {
  std::set<NodeId> nodes;
  for (const Server& server : log_.membership()) nodes.insert(NodeOf(server.seat));
  return nodes;
}

Standings Canvass::Survey(const std::set<NodeId>& nodes) const {
  Standings standings;
  for (const NodeId node : nodes) {
    const auto heard = heard_.find(node);
    if (node == self()) {
      standings.push_back(OwnStanding());
    } else if (heard != heard_.end() && now_ - heard->second.at < kStandingLifetime) {
      standings.push_back(heard->second.standing);
    }
  }
  return standings;
}

Canvass::Roll Canvass::RollOf(const Standings& standings) const {
  const std::vector<SeatId> electorate = ElectorateOf(log_.membership());
  Roll roll{.majority = Majority(electorate.size())};
  for (const SeatId seat : electorate) {
    const Standing* const standing = FindStanding(standings, seat);
    if (standing == nullptr) {
      roll.silent.push_back(NodeOf(seat));
    } else if (standing->last.index == 0) {
      roll.empty.push_back(NodeOf(seat));
    }
  }
  return roll;
}

bool Canvass::Seated(const Standing& standing) const {
  return Votes(log_.membership(), standing.seat);
}

bool Canvass::Foremost(const Standings& standings) const {
  return std::ranges::none_of(standings, [&](const Standing& standing) {
    return standing.led || standing.last > log_.last() ||
           (standing.last == log_.last() && standing.applied > 0 && NodeOf(standing.seat) < self());
  });
}

void Canvass::Grant(NodeId coordinator, const Renounce& renounce) {
  const Standing own = OwnStanding();
  const bool yields =
      StartsEra(renounce.ballot) ? own.last <= renounce.last : CanYieldTo(renounce.last, own);
  if (own.led || renounce.ballot <= own.term || !yields) return;
  file_.RaiseTerm(renounce.ballot);
  replica_.Vacate();
  if (file_.Save()) promise_ = {renounce.ballot, coordinator, replica_.seat()};
}

bool Canvass::Granted(const Standing& standing) const {
  return standing.promised_to == self() && standing.term == promise_.ballot;
}

bool Canvass::Willing(const Standing& standing) const {
  return Granted(standing) || standing.term < promise_.ballot;
}

}  // namespace sluice::consensus
