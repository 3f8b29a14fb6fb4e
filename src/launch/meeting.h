// How nodes that share only a folder found a cluster.
//
// Each writes its address in its own folder. Node 0 waits for all the records of its run and writes
// the cluster file, whose id starts with a digest of the run's name. Whatever bears another name is
// left over from an earlier run, and is ignored until it is replaced.
#pragma once

#include <filesystem>
#include <string>

#include "launch/node_folder.h"
#include "launch/readiness.h"
#include "wire/cluster_file.h"

namespace sluice::launch {

// One name for each Slurm job and for each of its requeues; "default" outside Slurm.
[[nodiscard]] std::string DefaultRunName();

class Meeting {
 public:
  Meeting(std::filesystem::path folder, std::string run)
      : folder_(std::move(folder)), run_(std::move(run)) {}

  // For a node that has written its record. Returns the run's cluster, founded now or earlier.
  [[nodiscard]] Result<wire::ClusterFile> Attend(NodeId node, std::uint32_t founders,
                                                 const StripePolicy& policy, Timeout timeout) const;
  // The run's cluster, or a retryable error if the folder does not hold it.
  [[nodiscard]] Result<wire::ClusterFile> Founded() const;
  // For a job script. Waits until the nodes in the cluster file take puts, unless they were
  // removed.
  [[nodiscard]] Status AwaitReady(Timeout timeout, const OnUnready& on_unready = {}) const;

 private:
  [[nodiscard]] std::string IdPrefix() const;
  [[nodiscard]] std::optional<NodeRecord> RecordIn(const NodeFolder& node) const;
  // The founders' addresses and cards, or a retryable error that names those not yet there.
  [[nodiscard]] Result<wire::ClusterFile> Roll(std::uint32_t founders) const;
  [[nodiscard]] Error WhyNotFounded(const Error& cause) const;

  std::filesystem::path folder_;
  std::string run_;
};

}  // namespace sluice::launch
