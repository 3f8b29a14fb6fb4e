// Combines the commands of a node and of its clients into batches, and sends each batch up to
// the leader until this node sees it applied.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "core/ledger.h"
#include "node/replication/uplink.h"

namespace sluice::node {

inline constexpr std::size_t kMaxBatchCommands = 1024;

class Proposer {
 public:
  using Done = std::function<void(core::Outcome)>;

  Proposer(const Self& self, const core::Overview& state, Uplink& uplink, const Feed& feed);

  // `done` is called once the local replica has applied the command, and never inside this call.
  void Propose(core::Command command, Done done = nullptr);
  void OnApplied(core::Answered batch);
  // The replica has jumped to a snapshot, perhaps past batches that it will now never see applied.
  void OnSkipped();
  void Tick();

  // Whether a batch has been waiting for so long that clients would do better elsewhere.
  [[nodiscard]] bool Stuck() const;

 private:
  struct InFlight {
    wire::Propose proposal;
    std::vector<Done> callbacks;
    Instant first_sent_at;
    Instant resend_at;
    std::uint64_t route = 0;
  };

  void FlushSoon();
  void Flush();
  void Send(InFlight& flight);

  const Self& self_;
  const core::Overview& state_;
  Uplink& uplink_;
  const Feed& feed_;
  std::size_t most_in_flight_;
  std::deque<std::pair<core::Command, Done>> queue_;
  std::map<std::uint64_t, InFlight> in_flight_;
  std::uint64_t serial_ = 0;
  Flusher flusher_;
};

}  // namespace sluice::node
