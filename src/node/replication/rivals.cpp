#include "node/replication/rivals.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "core/membership/rivals.h"
#include "migration/migration.h"

namespace sluice::node {
namespace {

std::optional<core::Ledger> Open(ByteView copy) {
  core::Ledger ledger(migration::Open);
  if (!ledger.Restore(copy)) return std::nullopt;
  ledger.EndMigration();
  return ledger;
}

}  // namespace

void Rivals::Tell(Proposer& proposer) {
  if (!HasToTell() || telling_) return;
  const std::optional<core::Ledger> former = Open(OwnCopy());
  core::MeetRival rival;
  if (former) rival = core::WhatEndedIn(former->state(), ledger_.state());
  if (rival.ended.empty() && rival.releases.empty()) return ledger_.LetGoOfDisplaced();
  spdlog::error("this node's folder held another history of the ledger; its ends count too");
  telling_ = true;
  proposer.Propose(std::move(rival), [this](const core::Outcome& /*outcome*/) {
    telling_ = false;
    ledger_.LetGoOfDisplaced();
  });
}

consensus::Branch Rivals::OwnBranch() const {
  if (const auto& displaced = ledger_.displaced()) return {displaced->era, displaced->index};
  return {ledger_.state().era, ledger_.state().index};
}

Bytes Rivals::OwnCopy() const {
  return ledger_.displaced() ? ledger_.displaced()->snapshot : ledger_.Snapshot();
}

bool Rivals::Lacks(NodeId holder, const consensus::Branch& branch) {
  holders_[holder] = branch.era;
  if (branch.index == 0 || branch.era == ledger_.state().era) return false;
  const auto found = fetched_.find(branch.era);
  return found == fetched_.end() || found->second.index < branch.index;
}

void Rivals::Take(ByteView copy) {
  const std::optional<core::Ledger> other = Open(copy);
  if (!other) return;
  Fetched& fetched = fetched_[other->state().era];
  if (other->state().index <= fetched.index) return;
  const bool earlier = !core::IsRival(other->state(), ledger_.state());
  fetched = {other->state().index, earlier ? Bytes() : Bytes(copy.begin(), copy.end())};
}

std::optional<core::Ledger> Rivals::Successor() const {
  // Within one history, eras only rise.
  for (const auto& [era, fetched] : std::views::reverse(fetched_)) {
    std::optional<core::Ledger> other = fetched.copy.empty() ? std::nullopt : Open(fetched.copy);
    std::set<NodeId> holders;
    for (const auto& [node, held] : holders_) {
      if (held == era) holders.insert(node);
    }
    if (other && core::WasLeftFor(ledger_.state(), other->state(), holders)) return other;
  }
  return std::nullopt;
}

void Rivals::Reconcile(core::Ledger& salvaged) const {
  for (const Fetched& fetched : std::views::values(fetched_)) {
    const auto other = fetched.copy.empty() ? std::nullopt : Open(fetched.copy);
    if (!other || !core::IsRival(other->state(), salvaged.state())) continue;
    spdlog::error("some nodes' folders hold another history of the ledger; its ends count too");
    salvaged.Meet(other->state());
  }
}

void Rivals::ForgetFetched() {
  fetched_.clear();
  holders_.clear();
}

}  // namespace sluice::node
