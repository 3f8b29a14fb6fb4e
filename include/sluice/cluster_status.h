// A picture of a running cluster, as `sluice status` shows it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sluice/model.h"
#include "sluice/subscription.h"

namespace sluice {

enum class BufferState : std::uint8_t {
  kWaiting,
  kFilling,
  kIncomplete,
  kReady,
  kReading,
  // More of it is gone than parity covers. Once `missing_count` is 0, gets of the rest succeed.
  kLost,
};

enum class NodeState : std::uint8_t {
  kUp,
  kRecovering,  // Restarted, and still rebuilding what it lost. It takes puts.
  kDraining,    // Its fragments are moving to other nodes; then it is removed.
  kDead,        // Silent for too long. It may return.
  kRemoved,
};

// Why work is steered away from a node that answers far more slowly than its peers.
enum class Ailment : std::uint8_t {
  kNone,
  kSilent,    // It does not answer at all, and is not yet declared dead.
  kStarved,   // Its threads wait to run: it is short of CPU, or keeps being paused.
  kSlowLink,  // Its threads run on time, so its link is slow, lossy or overloaded.
  kMending,   // It answers promptly again, and will soon be taken back.
};

SLUICE_API std::string_view StateName(Ailment ailment);
SLUICE_API std::string_view StateName(BufferState state);
SLUICE_API std::string_view StateName(NodeState state);

// What a node says of itself. Totals count from the start of its process.
struct NodeUsage {
  std::uint64_t memory_used = 0;  // fragments in the arena
  std::uint64_t memory_capacity = 0;
  std::uint64_t flash_used = 0;
  std::uint64_t flash_capacity = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t spilled_bytes = 0;
  std::uint64_t flash_read_bytes = 0;
  std::uint64_t flash_errors = 0;
  std::uint64_t repaired_bytes = 0;
  std::uint64_t peak_rss_bytes = 0;
};

struct NodeStatus {
  std::uint32_t id = 0;
  std::string host;
  std::string address;
  std::int64_t pid = 0;
  std::vector<std::string> data_dirs;
  NodeState state = NodeState::kUp;  // in the ledger
  bool up = false;                   // It answered just now. If not, `usage` is zero.
  bool leader = false;
  bool voter = false;
  std::uint32_t times_declared_dead = 0;
  NodeUsage usage;
  Ailment ailment = Ailment::kNone;
  // With an ailment: how long it took to answer a ping when last found sick, and its peers did.
  std::uint64_t answer_us = 0;
  std::uint64_t peers_answer_us = 0;
  // In words, if its state or flash folder is not where it should be. It then protects nothing.
  std::string folder_trouble{};
  std::vector<std::string> cards{};  // The addresses of the network cards that it offers.
  std::string rack{};                // Empty if none is named.
};

// Lists of ranks in a status stop at this many; the counts beside them are exact.
inline constexpr std::size_t kMaxListedRanks = 16;

struct MissingRank {
  Rank rank = 0;
  std::string host;  // Empty if the rank has never connected.
};

struct LaggingGroup {
  std::string name;
  std::uint32_t unreleased_count = 0;
  std::vector<Rank> unreleased;
};

// What puts to a step wait for.
enum class WaitCause : std::uint8_t { kNothing, kMemory, kOlderStep, kLedger, kQueueLimit, kQuota };
SLUICE_API std::string_view StateName(WaitCause cause);

struct BufferStatus {
  std::string stream;
  Step step = 0;
  BufferState state = BufferState::kWaiting;
  std::uint64_t written_bytes = 0;  // acknowledged, without parity
  std::uint64_t memory_bytes = 0;   // with parity, as is flash_bytes
  std::uint64_t flash_bytes = 0;
  std::uint32_t participants = 0;
  std::uint32_t missing_count = 0;
  std::vector<MissingRank> missing;
  std::vector<LaggingGroup> lagging;
  std::string waiting_for;  // Why puts to it wait for room, if they do, in words.
  // Nodes that hold part of it, and are silent, removed, rebuilding or checking their flash.
  std::vector<std::uint32_t> absent_nodes{};
  bool stranded = false;      // Parity does not cover them, so it may be unreadable for now.
  std::uint32_t attempt = 0;  // The stream's, when the step was declared.
  // The part of `memory_bytes` that a repair or a drain has taken from flash, and sends back there.
  std::uint64_t moving_bytes = 0;
  // All of it is synced on flash, with its parity, so it would outlast a reboot of every host.
  bool durable = false;
  WaitCause wait_cause = WaitCause::kNothing;
  bool awaits_subscriber = false;  // It names no consumers, and stays until a group subscribes.
};

// Caps on what some streams' steps may take together, with their parity. None: no cap.
struct Quota {
  std::optional<std::uint64_t> memory_bytes{};
  std::optional<std::uint64_t> flash_bytes{};
  bool operator==(const Quota&) const = default;
};

struct QuotaStatus {
  std::string streams;  // A name, or a prefix and a star.
  Quota quota;
  std::uint64_t memory_used = 0;  // Filled, or reserved for steps that are being filled.
  std::uint64_t flash_used = 0;   // Written, or on its way there.
};

// Whether any put of it has been acknowledged.
inline bool HasPuts(const BufferStatus& buffer) {
  return buffer.written_bytes > 0 || buffer.missing_count < buffer.participants;
}

// Whether it is complete and released, and stays only for observers.
inline bool IsOnlyKept(const BufferStatus& buffer) {
  return buffer.missing_count == 0 && buffer.lagging.empty() && !buffer.awaits_subscriber;
}

struct StreamStatus {
  std::string name;
  bool closed = false;
  std::vector<MissingRank> lost_producers;
  std::uint64_t freed_steps = 0;  // released or discarded
  std::uint32_t lost_count = 0;
  std::uint32_t attempt = 0;  // It grows with each rewind.
  // After a salvage: the first step in doubt. From there on, those that are not listed may be lost,
  std::optional<Step> lost_from{};
  // up to this one, to which the stream has been rewound since.
  std::optional<Step> resumed_at{};
  std::vector<SubscriptionStatus> subscriptions{};
};

// What going on without missing nodes or folders gives up. Each includes those before it.
enum class LossAtStake : std::uint8_t { kNothing, kStepsInMemory, kEveryStep };
SLUICE_API std::string_view StateName(LossAtStake loss);

struct ClusterStatus {
  // Every acknowledged byte, and the ledger, would survive `losses_covered` more losses at once.
  bool is_protected = false;
  // Of failure domains. It is the parity, except that two take a cluster of five domains.
  std::uint32_t losses_covered = 0;
  // The ledger is taking commands. If not, `awaiting` says why, and the rest may be stale.
  bool has_quorum = false;
  std::string awaiting;
  bool domains_are_hosts = false;  // Otherwise each node is a failure domain.
  std::uint32_t data_fragments = 0;
  std::uint32_t parity_fragments = 0;
  std::vector<NodeStatus> nodes;  // Removed nodes are left out.
  std::vector<StreamStatus> streams;
  std::vector<BufferStatus> buffers;
  // Drawn when the cluster was founded, and kept through restarts and salvages. A cluster that has
  // accepted the loss of its disks has another. 0 if the node that answered has no ledger yet.
  std::uint64_t founding = 0;
  // Streams may have been lost whole, so those that it does not know are in doubt.
  bool may_lack_streams = false;
  // Running nodes that have this cluster's key, but the ledger of another founding.
  std::vector<std::uint32_t> foreign_nodes{};
  // If new steps may have to wait for the ledger's memory: what holds that, in words.
  std::string ledger_full{};
  // The last entry of the ledger that it reflects. Within one founding, a later status has a
  // higher.
  std::uint64_t as_of = 0;
  // The nodes that it waits for, or for whose folders. With a quorum, only some steps wait.
  std::vector<std::uint32_t> missing_nodes{};
  // Files of lost steps take up flash, until Client::ForgetStreams deletes them.
  bool keeps_lost_files = false;
  std::vector<QuotaStatus> quotas{};
  // In words: each node that runs, and that others cannot call, with what to do about it.
  std::vector<std::string> network_troubles{};
  // What Client::AcceptLoss would give up. Nothing, if it could not do without the missing nodes.
  LossAtStake loss_at_stake = LossAtStake::kNothing;
  // In words, if the loss of a host could cost steps for a reason that no node's state shows.
  std::string host_exposure{};
  // In words, if no step can be durable just now.
  std::string not_durable{};
  bool survives_rack = false;  // It was founded with `--survive rack`.
  // As `is_protected`, and for the loss of any one rack too.
  bool is_rack_protected = false;
  // In words, if a rack's loss is not covered for a reason that no node's state shows.
  std::string rack_exposure{};
  // Memory that stripes of the usual width cannot use, because some racks are larger than the rest.
  std::uint64_t uneven_rack_bytes = 0;
  // Kept by Client::GoOnWithout, though the lost voters may have ended them.
  std::uint64_t steps_in_doubt = 0;
};

}  // namespace sluice
