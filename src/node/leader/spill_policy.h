// When steps are copied to flash, and which of them may then leave memory. Copying starts as soon
// as readers lag, long before memory is full, so that eviction later costs no write.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/records/state.h"
#include "node/leader/eviction_account.h"
#include "node/pacing.h"
#include "wire/health_messages.h"

namespace sluice::node {

class SpillPolicy {
 public:
  explicit SpillPolicy(const core::State& state) : state_(state) {}

  void Hear(const wire::Heartbeat& heartbeat, Duration now);
  // In the order in which to copy. Call it regularly: it times the readers and the producers.
  [[nodiscard]] std::vector<core::StepCommand> Review(Duration now);

 private:
  struct Watch {
    std::uint64_t freed_steps = 0;
    std::optional<Duration> freed_at;
    Duration between_frees{};                   // The last such gap.
    std::optional<Duration> freeing_due_since;  // When a step was last freed, or became ready.
    // When a put that this lag has held would have failed, had there been no flash.
    Duration patience_ends = Duration::max();
    EvictionAccount account;
  };
  struct Lagging {
    const core::Stream* stream = nullptr;
    Watch* watch = nullptr;
    std::vector<const core::StagedStep*> candidates{};
  };

  [[nodiscard]] std::vector<Lagging> WatchStreams(std::int64_t total_room, Duration now);
  // False if too little is at stake to start now.
  [[nodiscard]] bool FindCandidates(std::vector<Lagging>& lagging, std::int64_t total_room,
                                    Duration now);
  // The mean of the nodes' devices. Nothing until one has been timed.
  [[nodiscard]] std::optional<FlashSpeed> Speed() const;

  const core::State& state_;
  std::map<std::string, Watch> streams_;
  std::map<NodeId, FlashSpeed> speeds_;
  std::map<Generation, Duration> patience_ends_;  // Of the steps that wait for room.
  std::uint64_t spilled_bytes_ = 0;
  Duration spilled_at_{};  // When that last changed.
  Pace warnings_;
};

}  // namespace sluice::node
