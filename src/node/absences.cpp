#include "node/absences.h"

#include <algorithm>
#include <set>

#include "base/text.h"
#include "core/catalogs/catalog_rules.h"
#include "core/catalogs/edition.h"
#include "core/cluster/domains.h"
#include "core/steps/losses.h"

namespace sluice::node {
namespace {

// Unpacking a placement takes about as long as looking at so many fragments.
constexpr std::size_t kFragmentsPerPlacement = 8;

bool MayCrowdARack(const core::State& state, const core::PlacementSummary& summary) {
  return state.by_racks &&
         (summary.narrowest_crowded != 0 || summary.racks_changed_at != state.racks_changed_at);
}

Company WorstCompanyIn(const core::PlacementSummary& summary) {
  return summary.company.value_or(summary.any_misplaced ? Company::kSharesDomain : Company::kApart);
}

// Without its catalog, any of its holders may share a stripe, unless they stood apart.
bool MayLackMoreThanParity(const core::State& state, const core::PlacementSummary& summary,
                           const std::vector<bool>& present) {
  const Company worst = WorstCompanyIn(summary);
  const bool by_racks = worst == Company::kApart && !MayCrowdARack(state, summary);
  Spread lacking(state.policy.parity);
  for (const auto& [node, part] : summary.parts) {
    if (present[node]) continue;
    lacking.Add({worst == Company::kSharesDomain ? node : part.domain,
                 by_racks ? core::SiteOf(state, state.nodes[node]).rack : kNoNode});
  }
  return lacking.size() > state.policy.parity;
}

void NoteUnreachablePage(const core::State& state, const core::StagedStep& staged,
                         const std::vector<bool>& present, BufferStatus& step) {
  const core::Edition& edition = *state.catalogs.FindEdition(staged.generation);
  const core::Edition::Page* page = core::FindUnreachablePage(state, edition, present);
  if (page == nullptr) return;
  std::set<NodeId> nodes(step.absent_nodes.begin(), step.absent_nodes.end());
  nodes.insert(page->holders.begin(), page->holders.end());
  step.absent_nodes.assign(nodes.begin(), nodes.end());
  step.stranded = true;
}

bool HoldersShareADomain(const core::State& state, const core::StagedStep& staged) {
  std::set<NodeId> domains;
  return std::ranges::any_of(staged.storage.shares, [&](const auto& share) {
    return share.second.bytes > 0 && !domains.insert(state.nodes[share.first].domain).second;
  });
}

bool MayBeMisplaced(const core::State& state, const core::PlacementSummary& summary) {
  return WorstCompanyIn(summary) == Company::kSharesDomain ||
         std::ranges::any_of(summary.parts, [&](const auto& part) {
           return state.nodes[part.first].domain != part.second.domain;
         });
}

}  // namespace

Absences::Absences(const core::State& state, ClusterStatus& status, std::vector<bool> present)
    : state_(state), status_(status), present_(std::move(present)) {
  for (BufferStatus& step : status.buffers) {
    const core::StagedStep& staged = *state.FindLive(*state.FindStream(step.stream), step.step);
    for (const auto& [node, share] : staged.storage.shares) {
      if (share.bytes > 0 && !present_[node]) step.absent_nodes.push_back(node);
    }
    const std::size_t absent = step.absent_nodes.size();
    step.stranded = staged.storage.lost && absent > 0;  // Its parity is spent.
    if (!staged.catalog.present()) NoteUnreachablePage(state, staged, present_, step);
    step.durable = step.durable && step.absent_nodes.empty();
    if (!step.stranded && absent > std::min(state.policy.parity, 1U)) {
      doubts_.push_back({&step, staged.generation});
    }
  }
}

// Every put was judged by the racks of its day, so only a move or a change can crowd one.
void Absences::DoubtPlacements(bool all_sound) {
  for (BufferStatus& step : status_.buffers) {
    const core::StagedStep& staged = *state_.FindLive(*state_.FindStream(step.stream), step.step);
    const bool may_crowd = state_.by_racks && (staged.storage.moved_at != 0 ||
                                               staged.declared_at <= state_.racks_changed_at);
    if (step.absent_nodes.empty() &&
        (may_crowd || (!all_sound && HoldersShareADomain(state_, staged)))) {
      doubts_.push_back({&step, staged.generation});
    }
  }
}

bool Absences::Settle(std::size_t fragments) {
  present_.resize(std::max(present_.size(), state_.nodes.size()));
  while (!doubts_.empty() && Settle(doubts_.back(), fragments)) doubts_.pop_back();
  return doubts_.empty();
}

bool Absences::Settle(Doubt& doubt, std::size_t& fragments) const {
  const core::StagedStep* staged = state_.FindStep(doubt.generation);
  if (staged == nullptr) return true;
  BufferStatus& step = *doubt.step;
  const bool lacks_nodes = !step.absent_nodes.empty();
  bool found = false;
  if (!staged->catalog.present()) {
    const core::PlacementSummary& summary = state_.catalogs.Find(doubt.generation)->summary;
    found = lacks_nodes ? MayLackMoreThanParity(state_, summary, present_)
                        : MayBeMisplaced(state_, summary);
    if (!lacks_nodes && MayCrowdARack(state_, summary)) NoteCrowded(step);
  }
  for (; !found && staged->catalog.present() && doubt.next_put < staged->contents.placements.size();
       ++doubt.next_put) {
    if (fragments == 0) return false;
    const core::PlacementView placement = staged->contents.placements[doubt.next_put];
    const Company worst = lacks_nodes ? Company::kApart : core::WorstCompany(state_, placement);
    found = lacks_nodes ? core::LacksMoreThanParity(placement, present_)
                        : worst == Company::kSharesDomain;
    if (worst == Company::kCrowdsRack) NoteCrowded(step);
    fragments -= std::min(fragments, kFragmentsPerPlacement + placement.nodes.size());
  }
  if (found && lacks_nodes) step.stranded = true;
  if (found && !lacks_nodes) NoteMisplaced(step);
  return true;
}

void Absences::NoteCrowded(const BufferStatus& step) const {
  status_.is_rack_protected = false;
  if (!status_.rack_exposure.empty()) return;
  status_.rack_exposure = fmt::format(
      "step {} of {} has more of a stripe in one rack than its parity covers, until it is released "
      "or another rack has taken a part",
      step.step, Quoted(step.stream));
}

void Absences::NoteMisplaced(BufferStatus& step) const {
  step.durable = status_.is_protected = status_.is_rack_protected = false;
  if (!status_.host_exposure.empty()) return;
  status_.host_exposure = fmt::format(
      "step {} of {} has two parts of a stripe on one host, until it is released or another host "
      "has taken one",
      step.step, Quoted(step.stream));
}

}  // namespace sluice::node
