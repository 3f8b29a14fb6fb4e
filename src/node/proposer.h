// Combines the commands of a node and of its clients into batches, and sends each batch to the
// leader until this node sees it applied.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "core/ledger.h"
#include "node/feed.h"

namespace sluice::node {

class Proposer {
 public:
  using Done = std::function<void(core::Outcome)>;

  Proposer(const Self& self, const core::State& state, Peers& peers, const Feed& feed);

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
    std::uint64_t term = 0;
  };

  void FlushSoon();
  void Flush();
  void Send(InFlight& flight);

  const Self& self_;
  const core::State& state_;
  Peers& peers_;
  const Feed& feed_;
  std::deque<std::pair<core::Command, Done>> queue_;
  std::map<std::uint64_t, InFlight> in_flight_;
  std::uint64_t serial_ = 0;
  bool flush_posted_ = false;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node
