#include "consensus/salvage.h"

#include <algorithm>

namespace sluice::consensus {
namespace {

constexpr std::size_t kFirstVoters = 3;

}  // namespace

bool Salvage::Stranded() const {
  return log_.empty() && host_.Applied() > 0 && now_ >= stranded_at_;
}

void Salvage::StandBack() {
  stranded_at_ = now_ + kStrandedAfter + canvass_.self() * kStrandedLaterPerNode;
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

void Salvage::CallWitnesses() {
  const std::pair basis(host_.Applied(), log_.last());
  if (!witnesses_.empty() && witnesses_basis_ == basis) return;
  witnesses_basis_ = basis;
  witnesses_ = host_.Roster(canvass_.Members(), Unapplied());
  witnesses_.insert(canvass_.self());
}

std::optional<Snapshot> Salvage::Pursue() {
  CallWitnesses();
  const Testimonies testimonies = canvass_.Survey(witnesses_);
  if (!canvass_.Foremost(testimonies)) {
    if (canvass_.Coordinating()) canvass_.Withdraw();
    return std::nullopt;
  }
  const Testimony furthest = std::ranges::max(testimonies, {}, &Testimony::applied);
  // A further state may name more witnesses, and be in a later era.
  if (furthest.applied > host_.Applied()) {
    if (now_ < fetch_due_) return std::nullopt;
    Send(host_, NodeOf(furthest.seat), Fetch{});
    fetch_due_ = now_ + DeliveryAllowance(file_.state_bytes());
    return std::nullopt;
  }
  if (testimonies.size() < witnesses_.size()) return std::nullopt;

  const auto granted = [&](const Testimony& testimony) { return canvass_.Granted(testimony); };
  const auto willing = [&](const Testimony& testimony) { return canvass_.Willing(testimony); };
  if (!Proposed() || canvass_.ballot() <= host_.Applied() ||
      !std::ranges::all_of(testimonies, willing)) {
    const Term term = std::ranges::max(testimonies, {}, &Testimony::term).term;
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
  const SeatId own = canvass_.OwnTestimony().seat;
  // The log's voters may have left long ago. Any will do until a leader has chosen better ones.
  Membership membership{{own, Role::kVoter}};
  std::map<NodeId, std::uint64_t> disks;
  for (const Testimony& grant : grants) {
    disks[NodeOf(grant.seat)] = grant.disk.id;
    if (grant.seat != own && membership.size() < kFirstVoters) {
      membership.push_back({grant.seat, Role::kVoter});
    }
  }
  return {{start, start}, std::move(membership), host_.Salvage(Unapplied(), disks, start)};
}

std::string Salvage::Awaiting() const {
  const Testimonies testimonies = canvass_.Survey(witnesses_);
  if (!canvass_.Foremost(testimonies)) return {};
  std::set<NodeId> silent = witnesses_;
  for (const Testimony& testimony : testimonies) silent.erase(NodeOf(testimony.seat));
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
