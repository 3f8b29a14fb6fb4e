// Whether the files of some nodes of one cluster still matter, told without running those nodes.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/basics.h"
#include "base/era.h"
#include "sluice/cluster_status.h"

namespace sluice::core {
struct State;
}

namespace sluice::node {

// Gathered from copies of the ledger, which name the steps, and from fragments, which show that
// there may be steps that those copies never heard of. In doubt it says that there are some.
struct Holdings {
  // By the newest copy of the ledger.
  LogIndex index = 0;
  Generation oldest_live{};          // Every older step is released for good.
  std::uint64_t step_count = 0;      // Those that have acknowledged puts.
  std::vector<std::string> steps{};  // The first few, in words.

  Generation newest_stored{};  // Of the fragments; 0 if there are none.
  std::string doubt{};         // Why something could not be looked at.
  // One of the copies was kept up until its node ended, which one on disk need not have been.
  bool current = false;
  FoundingId founding = 0;  // Of the copies, if it is known.
  // They are of several foundings, whose indices and generations say nothing of each other's.
  bool mixed = false;

  [[nodiscard]] static Holdings Of(const ClusterStatus& status);
  [[nodiscard]] static Holdings Of(const core::State& state);
  // Of a node's memory or flash folder. It changes nothing there, so the node may be running.
  [[nodiscard]] static Holdings In(const std::filesystem::path& data_folder);
  [[nodiscard]] static Holdings InLog(const std::filesystem::path& memory_folder);
  [[nodiscard]] static Holdings InDiskCopy(const std::filesystem::path& ledger_folder);

  void Add(Holdings other);
  // Without what the fragments and the doubts say.
  [[nodiscard]] Holdings LedgerOnly() const {
    return {index, oldest_live, step_count, steps, {}, {}, current, founding, mixed};
  }

  [[nodiscard]] bool Unreleased() const;
  // To follow "holds".
  [[nodiscard]] std::string Describe() const;
};

// Whether the copy of the ledger there can be read, and has nothing that anyone would miss.
[[nodiscard]] bool DiskCopyHoldsNothing(const std::filesystem::path& ledger_folder);

}  // namespace sluice::node
