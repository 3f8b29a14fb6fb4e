#include "harness/crews.h"

#include "base/text.h"

namespace sluice::bench {
namespace {

constexpr std::uint64_t kMostProcesses = 512;     // on one host
constexpr std::uint64_t kMostClients = 16'384;    // in a run
constexpr std::uint64_t kSharedClientsAHost = 8;  // for a run that has more ranks than that

std::vector<Event> EventsAimedAt(const Workload& workload, std::optional<std::size_t> group,
                                 Rank rank) {
  std::vector<Event> events;
  for (const Event& event : workload.events) {
    const bool of_kind = group ? event.action == Action::kKillConsumer && event.group == *group
                               : event.HitsProducer();
    if (of_kind && event.rank == rank) events.push_back(event);
  }
  return events;
}

// One crew for each of this host's ranks. Neighbouring producers share a host, as a model's do.
std::vector<Crew> LocalRanks(const Workload& workload, const Spread& spread) {
  std::vector<Crew> crews;
  const auto add = [&](std::uint64_t host, std::optional<std::size_t> group, Rank rank) {
    if (host != spread.host_index) return;
    crews.push_back({group, {rank}, EventsAimedAt(workload, group, rank)});
  };
  const std::uint32_t producers = workload.producers.Ranks();
  for (Rank rank = 0; rank < producers; ++rank) {
    add(std::uint64_t{rank} * spread.hosts / producers, std::nullopt, rank);
  }
  std::uint64_t consumers = 0;
  for (std::size_t group = 0; group < workload.groups.size(); ++group) {
    for (Rank rank = 0; rank < workload.groups[group].Ranks(); ++rank) {
      add(consumers++ % spread.hosts, group, rank);
    }
  }
  return crews;
}

}  // namespace

std::vector<Process> DealRanks(const Workload& workload, const Spread& spread) {
  std::vector<Crew> ranks = LocalRanks(workload, spread);
  std::uint64_t per_client = spread.ranks_per_client;
  if (per_client == 0) {
    const bool few = workload.producers.Ranks() + workload.ConsumerRanks() <= kMostClients;
    per_client = few ? 1 : DivideUp(ranks.size(), kSharedClientsAHost);
  }
  std::uint64_t per_process = spread.ranks_per_process;
  if (per_process == 0) per_process = std::max(per_client, DivideUp(ranks.size(), kMostProcesses));

  std::vector<Process> processes;
  std::uint64_t room = 0;  // in the last process
  for (Crew& crew : ranks) {
    const bool alone = !crew.events.empty();
    if (room == 0 || alone) {
      processes.emplace_back();
      room = alone ? 1 : per_process;
    }
    --room;
    Process& process = processes.back();
    if (!process.empty() && process.back().group == crew.group &&
        process.back().ranks.size() < per_client) {
      process.back().ranks.push_back(crew.ranks.front());
    } else {
      process.push_back(std::move(crew));
    }
  }
  return processes;
}

HostBytes BytesOfHost(const Workload& workload, const Decomposition& decomposition,
                      const Spread& spread) {
  const auto bytes_in = [&](std::size_t array, const Box& box) {
    return Product(box.count) * SizeOf(workload.arrays[array].dtype);
  };
  HostBytes bytes;
  for (const Crew& crew : LocalRanks(workload, spread)) {
    const Rank rank = crew.ranks.front();
    if (!crew.group) {
      for (std::size_t array = 0; array < workload.arrays.size(); ++array) {
        for (const Box& box : decomposition.Written(rank, array)) bytes.put += bytes_in(array, box);
      }
      continue;
    }
    const Group& group = workload.groups[*crew.group];
    for (const std::size_t array : group.arrays) {
      const std::optional<Box> read = decomposition.Read(group, rank, array);
      if (!read) continue;
      for (const Patch& patch : decomposition.Patches(array, *read)) {
        if (!patch.hole) bytes.got += bytes_in(array, patch.box);
      }
    }
  }
  return bytes;
}

std::string RankName(const Workload& workload, const Crew& crew, Rank rank) {
  if (!crew.group) return fmt::format("producer {}", rank);
  return fmt::format("consumer {} of {}", rank, Quoted(workload.groups[*crew.group].name));
}

}  // namespace sluice::bench
