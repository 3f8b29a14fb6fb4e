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
  lack_ = {};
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
  Disks disks = DisksOf(canvass_.Survey(witnesses_));
  disks.merge(DisksOf(canvass_.Survey(roster_.value().dead)));
  return disks;
}

bool Salvage::Accepted(std::set<NodeId> silent) {
  lack_.disks = host_.MissingDisks(DisksHeard(), silent);
  lack_.fences = host_.AreGone(silent);
  lack_.silent = std::move(silent);
  lack_.memories = lack_.disks.empty() ? host_.MissingMemories(DisksHeard()) : std::set<NodeId>();
  return lack_.empty() || host_.Accepts(lack_);
}

bool Salvage::HasEnough(const Testimonies& testimonies) {
  std::set<NodeId> silent = witnesses_;
  for (const Testimony& testimony : testimonies) silent.erase(NodeOf(testimony.seat));
  if (!MostAnswer(testimonies.size(), silent.size()) && !host_.AreGone(silent)) return false;
  if (!silent.empty() && !Accepted(silent)) return false;
  witnesses_in_at_ = witnesses_in_at_.value_or(now_);
  const bool all_in = silent.empty() && Missed().empty();
  if (host_.MayHaveBeenLeftBehind(DisksHeard())) silent.merge(Missed());
  return Accepted(std::move(silent)) && (all_in || now_ - *witnesses_in_at_ >= kPatienceForTheDead);
}

void Salvage::FetchFrom(NodeId node) {
  if (now_ < fetch_due_) return;
  Send(host_, node, Fetch{});
  fetch_due_ = now_ + DeliveryAllowance(file_.state_bytes());
}

// A further state may name more witnesses, and be in a later era.
std::optional<NodeId> Salvage::NodeWithBetterState(const Testimonies& all) {
  std::optional<NodeId> better = host_.OutvotedBy(DisksOf(all), /*may_go_back=*/log_.empty());
  LogIndex furthest = host_.Applied();
  for (const Testimony& one : all) {
    if (one.applied <= furthest || host_.HasRejected(NodeOf(one.seat), one.applied)) continue;
    furthest = one.applied;
    better = NodeOf(one.seat);
  }
  return better;
}

std::optional<Snapshot> Salvage::Pursue() {
  lack_ = {};
  CallWitnesses();
  const Testimonies testimonies = canvass_.Survey(witnesses_);
  if (!canvass_.Foremost(testimonies)) {
    if (canvass_.Coordinating()) canvass_.Withdraw();
    return std::nullopt;
  }
  Testimonies all = canvass_.Survey(bystanders_);
  all.insert(all.end(), testimonies.begin(), testimonies.end());
  if (const std::optional<NodeId> better = NodeWithBetterState(all)) {
    FetchFrom(*better);
    return std::nullopt;
  }
  if (!HasEnough(testimonies)) return std::nullopt;

  const auto granted = [&](const Testimony& testimony) { return canvass_.Granted(testimony); };
  const auto willing = [&](const Testimony& testimony) { return canvass_.Willing(testimony); };
  // Past a rejected state too, so that its node takes the new one.
  const Term least = EraStart(std::ranges::max(all, {}, &Testimony::applied).applied) +
                     (lack_.disks.empty() && !lack_.fences ? 1 : kErasLeapt) * kEraSpan;
  if (!Proposed() || canvass_.ballot() < least || !std::ranges::all_of(testimonies, willing)) {
    const Term term = std::ranges::max(all, {}, &Testimony::term).term;
    canvass_.Propose(std::max(EraStart(term) + kEraSpan, least));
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
  // as long as no domain has most of them. But the furthest states may differ, and need a say.
  std::vector<Candidate> candidates;
  for (const Testimony& grant : grants) {
    const auto living = roster_.value().living.find(NodeOf(grant.seat));
    const bool known = living != roster_->living.end();
    candidates.push_back({{NodeOf(grant.seat), grant.seat}, known ? living->second : kNoNode});
  }
  std::ranges::stable_sort(candidates, {}, [&](const Candidate& node) {
    const Testimony& grant = *std::ranges::find(grants, node.seat.id, &Testimony::seat);
    return std::tuple(node.seat.node != canvass_.self(), node.domain == kNoNode,
                      grant.applied != host_.Applied());
  });
  Membership membership;
  for (const Seat& seat : Balance(candidates, 1).Spread(candidates, kSmallSet)) {
    membership.push_back({seat.id, Role::kVoter});
  }
  return {{start, start},
          std::move(membership),
          host_.Salvage(Unapplied(), DisksHeard(), lack_, start)};
}

std::string Salvage::Awaiting() const {
  const Testimonies testimonies = canvass_.Survey(witnesses_);
  if (!canvass_.Foremost(testimonies)) return {};
  std::set<NodeId> silent = witnesses_;
  for (const Testimony& testimony : testimonies) silent.erase(NodeOf(testimony.seat));
  silent.insert(lack_.silent.begin(), lack_.silent.end());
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
