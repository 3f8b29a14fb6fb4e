#include "node/upkeep/catalog_asker.h"

#include <algorithm>

#include "core/catalogs/edition.h"
#include "node/timeouts.h"

namespace sluice::node {
namespace {

// Enough that the ledger has the next at hand when it has room.
constexpr std::size_t kCatalogsInLine = 4;

}  // namespace

void CatalogAsker::SetNeeded(Generation generation, bool needed) {
  if (needed && state_.catalogs.Find(generation) != nullptr) {
    needed_.try_emplace(generation);
  } else {
    needed_.erase(generation);
  }
}

void CatalogAsker::Ask() {
  if (asking_ > 0) return;
  const Instant now = self_.loop.Now();
  std::vector<std::pair<LogIndex, Generation>> unasked;
  std::size_t in_line = 0;
  for (auto& [generation, lease] : needed_) {
    const core::CatalogRecord* record = state_.catalogs.Find(generation);
    if (record == nullptr) continue;
    if (state_.FindStep(generation)->catalog.present()) {
      if (std::exchange(lease.wanted_at, record->wanted_at) != record->wanted_at)
        lease.seen_at = now;
      const bool was_recalled = record->use != core::CatalogUse::kNone;
      if (was_recalled && now - lease.seen_at >= kCatalogRenewalPeriod) Want(generation);
    } else if (core::FindUnreachablePage(state_, record->edition.value()) != nullptr) {
      continue;
    } else if (record->use == core::CatalogUse::kNone) {
      unasked.emplace_back(record->left_at, generation);
    } else {
      ++in_line;
    }
  }
  std::ranges::sort(unasked);
  for (const auto& [left_at, generation] : unasked) {
    if (in_line++ >= kCatalogsInLine) break;
    Want(generation);
  }
}

void CatalogAsker::Want(Generation generation) {
  ++asking_;
  proposer_.Propose(core::StepCommand{generation, core::WantCatalog{core::CatalogUse::kRepair}},
                    [this](const auto&) { --asking_; });
}

}  // namespace sluice::node
