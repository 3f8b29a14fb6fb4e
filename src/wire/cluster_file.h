// cluster.json: all that a client or a node needs to find a cluster.
#pragma once

#include <filesystem>
#include <vector>

#include "base/striping.h"
#include "wire/handshake.h"

namespace sluice::wire {

struct ClusterFile {
  Credentials credentials;  // The key is kept in its own file, which cluster.json names.
  StripePolicy policy;
  // The control addresses of the founding nodes, by NodeId. Later ones are found through these.
  std::vector<Address> founders;
};

// kUnavailable if the file is not there (yet). Any other error names the file and the cause.
[[nodiscard]] Result<ClusterFile> ReadClusterFile(const std::filesystem::path& path);
// Replaces the file and its key file atomically.
[[nodiscard]] Status WriteClusterFile(const std::filesystem::path& path, const ClusterFile& file);

}  // namespace sluice::wire
