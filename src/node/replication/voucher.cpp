#include "node/replication/voucher.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "core/membership/brought.h"
#include "core/membership/disk_copies.h"
#include "core/membership/withheld.h"

namespace sluice::node {
namespace {

constexpr std::size_t kBytesAtOnce = 256 * kKiB;
constexpr Duration kReadPeriod = 1s;

bool Names(const core::DiskIds& disks, const core::NodeInfo& node) {
  const auto found = disks.find(node.id);
  return found != disks.end() && found->second == node.disk;
}

}  // namespace

Voucher::Voucher(const Self& self, const core::State& state, const Feed& feed, Proposer& proposer,
                 DiskCopy& disk_copy)
    : self_(self),
      state_(state),
      feed_(feed),
      proposer_(proposer),
      disk_copy_(disk_copy),
      copied_through_(state.index),
      copied_in_(state.era) {
  for (const auto& [salvage, missing] : state.missing_disks) {
    own_salvages_[salvage] = missing.known_through;
  }
}

// The salvaged copy may be too old to know this disk, or this node.
std::optional<LogIndex> Voucher::SalvageToAnswer() const {
  for (const auto& [salvage, missing] : state_.missing_disks) {
    if (missing.heard.contains(self_.info.disk)) continue;
    if (Names(missing.unheard.disks, self_.info) || Names(missing.unheard.earlier, self_.info) ||
        (copied_through_ != 0 && copied_in_ == missing.era)) {
      return salvage;
    }
  }
  return std::nullopt;
}

// Two starts may have had no disk in common.
LogIndex Voucher::RivalOf(LogIndex salvage) const {
  const LogIndex known = std::min(state_.missing_disks.at(salvage).known_through, salvage - 1);
  const auto rival = own_salvages_.upper_bound(known);
  return rival != own_salvages_.end() ? rival->first : 0;
}

LogIndex Voucher::Through(LogIndex salvage) const {
  const LogIndex rival = RivalOf(salvage);
  return rival != 0 ? own_salvages_.at(rival) : copied_through_;
}

void Voucher::Tick() {
  const std::optional<LogIndex> salvage = SalvageToAnswer();
  if (!salvage || under_way_ > 0 || !feed_.Current()) return;
  core::Vouch vouch{*salvage, self_.id(), self_.info.disk, Through(*salvage), state_.index};
  const bool knows_more = core::KnowsMore(state_.missing_disks.at(*salvage), vouch.through);
  if (!knows_more && RivalOf(*salvage) == 0) return Propose(std::move(vouch));
  if (!copy_) return ReadCopy();
  if (knows_more) {
    const std::pair now(*salvage, state_.era);
    if (std::exchange(listed_for_, now) != now) ListWhatToBring(*salvage);
    if (!to_bring_.empty()) return BringSome(*salvage);
    vouch.unheard = UnheardByCopy(*salvage);
  }
  TellFromCopy(vouch);
  Propose(std::move(vouch));
}

void Voucher::ReadCopy() {
  if (!reads_.Due(self_.loop.Now(), kReadPeriod)) return;
  ++under_way_;
  disk_copy_.Reread(lifetime_.Guard([this](Result<std::shared_ptr<const core::Ledger>> copy) {
    --under_way_;
    if (copy && (*copy)->state().index == copied_through_) {
      copy_ = std::move(*copy);
    } else if (warnings_.Due(self_.loop.Now(), kWarningPeriod)) {
      spdlog::error("this node's copy of the ledger is needed, and cannot be read again: {}",
                    copy ? "it has changed" : copy.error().message);
    }
  }));
}

void Voucher::ListWhatToBring(LogIndex salvage) {
  to_bring_.clear();
  if (!core::TakesSteps(state_, salvage)) return;
  const core::State& copy = copy_->state();
  for (const auto& [name, stream] : copy.streams) {
    if (stream.live.empty() || stream.withheld_at != RivalOf(salvage)) continue;
    to_bring_.push_back({&name});
    for (const Generation generation : std::views::values(stream.live)) {
      const core::Buffer& buffer = copy.buffers.at(generation);
      if (buffer.lasting() && core::IsNews(state_.missing_disks.at(salvage), buffer)) {
        to_bring_.push_back({&name, &buffer});
      }
    }
  }
}

// A stream's history goes alone, since batches may overtake each other.
void Voucher::BringSome(LogIndex salvage) {
  const core::State& copy = copy_->state();
  for (std::size_t bytes = 0; bytes < kBytesAtOnce && !to_bring_.empty();) {
    const auto [stream, buffer] = to_bring_.front();
    to_bring_.pop_front();
    if (buffer == nullptr) {
      return Propose(core::Bring{salvage, Through(salvage), *stream,
                                 core::HistoryToBring(copy, *copy.FindStream(*stream))});
    }
    core::Bring bring{salvage, Through(salvage), *stream, core::RecordToBring(*buffer)};
    bytes += Encode(bring).size();
    Propose(std::move(bring));
  }
}

void Voucher::TellFromCopy(core::Vouch& vouch) const {
  const core::State& copy = copy_->state();
  for (const auto& [generation, buffer] : state_.buffers) {
    if (state_.FindStream(buffer.stream)->withheld_at != vouch.salvage) continue;
    const core::Buffer* const known = copy.FindBuffer(generation);
    if (known == nullptr) {
      if (buffer.lasting_from <= vouch.through) vouch.ended.push_back(generation);
      continue;
    }
    std::ranges::copy(core::ReleasesOnlyIn(*known, buffer), std::back_inserter(vouch.releases));
  }
}

// As a salvage from this copy would judge, if all who have not been heard had lost their disks.
core::Unheard Voucher::UnheardByCopy(LogIndex salvage) const {
  const core::State& copy = copy_->state();
  const core::MissingDisks& missing = state_.missing_disks.at(salvage);
  if (const LogIndex rival = RivalOf(salvage); rival != 0) {
    core::DiskIds disks = copy.missing_disks.at(rival).unheard.disks;
    disks.insert(missing.unheard.disks.begin(), missing.unheard.disks.end());
    return {std::move(disks)};
  }
  core::DiskIds disks;
  for (const core::Node& node : copy.nodes) {
    const std::uint64_t disk = node.info.disk;
    const bool heard = missing.heard.contains(disk) || disk == self_.info.disk;
    if (!node.removed) disks[node.info.id] = heard ? disk : ~disk;
  }
  return core::UnheardOf(copy, core::Forgetful(copy, disks));
}

void Voucher::Propose(core::Command command) {
  ++under_way_;
  proposer_.Propose(std::move(command), lifetime_.Guard([this](const core::Outcome& outcome) {
    --under_way_;
    if (outcome.error && warnings_.Due(self_.loop.Now(), kWarningPeriod)) {
      spdlog::warn("steps that this node's disk knows are given up: {}", outcome.error->message);
    }
  }));
}

}  // namespace sluice::node
