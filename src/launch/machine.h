// What this machine has to offer a node.
#pragma once

#include <filesystem>
#include <string>

#include "base/basics.h"

namespace sluice::launch {

[[nodiscard]] std::string HostName();

struct MemoryLimit {
  std::uint64_t bytes = 0;
  bool from_cgroup = false;  // Otherwise it is all the machine's RAM.
  bool is_own = false;       // It is this process's container's or service's, and not a job's.
  std::uint64_t taken = 0;   // By programs' private memory, such as a model's. Arenas are not that.
};

// The tightest limit on this process. `root` holds proc/ and sys/.
[[nodiscard]] MemoryLimit FindMemoryLimit(const std::filesystem::path& root = "/");

// Defaults for each of `nodes_here` nodes that share this machine.
[[nodiscard]] std::uint64_t DefaultMemory(const MemoryLimit& limit, std::size_t nodes_here);
[[nodiscard]] std::size_t DefaultThreads(std::uint64_t memory, std::size_t nodes_here);

// The file system that holds arenas. One that reports no size is taken to have no limit.
struct MemoryRoom {
  std::uint64_t total = UINT64_MAX;
  std::uint64_t free = UINT64_MAX;

  // Of `folder`, or of its nearest ancestor that exists.
  [[nodiscard]] static MemoryRoom Of(std::filesystem::path folder);
};
// The largest default for a node's memory that leaves a tenth of `bytes` to others, such as MPI.
[[nodiscard]] std::uint64_t MemoryThatFits(std::uint64_t bytes);

// Whether `nodes_here` nodes can each keep a core polling, and leave as many for the work.
[[nodiscard]] constexpr bool HasCoresToPoll(std::size_t cores, std::size_t nodes_here) {
  return nodes_here <= DivideUp(cores, 2);
}

// Whether a launcher has left a node far fewer of the machine's cores than it could use.
[[nodiscard]] bool IsShortOfCores(std::uint64_t memory, std::size_t usable, std::size_t on_machine);

// Whether `nodes_here` nodes of `memory` each can run under `limit`.
[[nodiscard]] Status CheckMemory(std::uint64_t memory, std::size_t nodes_here,
                                 const MemoryLimit& limit);

}  // namespace sluice::launch
