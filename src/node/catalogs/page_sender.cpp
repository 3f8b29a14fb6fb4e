#include "node/catalogs/page_sender.h"

#include <algorithm>

#include "core/catalogs/edition.h"
#include "node/timeouts.h"

namespace sluice::node {
namespace {

// Clients' commands share their batches, which stay short enough to need no SlowLinkAllowance.
constexpr std::size_t kPagesInFlight = 3;

}  // namespace

void PageSender::Send() {
  if (state_.FindNode(self_.receipt()) == nullptr) return;
  std::erase_if(returns_,
                [this](const auto& one) { return !state_.catalogs.recalled.contains(one.first); });
  for (const Generation generation : state_.catalogs.recalled) {
    if (state_.FindStep(generation)->catalog.present()) continue;
    Send(generation, *state_.catalogs.Find(generation), returns_[generation]);
  }
}

void PageSender::Send(Generation generation, const core::CatalogRecord& record, Return& progress) {
  const Instant now = self_.loop.Now();
  if (progress.left_at != record.left_at) progress = {record.left_at, 0, now};
  if (std::exchange(progress.pages, record.returned.size()) != record.returned.size()) {
    progress.advanced_at = now;
  } else if (now - progress.advanced_at > Timeouts(state_).upstream) {
    progress.advanced_at = now;
    ++progress.passed_over;
  }

  const core::Edition& edition = record.edition.value();
  const auto can_return = [&](NodeId node) { return core::CanReturnPages(state_, edition, node); };
  if (!edition.holders.contains(self_.id()) || !can_return(self_.id())) return;
  for (std::uint32_t page = 0; page < edition.pages.size(); ++page) {
    if (in_flight_.size() == kPagesInFlight) return;
    const std::vector<NodeId>& holders = edition.pages[page].holders;
    const auto own = std::ranges::find(holders, self_.id());
    const std::pair key(generation, page);
    if (own == holders.end() || record.returned.contains(page) || in_flight_.contains(key) ||
        std::cmp_greater(std::count_if(holders.begin(), own, can_return), progress.passed_over)) {
      continue;
    }
    Result<Bytes> bytes = keeper_.ReadPage(generation, page);
    if (!bytes) return;
    in_flight_.insert(key);
    proposer_.Propose(core::StepCommand{generation, core::ReturnPage{page, std::move(*bytes)}},
                      [this, key](const auto&) { in_flight_.erase(key); });
  }
}

}  // namespace sluice::node
