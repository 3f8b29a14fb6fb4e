#include "migration/returned_disk.h"

#include <algorithm>
#include <ranges>

#include "ledger3/core/ledger.h"
#include "ledger3/core/membership/brought.h"
#include "ledger3/core/membership/disk_copies.h"
#include "ledger3/core/membership/withheld.h"
#include "ledger3/migration/migration.h"
#include "migration/rules.h"

namespace sluice::migration {
namespace {

// Makes the commands that the release's own node would have, and applies each as it goes.
class Speaker {
 public:
  Speaker(old::core::Ledger& kept, const old::core::State& copy, NodeId node, std::uint64_t disk)
      : kept_(kept), state_(kept.state()), copy_(copy), node_(node), disk_(disk) {}

  std::vector<Bytes> Speak() && {
    while (const std::optional<LogIndex> salvage = SalvageToAnswer()) Answer(*salvage);
    return std::move(entries_);
  }

 private:
  [[nodiscard]] bool IsAmong(const old::core::DiskIds& disks) const {
    return disks.contains(node_) && disks.at(node_) == disk_;
  }

  // The salvaged copy may be too old to know this disk, or this node.
  [[nodiscard]] std::optional<LogIndex> SalvageToAnswer() const {
    for (const auto& [salvage, missing] : state_.missing_disks) {
      if (missing.heard.contains(disk_)) continue;
      if (IsAmong(missing.unheard.disks) || IsAmong(missing.unheard.earlier) ||
          copy_.era == missing.era) {
        return salvage;
      }
    }
    return std::nullopt;
  }

  void Answer(LogIndex salvage) {
    const old::core::MissingDisks& missing = state_.missing_disks.at(salvage);
    // The copy may have gone on by a salvage of its own, and knows no more than that one did.
    const auto own = copy_.missing_disks.upper_bound(std::min(missing.known_through, salvage - 1));
    const LogIndex rival = own != copy_.missing_disks.end() ? own->first : 0;
    old::core::Vouch vouch{salvage, node_, disk_,
                           rival != 0 ? own->second.known_through : copy_.index};
    const bool knows_more = old::core::KnowsMore(missing, vouch.through);
    if (knows_more) {
      if (old::core::TakesSteps(state_, salvage)) BringSteps(vouch, missing, rival);
      vouch.unheard = UnheardByCopy(missing, rival);
    }
    if (knows_more || rival != 0) TellEnds(vouch);
    vouch.as_of = state_.index;
    Say(std::move(vouch));
  }

  void BringSteps(const old::core::Vouch& vouch, const old::core::MissingDisks& missing,
                  LogIndex rival) {
    for (const auto& [name, stream] : copy_.streams) {
      if (stream.live.empty() || stream.withheld_at != rival) continue;
      Say(old::core::Bring{vouch.salvage, vouch.through, name, HistoryToBring(copy_, stream)});
      for (const auto generation : std::views::values(stream.live)) {
        const old::core::Buffer& buffer = copy_.buffers.at(generation);
        if (!buffer.lasting() || !IsNews(missing, buffer)) continue;
        Say(old::core::Bring{vouch.salvage, vouch.through, name, RecordToBring(buffer)});
      }
    }
  }

  void TellEnds(old::core::Vouch& vouch) const {
    for (const auto& [generation, buffer] : state_.buffers) {
      if (state_.streams.at(buffer.stream).withheld_at != vouch.salvage) continue;
      if (const old::core::Buffer* const known = copy_.FindBuffer(generation)) {
        std::ranges::copy(ReleasesOnlyIn(*known, buffer), std::back_inserter(vouch.releases));
      } else if (buffer.lasting_from <= vouch.through) {
        vouch.ended.push_back(generation);
      }
    }
  }

  // As a salvage from this copy would judge, if all who have not been heard had lost their disks.
  [[nodiscard]] old::core::Unheard UnheardByCopy(const old::core::MissingDisks& missing,
                                                 LogIndex rival) const {
    old::core::DiskIds disks;
    if (rival != 0) {
      disks = copy_.missing_disks.at(rival).unheard.disks;
      disks.insert(missing.unheard.disks.begin(), missing.unheard.disks.end());
      return {std::move(disks)};
    }
    for (const old::core::Node& node : copy_.nodes) {
      const std::uint64_t disk = node.info.disk;
      const bool heard = missing.heard.contains(disk) || disk == disk_;
      if (!node.removed) disks[node.info.id] = heard ? disk : ~disk;
    }
    return UnheardOf(copy_, Forgetful(copy_, disks));
  }

  void Say(old::core::Command command) {
    const old::core::Batch batch{{}, 0, {std::move(command)}};
    entries_.push_back(old::core::EntryOf({old::Encode(batch)}));
    std::ignore = kept_.ApplyEntry(entries_.back(), {});
  }

  old::core::Ledger& kept_;
  const old::core::State& state_;
  const old::core::State& copy_;
  NodeId node_;
  std::uint64_t disk_;
  std::vector<Bytes> entries_;
};

}  // namespace

std::vector<Bytes> EntriesOfReturnedDisk(ByteView kept, ByteView copy, NodeId node,
                                         std::uint64_t disk) {
  old::core::Ledger own(old::migration::Open);
  if (!own.Replace(copy)) return {};  // The folder is empty, or a later release has written it.
  own.EndMigration();
  old::core::Ledger ledger(old::migration::Open);
  Check(ledger.Replace(kept).has_value(), "a ledger's own snapshot can be read");
  return Speaker(ledger, own.state(), node, disk).Speak();
}

}  // namespace sluice::migration
