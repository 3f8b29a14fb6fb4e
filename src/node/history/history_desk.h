// Answers `sluice history` and `sluice ls`, once the gateway has caught up with the ledger. A node
// that has missed entries, as by a restart, adds the records of a few others to its own.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "io/coroutine.h"
#include "node/gateway/reply_room.h"
#include "node/history/step_history.h"
#include "node/replication/feed.h"
#include "wire/client_messages.h"

namespace sluice::node {

class HistoryDesk {
 public:
  HistoryDesk(const Self& self, const core::State& state, const StepHistory& history, Peers& peers,
              const Feed& feed, ReplyRoom& replies)
      : self_(self),
        state_(state),
        history_(history),
        peers_(peers),
        feed_(feed),
        replies_(replies) {}

  io::Coroutine<wire::Reply::What> Serve(wire::ReadHistory wanted);
  io::Coroutine<wire::Reply::What> Serve(wire::ListStreams wanted);
  void Receive(NodeId from, const wire::AskForRecords& question);
  void Receive(NodeId from, wire::SharedRecords answer);

 private:
  struct Gathering {
    std::vector<wire::StepRecord> steps;
    std::size_t most = 0;
    std::set<NodeId> awaited{};
  };

  [[nodiscard]] std::set<NodeId> NodesToAsk() const;

  const Self& self_;
  const core::State& state_;
  const StepHistory& history_;
  Peers& peers_;
  const Feed& feed_;
  ReplyRoom& replies_;
  std::map<std::uint64_t, std::weak_ptr<Gathering>> gatherings_;
};

}  // namespace sluice::node
