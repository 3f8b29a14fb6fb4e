// `sluice node`: finds the node's cluster, addresses and folders, then runs it in this process.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

#include "base/striping.h"
#include "launch/safeguard.h"
#include "sluice/model.h"

namespace sluice::launch {

struct NodeOptions {
  NodeId id = 0;

  // Either the founders meet in a shared folder...
  std::filesystem::path shared_dir;
  std::uint32_t founders = 0;
  std::string run;
  StripePolicy policy;
  Timeout meeting_timeout = std::chrono::minutes(5);
  // ...or each is given the cluster file, and a folder of its own.
  std::filesystem::path cluster_file;
  std::filesystem::path state_dir;

  std::string interface;           // See GivenCards. Empty: all, reached as in addresses.h.
  std::string advertise;           // The host at which others reach it, if it cannot tell.
  std::string host;                // The failure domain. Empty: the host's name.
  std::string rack;                // Empty: the cluster file's, or else Slurm's, if any.
  std::uint16_t control_port = 0;  // 0: the cluster file's, else the last run's, else a free one.
  std::uint16_t data_port = 0;     // 0: a free one.
  std::uint16_t metrics_port = 0;  // 0: none.

  std::optional<std::uint64_t> memory;  // Empty: as in the last run, else a share of the machine.
  std::uint64_t flash = 0;
  std::uint64_t flash_bytes_per_s = 0;
  std::optional<Timeout> accept_loss_after{};  // In place of the cluster file's.
  std::uint32_t threads = 0;                   // 0: a share of the machine.
  std::filesystem::path memory_dir;            // Empty: /dev/shm.
  std::filesystem::path flash_dir;             // Empty: the node's folder.

  // For steps that another run left here, or that may need data of this node which is missing.
  Unreleased unreleased = Unreleased::kRefuse;
  bool discard_on_exit = false;  // SIGTERM and SIGINT delete its memory and its flash.

  bool log_to_file = false;  // In the node's folder, instead of standard error.
  pid_t owner = 0;           // If this parent process dies, the node removes its data and exits.

  [[nodiscard]] bool Meets() const { return !shared_dir.empty(); }
  // Absolute, and with no slash at the end.
  [[nodiscard]] std::filesystem::path MemoryPlace() const;
  [[nodiscard]] std::filesystem::path FlashPlace(const NodeFolder& folder) const;
};

// Returns once the node is stopped, which keeps its data, or removed, which deletes it if no step
// still has a part there. Its folder stays claimed until the process exits.
[[nodiscard]] Status RunNode(const NodeOptions& options);

}  // namespace sluice::launch
