// The one check before a command deletes a node's files, replaces a cluster's key, or starts a node
// without data that it had. What is missing, unreadable, foreign or silent is a doubt, and never
// shows that there is nothing.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "launch/node_folder.h"

namespace sluice::launch {

enum class Unreleased : bool { kRefuse, kDiscard };

// What a command would give up of one cluster.
struct Stake {
  std::string cluster_id;
  std::filesystem::path folder;  // The cluster's, or a lone node's.
  std::vector<NodeFolder> nodes{};
  std::vector<DataFolder> data{};  // Apart from what `nodes` record.
  bool key = false;                // Without which no step can be read.
  // Empty nodes take the place of these at once, so a running cluster needs only its parity.
  bool refilled = false;
  // False in a node's own process, which must not ask who holds its folder. See NodeFolder::Claim.
  bool may_run = false;
  std::filesystem::path cluster_file{};  // If neither `folder` nor `nodes` lead to it.

  // A cluster's key, and all its nodes that have their folders beside it. Empty if there is no key.
  [[nodiscard]] static std::optional<Stake> OfKeyIn(const std::filesystem::path& cluster_folder);
};

struct Verdict {
  node::Holdings at_risk;
  bool answered = false;  // A node of the cluster runs.
  bool certain = false;   // A quorum has spoken. Otherwise `at_risk` may be out of date.

  // kConflict, naming the steps, if any are at risk. `or_else` is the way out that keeps them.
  [[nodiscard]] Status Check(const std::filesystem::path& folder, std::string_view or_else) const;
};

// Asks the cluster, and if no quorum answers within moments, goes by the files. Changes nothing.
[[nodiscard]] Verdict Examine(const Stake& stake);
// Without asking.
[[nodiscard]] Verdict ExamineFiles(const Stake& stake);

// For a question that no files can answer instead. A cluster that is down takes all of it.
inline constexpr Timeout kAskPatiently = std::chrono::seconds(4);

// What a cluster says of itself, if any of its nodes answers within `patience`.
[[nodiscard]] std::optional<ClusterStatus> AskCluster(const std::filesystem::path& cluster_file,
                                                      std::string_view cluster_id, Timeout patience,
                                                      std::function<bool()> interrupted = {});

}  // namespace sluice::launch
