#include "consensus/salvage.h"

#include <algorithm>

#include "consensus/voters.h"

namespace sluice::consensus {

bool Salvage::Stranded() const {
  return log_.empty() && host_.Applied() > 0 && now_ >= stranded_at_;
}

void Salvage::StandBack() {
  stranded_at_ = now_ + kStrandedAfter + host_.PlaceOf(canvass_.self()) * kStrandedLaterPerNode;
}

// A seat that has yet to be sent its founding has lost nothing.
bool Salvage::Lost(const Testimonies& testimonies) const {
  if (host_.InTouch()) return false;
  Testimonies unseated = testimonies;
  std::erase_if(unseated, [&](const Testimony& testimony) { return canvass_.Seated(testimony); });
  const Canvass::Roll roll = canvass_.RollOf(unseated);
  return log_.empty() || (roll.empty.size() >= roll.majority && !log_.Unused()) ||
         std::ranges::any_of(testimonies, [&](const Testimony& testimony) {
           return testimony.committed > log_.last().index;
         });
}

bool Salvage::Proposed() const { return canvass_.Coordinating() && StartsEra(canvass_.ballot()); }

std::vector<ByteView> Salvage::Unapplied() const {
  std::vector<ByteView> entries;
  const LogIndex applied = std::clamp(host_.Applied(), log_.base().index, log_.last().index);
  for (const Entry& entry : log_.After(applied)) entries.emplace_back(entry.data);
  return entries;
}

void Salvage::DismissWitnesses() {
  roster_.reset();
  witnesses_.clear();
  bystanders_.clear();
  witnesses_in_at_.reset();
}

// A member that answers may still hold a seat, and must give that up, whatever the state calls it.
void Salvage::CallWitnesses() {
  const std::pair basis(host_.Applied(), log_.last());
  if (!roster_ || roster_basis_ != basis)
    roster_ = host_.RosterFor(canvass_.Members(), Unapplied());
  roster_basis_ = basis;
  witnesses_ = {canvass_.self()};
  for (const auto& [node, domain] : roster_->living) witnesses_.insert(node);
  for (const Testimony& member : canvass_.Survey(canvass_.Members())) {
    if (roster_->dead.contains(NodeOf(member.seat))) witnesses_.insert(NodeOf(member.seat));
  }
  bystanders_ = roster_->others;
  bystanders_.insert(roster_->dead.begin(), roster_->dead.end());
  for (const NodeId node : witnesses_) bystanders_.erase(node);
}

std::set<NodeId> Salvage::Missed() const {
  std::set<NodeId> missed = roster_.value().dead;
  for (const auto& [node, disk] : DisksHeard()) missed.erase(node);
  return missed;
}

Disks Salvage::DisksHeard() const {
  Disks disks;
  for (const std::set<NodeId>* nodes : {&witnesses_, &roster_.value().dead}) {
    for (const Testimony& one : canvass_.Survey(*nodes)) disks[NodeOf(one.seat)] = one.disk.id;
  }
  return disks;
}

bool Salvage::AwaitsTheDead() const {
  if (Missed().empty()) return false;
  return witnesses_in_at_ > now_ - kPatienceForTheDead || host_.MayHaveBeenLeftBehind(DisksHeard());
}

void Salvage::Ask(NodeId node, Fetch fetch) {
  if (now_ < fetch_due_) return;
  Send(host_, node, fetch);
  fetch_due_ = now_ + DeliveryAllowance(file_.state_bytes());
}

bool Salvage::FetchesBranches(const Testimonies& testimonies) {
  const Testimony* furthest = nullptr;
  bool lacked = false;
  for (const Testimony& one : testimonies) {
    if (!host_.LacksBranch(NodeOf(one.seat), one.branch)) continue;
    lacked = true;
    if (NodeOf(one.seat) == canvass_.self()) {
      host_.TakeBranch(host_.CopyOfBranch());
    } else if (furthest == nullptr || one.branch.index > furthest->branch.index) {
      furthest = &one;
    }
  }
  if (furthest != nullptr) Ask(NodeOf(furthest->seat), Fetch{.branch = true});
  if (lacked) roster_basis_.reset();  // It may name more witnesses.
  return lacked;
}

std::optional<Snapshot> Salvage::Pursue() {
  CallWitnesses();
  const Testimonies testimonies = canvass_.Survey(witnesses_);
  if (!canvass_.Foremost(testimonies)) {
    if (canvass_.Coordinating()) canvass_.Withdraw();
    return std::nullopt;
  }
  Testimonies all = canvass_.Survey(bystanders_);
  all.insert(all.end(), testimonies.begin(), testimonies.end());
  const Testimony furthest = std::ranges::max(all, {}, &Testimony::applied);
  // A further state may name more witnesses, and be in a later era.
  if (furthest.applied > host_.Applied()) {
    Ask(NodeOf(furthest.seat), Fetch{});
    return std::nullopt;
  }
  if (testimonies.size() < witnesses_.size()) return std::nullopt;
  witnesses_in_at_ = witnesses_in_at_.value_or(now_);
  if (AwaitsTheDead() || FetchesBranches(all)) return std::nullopt;

  const auto granted = [&](const Testimony& testimony) { return canvass_.Granted(testimony); };
  const auto willing = [&](const Testimony& testimony) { return canvass_.Willing(testimony); };
  if (!Proposed() || canvass_.ballot() <= host_.Applied() ||
      !std::ranges::all_of(testimonies, willing)) {
    const Term term = std::ranges::max(all, {}, &Testimony::term).term;
    canvass_.Propose(EraStart(std::max(term, host_.Applied())) + kEraSpan);
  } else if (std::ranges::all_of(testimonies, granted) && Pledged(testimonies)) {
    return Complete(testimonies);
  }
  return std::nullopt;
}

bool Salvage::Pledged(const Testimonies& grants) const {
  std::set<NodeId> pledgers;
  for (const Testimony& grant : grants) {
    if (grant.disk.pledged >= canvass_.ballot()) pledgers.insert(NodeOf(grant.seat));
  }
  return pledgers.size() == grants.size() || host_.OutlastLosses(pledgers);
}

Snapshot Salvage::Complete(const Testimonies& grants) {
  const Term start = canvass_.ballot();
  canvass_.Withdraw();
  // The log's voters may have left long ago. Any will do until a leader has chosen better ones,
  // as long as no domain has most of them.
  std::vector<Candidate> candidates;
  for (const Testimony& grant : grants) {
    const auto living = roster_.value().living.find(NodeOf(grant.seat));
    const bool known = living != roster_->living.end();
    candidates.push_back({{NodeOf(grant.seat), grant.seat}, known ? living->second : kNoNode});
  }
  std::ranges::stable_sort(candidates, {}, [&](const Candidate& node) {
    return std::pair(node.seat.node != canvass_.self(), node.domain == kNoNode);
  });
  Membership membership;
  for (const Seat& seat : Balance(candidates, 1).Spread(candidates, kSmallSet)) {
    membership.push_back({seat.id, Role::kVoter});
  }
  return {{start, start}, std::move(membership), host_.Salvage(Unapplied(), DisksHeard(), start)};
}

std::string Salvage::Awaiting() const {
  const Testimonies testimonies = canvass_.Survey(witnesses_);
  if (!canvass_.Foremost(testimonies)) return {};
  std::set<NodeId> silent = witnesses_;
  for (const Testimony& testimony : testimonies) silent.erase(NodeOf(testimony.seat));
  if (silent.empty() && host_.MayHaveBeenLeftBehind(DisksHeard())) silent = Missed();
  if (!silent.empty()) {
    return fmt::format(
        "the ledger has no leader, and no log in reach is known to be whole; start {} again, "
        "with or without data",
        NameNodes({silent.begin(), silent.end()}));
  }
  return fmt::format("the ledger's last entries are lost, and it is being salvaged{}",
                     Proposed() && !Pledged(testimonies)
                         ? "; if that goes on, see the nodes' logs for a full or failing disk"
                         : "");
}

}  // namespace sluice::consensus
