#include "consensus/canvass.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace sluice::consensus {

const Testimony* FindTestimony(const Testimonies& testimonies, SeatId seat) {
  const auto found = std::ranges::find(
      testimonies, NodeOf(seat), [](const Testimony& testimony) { return NodeOf(testimony.seat); });
  return found == testimonies.end() ? nullptr : &*found;
}

bool CanYieldTo(Position last, const Testimony& testimony) {
  return testimony.last <= last && testimony.committed <= last.index;
}

Disks DisksOf(const Testimonies& testimonies) {
  Disks disks;
  for (const Testimony& one : testimonies) disks[NodeOf(one.seat)] = {one.disk.id, one.provenance};
  return disks;
}

std::string NameNodes(std::vector<NodeId> nodes) {
  std::ranges::sort(nodes);
  return fmt::format("node{} {}", nodes.size() == 1 ? "" : "s", fmt::join(nodes, ", "));
}

Testimony Canvass::OwnTestimony() const {
  const bool promised =
      promise_.seat == raft_seat_.seat() && promise_.ballot == file_.term() && !raft_seat_.live();
  return {.seat = raft_seat_.seat(),
          .live = raft_seat_.live(),
          .led = raft_seat_.Led(),
          .term = file_.term(),
          .last = log_.last(),
          .committed = std::max(host_.Applied(), file_.witnessed()),
          .promised_to = promised ? promise_.coordinator : kNoNode,
          .applied = host_.Applied(),
          .disk = host_.OnDisk(),
          .provenance = host_.Provenance()};
}

bool Canvass::Hear(NodeId from, const Testimony& testimony) {
  const Instant asked(testimony.answers.sent);
  if (asked < forgotten_at_ || asked > now_) return false;
  heard_[from] = {testimony, now_, now_ - asked};
  return true;
}

void Canvass::Forget() {
  heard_.clear();
  forgotten_at_ = now_;
}

std::optional<Duration> Canvass::RoundTrip() const {
  std::vector<Duration> round_trips;
  for (const auto& [node, heard] : heard_) {
    if (now_ - heard.at < kTestimonyLifetime) round_trips.push_back(heard.round_trip);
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

Testimonies Canvass::Survey(const std::set<NodeId>& nodes) const {
  Testimonies testimonies;
  for (const NodeId node : nodes) {
    const auto heard = heard_.find(node);
    if (node == self()) {
      testimonies.push_back(OwnTestimony());
    } else if (heard != heard_.end() && now_ - heard->second.at < kTestimonyLifetime) {
      testimonies.push_back(heard->second.testimony);
    }
  }
  return testimonies;
}

Canvass::Roll Canvass::RollOf(const Testimonies& testimonies) const {
  const std::vector<SeatId> electorate = ElectorateOf(log_.membership());
  Roll roll{.majority = Majority(electorate.size())};
  for (const SeatId seat : electorate) {
    const Testimony* const testimony = FindTestimony(testimonies, seat);
    if (testimony == nullptr) {
      roll.silent.push_back(NodeOf(seat));
    } else if (testimony->last.index == 0) {
      roll.empty.push_back(NodeOf(seat));
    }
  }
  return roll;
}

bool Canvass::Seated(const Testimony& testimony) const {
  return Votes(log_.membership(), testimony.seat);
}

bool Canvass::Foremost(const Testimonies& testimonies) const {
  return std::ranges::none_of(testimonies, [&](const Testimony& testimony) {
    return testimony.led || testimony.last > log_.last() ||
           (testimony.last == log_.last() && testimony.applied > 0 &&
            NodeOf(testimony.seat) < self());
  });
}

void Canvass::Grant(NodeId coordinator, const Renounce& renounce) {
  const Testimony own = OwnTestimony();
  const bool yields =
      StartsEra(renounce.ballot) ? own.last <= renounce.last : CanYieldTo(renounce.last, own);
  if (own.led || renounce.ballot <= own.term || !yields) return;
  file_.RaiseTerm(renounce.ballot);
  raft_seat_.Vacate();
  if (StartsEra(renounce.ballot)) host_.Pledge(renounce.ballot);
  if (file_.Save()) promise_ = {renounce.ballot, coordinator, raft_seat_.seat()};
}

bool Canvass::Granted(const Testimony& testimony) const {
  return testimony.promised_to == self() && testimony.term == promise_.ballot;
}

bool Canvass::Willing(const Testimony& testimony) const {
  return Granted(testimony) || testimony.term < promise_.ballot;
}

}  // namespace sluice::consensus
