// Where a step's catalog is: the records of its puts, their placements and layouts, and its
// attributes. core/catalogs/ owns this, and has the rules.
//
//   Stage       Begins when                                       The step's StagedStep has
//   kHere       the step is declared, or its last page returns    everything
//   kAway       the leader puts it away, or its return fails      no puts, placements or tiling,
//   kReturning  it is wanted, and the ledger has room for it      and a bare declaration
//
// Only a complete step's catalog ever leaves, and it may do so between any two entries.
#pragma once

#include "base/checksum.h"
#include "protocol/terms.h"

namespace sluice::core {

enum class CatalogStage : std::uint8_t { kHere, kAway, kReturning };

struct CatalogPlace {
  CatalogStage stage = CatalogStage::kHere;
  LogIndex returned_at = 0;  // 0 unless it has ever come back.

  // While it is not here, these stand in for it.
  std::uint32_t puts = 0;           // A batch counts once.
  std::uint64_t puts_metadata = 0;  // What their records would add to the StagedStep's.
  Digest bare;                      // Names the declaration without its attributes.

  [[nodiscard]] bool present() const { return stage == CatalogStage::kHere; }
};

}  // namespace sluice::core
