// How ranks are dealt to machines, processes and threads.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "harness/decomposition.h"
#include "harness/workload.h"

namespace sluice::bench {

// Ranks of one kind that share a thread and a Client.
struct Crew {
  std::optional<std::size_t> group;  // Empty for producers.
  std::vector<Rank> ranks;
  std::vector<Event> events;  // Those aimed at one rank, which is then the only one.
};

// The crews of one process.
using Process = std::vector<Crew>;

struct Spread {
  std::uint32_t hosts = 1;
  std::uint32_t host_index = 0;
  std::uint32_t ranks_per_process = 0;  // 0: one, unless that makes very many processes.
  std::uint32_t ranks_per_client = 0;   // 0: one, unless that makes very many clients.
};

// This host's processes. A rank that an event aims at has one to itself.
[[nodiscard]] std::vector<Process> DealRanks(const Workload& workload, const Spread& spread);

// What this host's ranks put and get in the first step.
struct HostBytes {
  std::uint64_t put = 0;
  std::uint64_t got = 0;
};
[[nodiscard]] HostBytes BytesOfHost(const Workload& workload, const Decomposition& decomposition,
                                    const Spread& spread);

// "producer 7", or "consumer 3 of 'maps'".
[[nodiscard]] std::string RankName(const Workload& workload, const Crew& crew, Rank rank);

}  // namespace sluice::bench
