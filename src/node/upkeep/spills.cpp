#include "node/upkeep/spills.h"

#include <algorithm>
#include <ranges>

#include "core/steps/moves.h"

namespace sluice::node {
namespace {

// Flash may share its disk with the ledger's copies, without which no spilled step can be released.
// A copy, its entries and its successor take less than the ledger's memory. This lets one copy grow
// to the limit, and those of all the host's nodes be replaced while each writes a spill file.
std::uint64_t RoomForDiskCopies(const core::Overview& state, const core::NodeInfo& self) {
  constexpr std::uint64_t kFilesUnderWay = 3 * kMiB;
  const std::uint64_t nodes = std::ranges::count_if(state.nodes, [&](const core::Node& node) {
    return !node.removed && node.info.host == self.host;
  });
  return self.ledger_bytes + nodes * (state.whole_bytes() + kFilesUnderWay);
}

}  // namespace

bool Spills::Review(const core::StagedStep& staged, const Stock& held, bool exact,
                    std::uint64_t incoming_bytes) {
  if (!staged.flash.sent()) return false;
  const core::Share share = staged.ShareOf(self_.id());
  // What was on flash goes back there when it is rebuilt or moved, whoever is reading.
  const core::PartOnFlash part = staged.flash.PartOf(self_.id());
  const bool owed = part == core::PartOnFlash::kOwed;
  const bool due = staged.MayLeaveMemory() || owed || core::KeptOnFlash(staged, self_.id());
  if ((held.unspilled_bytes > 0 && due) || incoming_bytes > 0) {
    to_spill_[staged.generation] = staged.flash.order;
  } else {
    to_spill_.erase(staged.generation);
  }
  const std::uint64_t uncounted =
      incoming_bytes + held.unspilled_bytes - std::min(held.unspilled_bytes, share.resident());
  if (uncounted > 0) {
    uncounted_[staged.generation] = uncounted;
  } else {
    uncounted_.erase(staged.generation);
  }
  const bool unreported = exact && held.unspilled_bytes == 0 && held.bytes == share.bytes &&
                          (share.spilled < share.bytes || part == core::PartOnFlash::kUnwritten ||
                           (owed && !staged.storage.lost));
  if (unreported) Report(staged.generation, share.bytes);
  Evict(staged);
  return unreported;
}

void Spills::Evict(const core::StagedStep& staged) {
  const core::Share share = staged.ShareOf(self_.id());
  if (share.evicted > 0) repairer_.Trim(staged.generation, share.resident());
}

void Spills::Report(Generation generation, std::uint64_t bytes) {
  if (!reporting_.insert(generation).second) return;
  proposer_.Propose(
      core::StepCommand{generation, core::Spilled{self_.receipt(), bytes, state_.index}},
      [this, generation](const auto&) { reporting_.erase(generation); });
}

void Spills::Order() {
  std::vector<Generation> order;
  std::ranges::copy(std::views::keys(to_spill_), std::back_inserter(order));
  std::ranges::sort(order, {}, [this](Generation generation) { return to_spill_.at(generation); });
  if (!order.empty()) store_.LeaveDiskRoom(RoomForDiskCopies(state_, self_.info));
  if (order != order_) store_.SetSpillOrder(order_ = std::move(order));
  store_.HurrySpills(AreAwaited());
}

void Spills::Forget(Generation generation) {
  to_spill_.erase(generation);
  uncounted_.erase(generation);
}

bool Spills::AreAwaited() const {
  const auto would_leave = [this](Generation generation) {
    const core::StagedStep* staged = steps_.Find(generation);
    return staged != nullptr && staged->OfferedForEviction();
  };
  return !uncounted_.empty() || (std::ranges::any_of(order_, would_leave) && steps_.RoomIsWanted());
}

std::uint64_t Spills::UncountedBytes() const {
  std::uint64_t total = 0;
  for (const std::uint64_t bytes : std::views::values(uncounted_)) total += bytes;
  return total;
}

}  // namespace sluice::node
