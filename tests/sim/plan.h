// Everything about a run that is drawn before it starts.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/striping.h"
#include "consensus/host.h"
#include "node/catalogs/catalog_limits.h"
#include "node/replication/tree.h"
#include "node/upkeep/upkeep_limits.h"
#include "sim/fakes/network.h"
#include "sluice/model.h"

namespace sluice::sim {

// What the producers' index lists are for, if they have any.
enum class Lists : std::uint8_t { kNone, kRows, kPoints };

struct StreamPlan {
  std::string name;
  Declaration declaration;  // Its arrays are 2-d, of uint32.
  Step steps = 0;
  std::uint32_t puts_per_rank = 1;
  std::uint64_t declare_percent = 100;  // of puts; rank 0 always declares
  std::uint64_t late_percent = 0;       // of puts, which then outwait the fill timeout
  bool holes = false;                   // The last row of each array is never put.
  Lists lists = Lists::kNone;
  Step steps_per_cut = 1;  // The lists change this often, and at a rewind.
  bool packs = false;  // Some runs of its values pack, each by another ratio. Else all are noise.
  // The most that a rank computes between steps.
  Duration producer_pace{};
  Duration consumer_pace{};
  Rank subscribers = 0;      // Groups. With one, the declaration may name no consumers.
  Rank workers = 0;          // Of one more group.
  bool reads_alike = false;  // Most gets are of all arrays, whole, so that opens foresee them.
  bool piecewise = false;    // Each of its puts is a call for each array, and one to seal.
};

enum class Fault : std::uint8_t {
  kPause,
  kStallThread,
  kIsolate,
  kCutLinks,
  kResetConnections,
  kSlowLink,
  kThrottle,
  kBadFlash,
  kBadLog,
  kBadLedgerDisks,
  kRestart,
  kRestartAll,
  kLoseDisk,
  kCorruptFlash,
  kLoseNode,
  kLoseDuringMove,
  kLosePastParity,
  kLoseLedger,
  kRebootMost,
  kJoin,
  kDrain,
  kRewind,
  kAbort,
  kRetire,
  kKillRank,
  kPauseRank,
  kOutlast,  // Only with `odd_flash`, and so not counted below.
  kUnmount,  // Likewise, these only with `mounts`.
  kCoverFolders,
  kBootBeforeMounts,
  kLoseRack,  // Only with racks.
  kCutOffRack,
  kLoseVotersForGood,  // Only with Variant::lost_voters.
};
inline constexpr std::size_t kFaultKinds = static_cast<std::size_t>(Fault::kPauseRank) + 1;

struct Plan {
  std::uint32_t nodes = 0;
  std::uint32_t nodes_per_host = 1;
  // Each host's rack, by the host's number. Later hosts go round the list again. Empty: none.
  std::vector<std::uint32_t> racks{};
  node::TreeShape tree{};
  StripePolicy policy;
  std::uint64_t arena_bytes = 0;
  std::uint64_t ledger_bytes = 0;
  std::size_t log_slack_bytes = consensus::kLogSlackBytes;
  std::uint64_t flash_bytes = 0;
  std::uint64_t flash_bytes_per_s = 0;
  // Some nodes have none, or little, or slow, and a fault is often followed by a reboot of all.
  bool odd_flash = false;
  std::optional<Timeout> accept_loss_after{};  // Otherwise the operator is asked.
  // Devices come and go, and nodes note their founding beside the cluster file.
  bool mounts = false;
  // Now and then a producer opens its rank anew, and tries the fenced writer. That slows its
  // stream.
  bool reopens_writers = false;
  node::CatalogLimits catalogs{};
  node::UpkeepLimits upkeep{};
  Link link;
  std::size_t cards = 1;  // Of every host. It is not drawn.
  bool crowded = false;   // Nor is this: all ranks share a host, with idle clients beside them.
  Duration post_jitter{};

  std::vector<StreamPlan> streams;
  Timeout call_timeout{};
  std::uint64_t repeat_percent = 0;   // of calls that succeeded, and are made again
  std::uint64_t cancel_percent = 0;   // of calls
  std::uint64_t give_up_percent = 0;  // of incomplete steps
  std::uint64_t overlap_percent = 0;  // of steps, for which a rank makes several calls at once

  std::vector<Fault> faults;  // Drawn from evenly, so a kind may be listed several times.
  Duration fault_gap{};       // The most between the starts of two.
  Duration storm{};           // How long faults go on starting.
  bool faults_while_founding = false;

  [[nodiscard]] static Plan Draw(Rng& rng, bool whole_puts = false);
  // Makes the puts parcels, and leaves the room that their short cuts need (docs/coupling.md).
  void ShrinkSteps(Rng& rng);
  // Draws another cluster, which is to survive a rack's loss.
  void PutInRacks(Rng& rng);
  // For a host that is named "hostN".
  [[nodiscard]] std::string RackOf(const std::string& host) const;
  [[nodiscard]] std::string Describe() const;
};

}  // namespace sluice::sim
