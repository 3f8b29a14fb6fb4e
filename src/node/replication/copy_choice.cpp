#include "node/replication/copy_choice.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "core/recovery/lineage.h"
#include "migration/migration.h"

namespace sluice::node {
namespace {

bool HaveParted(const core::Overview& one, const core::Overview& other) {
  return one.founding() == other.founding() && !one.withheld && !other.withheld &&
         !core::HasPassed(one, core::LandmarkOnDisk(other)) &&
         !core::HasPassed(other, core::LandmarkOnDisk(one));
}

}  // namespace

Lineage LineageOf(const consensus::ShownDisk& disk) {
  return Decode<Lineage>(disk.provenance).value_or(Lineage());
}

bool IsOfAnotherHistory(const core::Overview& state, const consensus::ShownDisk& disk) {
  const Lineage lineage = LineageOf(disk);
  return lineage.founding == state.founding() && !core::HasPassed(state, lineage.landmark);
}

const HashedState& CopyChoice::Hashed() {
  if (hashed_.index != state().index) {
    hashed_ = {state().index,
               ChecksumOf(ledger_.Snapshot()),
               {state().era, core::LandmarkOf(state()).reign}};
  }
  return hashed_;
}

bool CopyChoice::IsTied(const consensus::Disks& disks) {
  if (ledger_.migrating()) return false;
  const HashedState own = Hashed();
  std::map<std::uint64_t, std::size_t> witnesses;
  for (const consensus::ShownDisk& disk : std::views::values(disks)) {
    const HashedState shown = LineageOf(disk).witnessed;
    if (shown.index == own.index && shown.history == own.history) ++witnesses[shown.hash];
  }
  const std::size_t agree = witnesses[own.hash];
  witnesses.erase(own.hash);
  return std::ranges::any_of(std::views::values(witnesses),
                             [&](std::size_t count) { return count >= agree; });
}

std::optional<NodeId> CopyChoice::OutvotedBy(const consensus::Disks& disks, bool may_go_back) {
  if (std::exchange(disks_, disks) != disks) rejected_.clear();
  may_go_back_from_ = may_go_back ? state().index : 0;
  const std::optional<NodeId> other = may_go_back ? NodeOfCommonerHistory() : std::nullopt;
  return other ? other : NodeWithCommonerHash();
}

bool CopyChoice::HasRejected(NodeId node, LogIndex applied) const {
  return rejected_.contains(node) && rejected_.at(node) == applied;
}

CopyChoice::Verdict CopyChoice::Judge(NodeId from, ByteView snapshot) {
  if (sounder_.index == state().index && sounder_.hash == ChecksumOf(snapshot)) {
    spdlog::error("this node's ledger differs from the others' at entry {}; taking theirs",
                  state().index);
    hashed_ = sounder_ = {};
    return Verdict::kTake;
  }
  const std::size_t own_odd = CountOddFolders(state());
  core::Ledger other(migration::Open);
  if (own_odd == 0 || !other.Replace(snapshot)) return Verdict::kTakeIfFurther;
  const bool further = other.state().index > state().index;
  const bool parted = HaveParted(state(), other.state());
  const std::size_t its_odd = parted ? CountOddFolders(other.state()) : own_odd;
  if (further && its_odd <= own_odd) return Verdict::kTakeIfFurther;
  if (may_go_back_from_ == state().index && its_odd < own_odd) {
    rejected_.clear();
    hashed_ = {};
    return Verdict::kTake;
  }
  rejected_[from] = other.state().index;
  return Verdict::kReject;
}

std::size_t CopyChoice::CountOddFolders(const core::Overview& by) const {
  return std::ranges::count_if(std::views::values(disks_), [&](const consensus::ShownDisk& disk) {
    return IsOfAnotherHistory(by, disk);
  });
}

std::optional<NodeId> CopyChoice::NodeOfCommonerHistory() const {
  // Their notes may tell of a history that no folder in reach has.
  constexpr std::size_t kMostTries = 3;
  if (rejected_.size() >= kMostTries) return std::nullopt;
  std::size_t others = 0;
  std::optional<NodeId> untried;
  for (const auto& [node, disk] : disks_) {
    if (!IsOfAnotherHistory(state(), disk)) {
      others += LineageOf(disk).founding == state().founding() ? 1 : 0;
    } else if (node != self_ && !rejected_.contains(node)) {
      untried = node;
    }
  }
  return CountOddFolders(state()) > others ? untried : std::nullopt;
}

std::optional<NodeId> CopyChoice::NodeWithCommonerHash() {
  std::map<std::uint64_t, std::vector<NodeId>> witnesses;
  for (const auto& [node, disk] : disks_) {
    const HashedState shown = LineageOf(disk).witnessed;
    if (shown.index == state().index) witnesses[shown.hash].push_back(node);
  }
  const auto commonest = std::ranges::max_element(
      witnesses, {}, [](const auto& entry) { return entry.second.size(); });
  if (commonest == witnesses.end()) return std::nullopt;
  const auto& [hash, nodes] = *commonest;
  if (nodes.size() < 2 || nodes.size() <= witnesses[Hashed().hash].size()) return std::nullopt;
  sounder_ = {state().index, hash};
  return nodes.back() != self_ ? nodes.back() : nodes.front();
}

}  // namespace sluice::node
