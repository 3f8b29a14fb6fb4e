// Refounding when the logs that are left may lack committed entries.
#include <fmt/ranges.h>

#include <algorithm>

#include "consensus/refounding.h"

namespace sluice::consensus {
namespace {

constexpr std::size_t kFirstVoters = 3;
constexpr Duration kStrandedAfter = 2s;
// One at a time, so that an outage does not have every node ask every other.
constexpr Duration kStrandedLaterPerNode = 50ms;

}  // namespace

bool Refounding::Stranded() const {
  return log_.empty() && host_.Applied() > 0 && now_ >= stranded_at_;
}

void Refounding::StandBack() {
  stranded_at_ = now_ + kStrandedAfter + self() * kStrandedLaterPerNode;
}

// A seat that has yet to be sent its founding has lost nothing.
bool Refounding::Lost(const Standings& standings) const {
  if (host_.InTouch()) return false;
  Standings unseated = standings;
  std::erase_if(unseated, [&](const Standing& standing) { return Seated(standing); });
  const Roll roll = RollOf(unseated);
  return log_.empty() || (roll.empty.size() >= roll.majority && !log_.Unused()) ||
         std::ranges::any_of(standings, [&](const Standing& standing) {
           return standing.committed > log_.last().index;
         });
}

bool Refounding::Foremost(const Standings& standings) const {
  return std::ranges::none_of(standings, [&](const Standing& standing) {
    return standing.led || standing.last > log_.last() ||
           (standing.last == log_.last() && standing.applied > 0 && NodeOf(standing.seat) < self());
  });
}

// Otherwise the cluster may have moved on to nodes of which nobody here has a record.
bool Refounding::AccountsFor(const Standings& standings) const {
  if (std::ranges::any_of(standings, &Standing::followed)) return true;
  return std::ranges::all_of(standings, [&](const Standing& standing) {
    return std::max(standing.committed, standing.seen) <=
           std::max(host_.Applied(), log_.last().index);
  });
}

bool Refounding::Salvaging() const { return Coordinating() && StartsEra(promise_.ballot); }

std::vector<ByteView> Refounding::Unapplied() const {
  std::vector<ByteView> entries;
  const LogIndex applied = std::clamp(host_.Applied(), log_.base().index, log_.last().index);
  for (const Entry& entry : log_.After(applied)) entries.emplace_back(entry.data);
  return entries;
}

void Refounding::CallWitnesses() {
  const std::pair as_of(host_.Applied(), log_.last());
  if (!witnesses_.empty() && witnesses_as_of_ == as_of) return;
  witnesses_as_of_ = as_of;
  witnesses_ = host_.Roster(Members(), Unapplied());
  witnesses_.insert(self());
}

void Refounding::ConsiderSalvage() {
  CallWitnesses();
  const Standings standings = Survey(witnesses_);
  if (!Foremost(standings)) {
    if (Coordinating()) promise_ = {};
    return;
  }
  const Standing furthest = std::ranges::max(standings, {}, &Standing::applied);
  if (furthest.applied > host_.Applied() && now_ >= fetch_due_) {
    Send(host_, NodeOf(furthest.seat), Fetch{});
    fetch_due_ = now_ + DeliveryAllowance(file_.state_bytes());
  }
  if (standings.size() < witnesses_.size() || !AccountsFor(standings)) return;

  const auto granted = [&](const Standing& standing) { return Granted(standing); };
  const auto willing = [&](const Standing& standing) {
    return Granted(standing) || standing.term < promise_.ballot;
  };
  if (!Salvaging() || !std::ranges::all_of(standings, willing)) {
    const Term term = std::ranges::max(standings, {}, &Standing::term).term;
    Grant(self(), {EraOf(std::max(term, host_.Applied())) + kEraSpan, log_.last()});
  } else if (std::ranges::all_of(standings, granted) && furthest.applied <= host_.Applied()) {
    Salvage(standings);
  }
}

void Refounding::Salvage(const Standings& grants) {
  const Term era = std::exchange(promise_, {}).ballot;
  // The log's voters may have left long ago. Any will do until a leader has chosen better ones.
  Membership membership{{replica_.seat(), Role::kVoter}};
  for (const Standing& grant : grants) {
    if (membership.size() == kFirstVoters) break;
    if (grant.seat != replica_.seat()) membership.push_back({grant.seat, Role::kVoter});
  }
  const std::vector<SeatId> seats = VotersOf(membership);
  Launch({{era, era}, std::move(membership), host_.Salvage(Unapplied(), era)}, {}, seats);
}

std::string Refounding::AwaitingSalvage() const {
  const Standings standings = Survey(witnesses_);
  if (!Foremost(standings)) return {};
  std::set<NodeId> silent = witnesses_;
  for (const Standing& standing : standings) silent.erase(NodeOf(standing.seat));
  if (!silent.empty()) {
    return fmt::format(
        "the ledger has no leader, and no log in reach is known to be whole; start {} again, "
        "with or without data",
        Named({silent.begin(), silent.end()}));
  }
  if (AccountsFor(standings)) return "the ledger's last entries are lost, and it is being salvaged";
  return "the ledger went further than any running node has a record of; start the nodes that "
         "joined last, or discard the cluster with `sluice down`";
}

}  // namespace sluice::consensus
