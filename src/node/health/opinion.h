// What one node makes of another, from how long it takes to answer pings beside its peers.
//
// No duration is too long in itself. Load that slows every node, and trouble of the watcher's own,
// raise the bar for all of them alike. See journal/sick-nodes.md.
#pragma once

#include <span>

#include "base/recent_peak.h"

namespace sluice::node {

class Opinion {
 public:
  // `wait` is how long the newest ping took, or has taken so far.
  void Note(Duration wait, bool answered, Instant now);

  // The peers are the watcher's other subjects. With none, the node is never found wanting.
  using Peers = std::span<const Opinion* const>;
  // Call it after every round of pings.
  void JudgeSpeed(Peers peers);
  // Call it as often as is useful.
  void JudgeSilence(Peers peers, Instant now);

  // It has not answered for far longer than its peers ever took lately.
  [[nodiscard]] bool silent() const { return silent_; }
  // It has been late in too many rounds.
  [[nodiscard]] bool slow() const { return slow_; }
  // It has been late lately, though perhaps not often enough.
  [[nodiscard]] bool doubtful() const { return evidence_ > 0; }

  // How long its answers take, and its peers'.
  [[nodiscard]] Duration wait() const { return silent_ ? wait_ : mean_; }
  [[nodiscard]] Duration usual() const { return usual_; }

 private:
  Duration wait_{};
  bool answered_ = true;
  Duration last_answer_{};
  Duration mean_{};
  RecentPeak peak_;
  Duration usual_{};
  int evidence_ = 0;
  bool slow_ = false;
  bool silent_ = false;
};

}  // namespace sluice::node
