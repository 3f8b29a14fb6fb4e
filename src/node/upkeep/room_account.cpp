#include "node/upkeep/room_account.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/text.h"
#include "core/budget/loan.h"
#include "core/records/metadata.h"

namespace sluice::node {
namespace {

// While fragments pass through to flash, the load changes at every audit.
constexpr Duration kRepairReportPeriod = 250ms;

}  // namespace

void RoomAccount::Lend() {
  const std::shared_ptr<std::uint64_t> ahead = lent_for_messages_.lock();
  withheld_bytes_ =
      store_.LendToLedger(std::max(state_.lent_bytes(), ahead ? *ahead : 0), state_.index_bytes);
  lent_bytes_ = state_.lent_bytes();
  if (withheld_bytes_ > 0 && warnings_.Due(self_.loop.Now(), kWarningPeriod)) {
    spdlog::warn("it lacks {} of its memory, because the file system of --memory-dir is full",
                 FormatSize(withheld_bytes_));
  }
}

std::shared_ptr<const void> RoomAccount::LendForMessage(std::uint64_t bytes) {
  return LendInAll(core::Excess(core::kSnapshotCopies * bytes, self_.info.ledger_bytes));
}

std::shared_ptr<const void> RoomAccount::LendBesideLedger(std::uint64_t bytes) {
  return LendInAll(state_.lent_bytes() + bytes);
}

std::shared_ptr<const void> RoomAccount::LendInAll(std::uint64_t wanted) {
  if (wanted <= state_.lent_bytes()) return nullptr;
  std::shared_ptr<std::uint64_t> loan = lent_for_messages_.lock();
  if (!loan) lent_for_messages_ = loan = std::make_shared<std::uint64_t>(0);
  *loan = std::max(*loan, wanted);
  store_.LendAtOnce(*loan);
  return loan;
}

void RoomAccount::Report(core::RepairLoad load) {
  load.unspilled_bytes += withheld_bytes_;
  const std::uint64_t reported = state_.nodes[self_.id()].repair.splintered_bytes;
  if (std::max(load.splintered_bytes, reported) - std::min(load.splintered_bytes, reported) <
      LeastSplintersReported()) {
    load.splintered_bytes = reported;
  }
  if (reporting_ || load == state_.nodes[self_.id()].repair ||
      !reports_.Due(self_.loop.Now(), kRepairReportPeriod)) {
    return;
  }
  reporting_ = true;
  proposer_.Propose(core::ReportRepair{self_.receipt(), load, state_.index},
                    [this](const auto&) { reporting_ = false; });
}

std::uint64_t RoomAccount::FreeBytes() const {
  const NodeUsage usage = store_.Usage();
  return usage.memory_capacity - usage.memory_used;
}

bool RoomAccount::Full() const {
  return FreeBytes() < StoredBytes(state_.policy.max_fragment_bytes);
}

}  // namespace sluice::node
