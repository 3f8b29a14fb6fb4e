// The cluster that a run starts for itself.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <set>

#include "launch/local_cluster.h"

namespace sluice::bench {

// Destroying it stops the nodes and removes all their files. Thread-safe.
class Testbed {
 public:
  // Makes a folder of its own inside `scratch`. The nodes' logs end up in `logs`, unless empty.
  [[nodiscard]] static Result<std::unique_ptr<Testbed>> Start(const std::filesystem::path& scratch,
                                                              std::filesystem::path logs,
                                                              launch::LocalOptions options);
  Testbed(launch::LocalCluster cluster, std::filesystem::path logs)
      : cluster_(std::move(cluster)), logs_(std::move(logs)) {}
  ~Testbed();

  [[nodiscard]] std::string cluster_file() const { return cluster_.cluster_file(); }

  [[nodiscard]] Status Kill(NodeId node, bool wipe);
  [[nodiscard]] Status Pause(NodeId node);
  // Undoes either.
  [[nodiscard]] Status Revive(NodeId node);

  // An error, with its last words, if a node has ended that was not killed.
  [[nodiscard]] Status CheckNodes();
  // The most that the kernel has seen any node's process hold.
  [[nodiscard]] std::uint64_t PeakRssBytes();

 private:
  std::mutex mutex_;
  launch::LocalCluster cluster_;
  const std::filesystem::path logs_;
  std::set<NodeId> killed_;
  std::uint64_t peak_rss_bytes_ = 0;
};

}  // namespace sluice::bench
