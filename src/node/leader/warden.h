// The leader's clocks. The ledger has none, so every timeout is noticed here and then becomes a
// command. A new leader has a new warden, which goes on with the clocks that the last one told of.
#pragma once

#include <map>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "consensus/member.h"
#include "core/records/state.h"
#include "node/leader/fill_clocks.h"
#include "node/leader/spill_policy.h"
#include "node/timeouts.h"
#include "wire/control_messages.h"

namespace sluice::node {

class Warden {
 public:
  // `spread` is the last that clients were told: see wire/lifeline.h.
  explicit Warden(const core::State& state, Timeout spread = {})
      : state_(state), spread_(spread), spill_policy_(state) {}
  Warden(const Warden&) = delete;
  Warden& operator=(const Warden&) = delete;

  // Before anything else. `age` is how long ago they were read.
  void Inherit(const wire::Clocks& clocks, Duration age);
  // For the other voters, after some of the reviews.
  [[nodiscard]] std::optional<wire::Clocks> TakeClocks() { return std::exchange(clocks_, {}); }

  void Hear(const wire::Heartbeat& heartbeat);
  void OnChanges(const core::Changes& changes) { fills_.OnChanges(changes); }
  // Time in which the leader itself did not run is not held against anyone.
  void Advance(Duration elapsed);

  // What is overdue. The same commands come up again until they are applied.
  [[nodiscard]] std::vector<core::Command> Review(const std::vector<consensus::Seat>& voters);
  [[nodiscard]] std::vector<consensus::Candidate> Candidates() const;
  [[nodiscard]] Timeout spread() const { return spread_; }
  [[nodiscard]] bool HeardWithin(NodeId node, Duration period) const;
  // Counted from the start of the term, for a node that has not been heard.
  [[nodiscard]] Duration SilenceOf(NodeId node) const;

 private:
  using Commands = std::vector<core::Command>;

  struct NodeWatch {
    Incarnation incarnation{};  // In the ledger, when `since` was set.
    bool dead = false;
    Duration since{};
    std::optional<Duration> heard_at;
    std::optional<Duration> vouched_at;  // When a watcher last said that it answers.
    std::optional<Duration> absent_at;   // When it was last silent for longer than a detour takes.
    std::uint64_t seat = 0;
    std::pair<std::uint64_t, std::uint64_t> pulse;  // Of the heartbeat that named `seat`.
  };
  struct Lease {
    Duration since{};
    LogIndex newest_open = 0;  // Of its writers.
    bool heard = false;        // Otherwise `since` is when it was first needed, or opened a writer.
    bool needed = false;
    bool awaited = false;  // It has a writer that is not lost, or that a step may lack.
    bool fenced = false;   // It has one whose successor waits.
    LogIndex heard_in = 0;
    Duration audible{};                   // As in wire::Clocks, before this term.
    Duration reported_at{};               // Its last renewal that told of its writers,
    Duration bare_at{};                   // and its last other one.
    std::vector<Token> pins{};            // Sorted, as it last listed them,
    std::optional<Duration> listed_at{};  // and when that was.
    Duration listing_since{};             // Its lists have come without a gap.
  };

  void ReviewNodes(const std::vector<consensus::Seat>& voters, Commands& commands);
  [[nodiscard]] bool SeemsDead(const NodeWatch& watch) const;
  FillClocks::LostRanks ReviewWriters(Commands& commands);
  void ReviewFenced(Commands& commands);
  void ReviewPins(Commands& commands);
  void ReviewIdleStreams(Commands& commands);
  void ReviewHolds(Commands& commands);
  void ReviewRollCalls(Commands& commands);
  void ReviewSpread();
  [[nodiscard]] wire::Clocks ReadClocks();
  // Also if leaders have been following each other for long.
  [[nodiscard]] bool HasWriterLapsed(const Lease& lease, Duration timeout,
                                     const Timeouts& timeouts) const;
  [[nodiscard]] bool HasLapsed(const Lease& lease, Duration period, const Timeouts& timeouts) const;
  [[nodiscard]] Duration TimeToBeHeard(const Lease& lease, const Timeouts& timeouts) const;
  [[nodiscard]] std::optional<FillClocks::LastWord> LastWordOf(SessionId session) const;
  [[nodiscard]] Duration AudibleSilenceOf(const Lease& lease) const;
  Lease& LeaseOf(SessionId session);

  const core::State& state_;
  Duration now_{};
  Duration node_silent_at_{};       // When some node, living or dead, last was.
  std::vector<Duration> absences_;  // Every node's `absent_at`, in order.
  Timeout spread_;
  Duration spread_needed_at_{};
  Duration next_deal_{};
  Duration next_step_review_{};
  Duration next_lease_review_{};
  boost::unordered_flat_map<NodeId, NodeWatch> nodes_;
  FillClocks fills_{state_, now_, std::bind_front(&Warden::LastWordOf, this)};
  std::map<LogIndex, Duration> idle_since_;    // By the entry in which streams finished.
  std::map<LogIndex, Duration> held_since_;    // By the entry in which they were held.
  std::map<LogIndex, Duration> called_since_;  // By the entry in which their writers were called.
  std::map<Token, Duration> unlisted_since_;
  std::optional<wire::Clocks> clocks_;
  boost::unordered_flat_map<SessionId, Lease> leases_;
  SpillPolicy spill_policy_;
};

}  // namespace sluice::node
