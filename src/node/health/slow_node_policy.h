// The leader's decision on which nodes to shun: those that most of their watchers complain of, if
// avoiding them pays. It costs their clients new connections, and readers several times the bytes.
//
// A node that is spared its load may look well again at once. So it stays shunned for a while after
// the complaints end, and for longer each time that it relapses.
#pragma once

#include <functional>
#include <map>

#include "base/recent_peak.h"
#include "node/health/step_timer.h"
#include "node/health/watch_ring.h"
#include "wire/health_messages.h"
#include "wire/shunning.h"

namespace sluice::node {

class SlowNodePolicy {
 public:
  // It goes on from the last leader's verdicts.
  SlowNodePolicy(const core::Overview& state, std::uint64_t term, wire::Shunning earlier,
                 Instant now);

  void Hear(NodeId watcher, wire::Complaints complaints, Instant now);
  void Hear(const wire::Heartbeat& heartbeat, Instant now);
  // Returns whether the shunning has a new version.
  bool Review(const StepTimes& steps, Instant now);

  [[nodiscard]] const wire::Shunning& shunning() const { return shunning_; }
  // Nodes whose heartbeats go on, though their data has been out of reach for as long as a dead
  // node's would be.
  [[nodiscard]] std::vector<Receipt> Unreachable(Instant now) const;
  // Whether the node's slowness may be a passing peak of a load that all of them feel.
  [[nodiscard]] bool MayBeOnlyLoad(NodeId node, Instant now) const;

 private:
  struct Testimony {
    std::vector<wire::Complaint> complaints;
    Instant heard_at;
  };
  struct Reading {
    wire::Vitals vitals;
    Instant heard_at;
  };
  struct Record {
    wire::Verdict verdict;
    Instant sick_at;       // When the complaints last sufficed,
    Instant sick_since{};  // and since when they had without a break.
  };

  [[nodiscard]] bool Talks(NodeId node, Instant now) const;
  [[nodiscard]] bool OnTrial(NodeId node, Instant now) const;
  // What the complaints against the node amount to. Ailment::kNone if they are too few.
  [[nodiscard]] wire::Verdict Weigh(NodeId node, Instant now) const;
  [[nodiscard]] Duration LeastHarmfulDelay(NodeId node, const StepTimes& steps, Instant now) const;
  [[nodiscard]] bool Overworked(NodeId node, Instant now) const;
  [[nodiscard]] bool FallsBehind(NodeId node, Instant now) const;
  // Whether that holds for the vitals of over half of the nodes.
  [[nodiscard]] bool Most(const std::function<bool(const wire::Vitals&)>& holds, Instant now) const;
  [[nodiscard]] Duration BarAmongTheAccused(Instant now) const;
  void Convict(const wire::Verdict& finding, Instant now);
  bool Publish();

  const core::Overview& state_;
  std::uint64_t term_;
  WatchRing ring_;
  std::uint64_t ring_version_;
  Instant began_at_;
  std::map<NodeId, Testimony> testimonies_;  // By watcher.
  std::vector<Reading> readings_;            // By node.
  std::map<NodeId, RecentPeak> waits_;       // By domain: those of its nodes that were found slow.
  std::map<NodeId, Record> records_;         // Of nodes that are shunned, or lately were.
  wire::Shunning shunning_;
};

}  // namespace sluice::node
