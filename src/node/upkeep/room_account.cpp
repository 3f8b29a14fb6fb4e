#include "node/upkeep/room_account.h"

namespace sluice::node {
namespace {

// While fragments pass through to flash, the load changes at every audit.
constexpr Duration kRepairReportPeriod = 250ms;

}  // namespace

void RoomAccount::Lend() {
  withheld_bytes_ = store_.LendToLedger(state_.lent_bytes(), state_.index_bytes);
  lent_bytes_ = state_.lent_bytes();
}

void RoomAccount::Report(core::RepairLoad load) {
  load.unspilled_bytes += withheld_bytes_;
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
