// Chooses the catalogs that leave the ledger, and fetches those that readers will want next.
//
// It decides only what is quick: the ledger's rules are safe whatever it asks for. Steps that are
// read at once, and small ones, are left alone.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "core/records/state.h"
#include "node/catalogs/catalog_limits.h"
#include "node/pacing.h"
#include "protocol/commands.h"

namespace sluice::node {

class CatalogPolicy {
 public:
  CatalogPolicy(const core::State& state, const CatalogLimits& limits)
      : state_(state), limits_(limits) {}

  // The commands of the last review have been applied.
  [[nodiscard]] std::vector<core::Command> Review(Instant now);

 private:
  // How soon calls are likely to need a step's catalog.
  enum class Demand : std::uint8_t {
    kNone,
    kSoon,  // It is the stream's newest, or follows a step that is needed now.
    kNow,   // It is open, or the stream's oldest.
  };

  // Since when an entry's number has been what it is.
  struct Age {
    LogIndex entry = 0;
    Instant since{};

    Duration Of(LogIndex present, Instant now);
  };
  struct Ages {
    Age used, moved, returned, cut;
    bool made_way = false;  // For a needed step, whose call may not have come again yet.
  };

  // What one review has found, and decided so far.
  struct Round {
    Instant now;
    bool starved = false;             // A step waits for room in the ledger,
    bool tight = false;               // or may soon.
    bool stuck = false;               // It is one that readers need, and so it could not borrow.
    std::uint64_t idle_bytes = 0;     // Of the catalogs that stay, though they could go.
    std::uint64_t leaving_bytes = 0;  // Of those that are being written.
    std::set<core::CatalogUse> waiting{};
    std::vector<core::Command> commands{};
  };

  void Review(const std::string& name, const core::Stream& stream, Round& round);
  [[nodiscard]] bool ShouldLeave(const core::StagedStep& staged, Demand demand, bool starved,
                                 Round& round);
  void SendAway(const core::StagedStep& staged, Round& round);
  void FetchAhead(const core::StagedStep& staged, Round& round) const;

  const core::State& state_;
  CatalogLimits limits_;
  Pace passes_;
  bool had_work_ = false;                            // In the last of those.
  std::pair<std::size_t, Generation> steps_passed_;  // How many there were then, and the next.
  std::map<Generation, Ages> ages_;
  std::map<NodeId, Instant> spared_until_;
};

}  // namespace sluice::node
