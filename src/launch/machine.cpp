#include "launch/machine.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <fstream>
#include <memory>

#include "base/text.h"
#include "io/threads.h"
#include "node/memory_shares.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

// The number after `key`, in a file of such lines.
std::uint64_t Entry(const fs::path& file, std::string_view key) {
  std::ifstream lines(file);
  std::uint64_t number = 0;
  for (std::string word, rest; lines >> word >> number && std::getline(lines, rest);) {
    if (word == key) return number;
  }
  return 0;
}

// A container is the root of its groups, or a unit of systemd like a service. Any other group may
// be a batch job's: PBS, Torque and LSF put all of a job's processes into the one that has the
// limit.
bool IsContainerOrService(const fs::path& group) {
  return !group.has_relative_path() || group.extension() == ".service" ||
         group.extension() == ".scope";
}

// By the limits in `file` of the group and its ancestors. "max" is no number. A container may see
// its own group at the mount point, and none by its path.
void Tighten(MemoryLimit& limit, const fs::path& mount, fs::path group, const char* file,
             std::string_view private_memory) {
  for (bool is_own = true;; group = group.parent_path()) {
    const fs::path folder = mount / group.relative_path();
    std::ifstream text(folder / file);
    if (std::uint64_t bytes = 0; text >> bytes && bytes <= limit.bytes) {
      limit = {bytes, /*from_cgroup=*/true, is_own && IsContainerOrService(group),
               Entry(folder / "memory.stat", private_memory)};
    }
    std::error_code unreadable;
    is_own = is_own && !fs::exists(folder, unreadable);
    if (!group.has_relative_path()) return;
  }
}

}  // namespace

std::string HostName() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  Check(::gethostname(name.data(), name.size()) == 0, "a host name fits HOST_NAME_MAX");
  return name.data();
}

MemoryLimit FindMemoryLimit(const fs::path& root) {
  MemoryLimit limit{.bytes = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES)) *
                             static_cast<std::uint64_t>(::sysconf(_SC_PAGESIZE)),
                    .taken = Entry(root / "proc/meminfo", "AnonPages:") * kKiB};
  const fs::path mount = root / "sys/fs/cgroup";
  std::ifstream groups(root / "proc/self/cgroup");
  std::string id;
  std::string controllers;
  std::string group;
  while (std::getline(groups, id, ':') && std::getline(groups, controllers, ':') &&
         std::getline(groups, group)) {
    if (controllers.empty()) {
      for (const char* file : {"memory.max", "memory.high"})
        Tighten(limit, mount, group, file, "anon");
    } else if (controllers == "memory") {
      Tighten(limit, mount / "memory", group, "memory.limit_in_bytes", "total_rss");
    }
  }
  return limit;
}

std::uint64_t DefaultMemory(const MemoryLimit& limit, std::size_t nodes_here) {
  // A cgroup is also charged for socket buffers and page tables. A job has its model too, which may
  // not have started yet, and a machine its other tenants.
  const std::uint64_t free = limit.bytes - std::min(limit.bytes, limit.taken);
  const std::uint64_t usable =
      std::min(limit.is_own ? limit.bytes / 4 * 3 : limit.bytes / 2, free / 10 * 9);
  return std::max(node::kMinMemoryBytes, usable / nodes_here / kMiB * kMiB);
}

MemoryRoom MemoryRoom::Of(fs::path folder) {
  std::error_code error;
  while (!fs::exists(folder, error) && folder.has_relative_path()) folder = folder.parent_path();
  const fs::space_info space = fs::space(folder, error);
  if (error || space.capacity == 0) return {};
  return {space.capacity, space.available};
}

std::uint64_t MemoryThatFits(std::uint64_t bytes) {
  return std::max(node::kMinMemoryBytes, bytes / 10 * 9 / kMiB * kMiB);
}

std::size_t DefaultThreads(std::uint64_t memory, std::size_t nodes_here) {
  const std::size_t share = DivideUp(io::UsableCores(), 2 * nodes_here);
  return std::min(share, node::DataThreadsFor(memory));
}

bool IsShortOfCores(std::uint64_t memory, std::size_t usable, std::size_t on_machine) {
  return 4 * usable <= std::min(on_machine, node::DataThreadsFor(memory));
}

Status CheckMemory(std::uint64_t memory, std::size_t nodes_here, const MemoryLimit& limit) {
  if (memory < node::kMinMemoryBytes) {
    return Fail(Code::kInvalidArgument, "a node needs at least {} of memory, not {}",
                FormatSize(node::kMinMemoryBytes), FormatSize(memory));
  }
  if (memory > limit.bytes / nodes_here) {
    return Fail(Code::kTooLarge, "{} x {} of memory is more than the {} that {}: lower --memory",
                nodes_here, FormatSize(memory), FormatSize(limit.bytes),
                limit.from_cgroup ? "this cgroup allows" : "this machine has");
  }
  return {};
}

}  // namespace sluice::launch
