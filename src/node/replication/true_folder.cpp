#include "node/replication/true_folder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "migration/migration.h"

namespace sluice::node {

void TrueFolder::Tick() {
  constexpr Duration kReadPeriod = 250ms;
  if (!state_.withheld || under_way_ > 0 || !feed_.Current()) return;
  if (!MayHaveToSpeak()) return GiveUpIfConsented();
  if (!reads_.Due(self_.loop.Now(), kReadPeriod)) return;
  ++under_way_;
  disk_copy_.RereadAsStored(lifetime_.Guard([this](const Result<Bytes>& copy) {
    --under_way_;
    Speak(copy);
  }));
}

// If another disk is heard first, or an entry overtakes another, it finds that it must speak again.
void TrueFolder::Speak(const Result<Bytes>& copy) {
  if (!copy && warnings_.Due(self_.loop.Now(), kWarningPeriod)) {
    spdlog::error("this node's copy of the ledger is needed, and cannot be read again: {}",
                  copy.error().message);
  }
  if (!copy || !state_.withheld) return;
  const LogIndex version = state_.withheld->version;
  std::vector<Bytes> entries =
      migration::EntriesOfReturnedDisk(state_.withheld->ledger, *copy, self_.id(), self_.info.disk);
  if (entries.empty()) nothing_to_add_to_ = version;
  under_way_ += entries.size();
  for (std::size_t position = 0; position < entries.size(); ++position) {
    proposer_.Propose(core::AddEarlierEntry{version, self_.info.disk, position, entries.size(),
                                            std::move(entries[position])},
                      lifetime_.Guard([this](const core::Outcome&) { --under_way_; }));
  }
}

// As in a salvage, consent in advance covers no node that is down.
void TrueFolder::GiveUpIfConsented() {
  const std::optional<Timeout>& patience = self_.cluster.accept_loss_after;
  const auto is_down = [](const core::Node& node) { return node.dead && !node.removed; };
  if (!patience || std::ranges::any_of(state_.nodes, is_down)) return all_run_since_.reset();
  const Instant now = self_.loop.Now();
  all_run_since_ = all_run_since_.value_or(now);
  if (std::chrono::floor<Timeout>(now - *all_run_since_) < *patience) return;
  ++under_way_;
  proposer_.Propose(core::GiveUpWithheld{},
                    lifetime_.Guard([this](const core::Outcome&) { --under_way_; }));
}

}  // namespace sluice::node
