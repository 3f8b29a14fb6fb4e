// What a run learns of the cluster by asking for its status now and then.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "harness/board.h"
#include "sluice/client.h"

namespace sluice::bench {

struct Spell {
  Nanos began = 0;
  Nanos ended = 0;  // 0: it had not.
};

// Totals cover the run only, and add up the processes of a node that was restarted.
struct ClusterFigures {
  std::uint32_t nodes = 0;
  std::uint32_t data_fragments = 0;
  std::uint32_t parity_fragments = 0;
  NodeUsage totals;  // Only the counters.
  std::uint64_t node_peak_rss_bytes = 0;
  std::uint64_t peak_memory_used = 0;
  std::uint64_t peak_live_bytes = 0;                     // written, of buffers that are in memory
  std::uint64_t memory_at_peak_live = 0;                 // in the nodes' arenas
  std::map<std::uint32_t, std::uint32_t> declared_dead;  // times, by node
  std::vector<Spell> unprotected;
};

// Folds a series of statuses into figures. The first is the baseline for counters.
class StatusHistory {
 public:
  // A fault can hold the answer up, so a spell runs from a look's asking to a later one's answer.
  void Add(Nanos asked, Nanos answered, const ClusterStatus& status);
  [[nodiscard]] const ClusterFigures& figures() const { return figures_; }

 private:
  void AddNode(const NodeStatus& node, bool baseline);

  ClusterFigures figures_;
  std::map<std::uint32_t, NodeStatus> last_answers_;
  std::map<std::uint32_t, NodeStatus> at_baseline_;
};

// Thread-safe.
class Watcher {
 public:
  Watcher(Client client, const Board& board) : client_(std::move(client)), board_(board) {}

  // Asks once, and adds the answer to the figures.
  Result<ClusterStatus> Look();
  // Looks until the run is stopped. Each look asks every node, so a larger cluster is looked at
  // less often.
  void Watch(Timeout least_interval);

  [[nodiscard]] ClusterFigures figures() const;

 private:
  const Client client_;
  const Board& board_;
  std::mutex looking_;  // Keeps the answers in order.
  mutable std::mutex mutex_;
  StatusHistory history_;
};

// Why `stream` is not moving, as far as `status` tells.
[[nodiscard]] std::string DescribeHoldUp(const ClusterStatus& status, std::string_view stream);

}  // namespace sluice::bench
