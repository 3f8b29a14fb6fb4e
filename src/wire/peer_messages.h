// Between nodes. Each sends on connections that it dialled, and any message may be lost.
#pragma once

#include <variant>
#include <vector>

#include "wire/clock_messages.h"
#include "wire/health_messages.h"
#include "wire/history_messages.h"
#include "wire/replication_messages.h"

namespace sluice::wire {

// For the leader, from any number of nodes. Each relay on the way merges these.
struct Upward {
  std::vector<Propose> batches{};
  std::vector<Heartbeat> heartbeats{};
  std::vector<Report> reports{};
};

using PeerMessage =
    std::variant<Consensus, Pulse, Seek, Subscribe, Entry, Snapshot, Upward, Summons, Probe, Report,
                 Whereabouts, Reload, Reloaded, Complaints, Clocks, Echo, Stalled, Consent,
                 AskForRecords, SharedRecords, BeforeSnapshot>;

}  // namespace sluice::wire
