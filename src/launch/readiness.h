// Waiting for a cluster that is starting.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::launch {

// Repeats `attempt` while it fails with a retryable error, and returns its last result. Time that
// the process spends suspended does not count, except within `longest_attempt` of an attempt.
[[nodiscard]] Status Retry(Timeout timeout, const std::function<Status()>& attempt,
                           Duration longest_attempt = Duration::max());

// The nodes to wait for, each with its process if that is known.
using Awaited = std::map<NodeId, std::optional<pid_t>>;

// Told after each look that finds the cluster not ready.
using OnUnready = std::function<void(const Error&)>;

// Waits until there is a quorum and the awaited nodes take puts. `awaited` is asked before each
// look at the cluster: a retryable error puts that off, and any other ends the wait.
[[nodiscard]] Status AwaitCluster(const std::filesystem::path& cluster_file,
                                  const std::function<Result<Awaited>()>& awaited, Timeout timeout,
                                  const OnUnready& on_unready = {});

// "node 3", or "nodes 3, 4, 9"; a long list is cut short.
[[nodiscard]] std::string NameNodes(std::span<const NodeId> nodes);

}  // namespace sluice::launch
