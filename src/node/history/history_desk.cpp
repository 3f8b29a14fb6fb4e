#include "node/history/history_desk.h"

#include "node/history/stream_listing.h"

namespace sluice::node {

io::Coroutine<wire::Reply::What> HistoryDesk::Serve(wire::ReadHistory wanted) {
  wanted.most = std::min(wanted.most, wire::kMostRecordedSteps);
  const auto gathering = std::make_shared<Gathering>(Gathering{history_.Read(wanted), wanted.most});
  const Instant asked_at = self_.loop.Now();
  if (history_.has_gaps()) {
    std::erase_if(gatherings_, [](const auto& each) { return each.second.expired(); });
    const std::uint64_t serial = self_.loop.Random();
    gatherings_[serial] = gathering;
    gathering->awaited = NodesToAsk();
    for (const NodeId node : gathering->awaited) {
      peers_.Send(node, wire::AskForRecords{serial, wanted});
    }
  }
  while (!gathering->awaited.empty() && self_.loop.Now() - asked_at < Timeouts(state_).dead) {
    auto woken = io::Sleep(self_.loop, 2ms);
    co_await woken;
    std::erase_if(gathering->awaited,
                  [&](NodeId node) { return peers_.BrokeSince(node, asked_at); });
  }
  if (gathering->steps.empty()) {
    if (Status known = CheckStreamIsKnown(state_, wanted.stream); !known) co_return known.error();
  }
  wire::StreamHistory answer{std::move(gathering->steps), history_.now_us()};
  co_return answer;
}

io::Coroutine<wire::Reply::What> HistoryDesk::Serve(wire::ListStreams wanted) {
  // A line sums up its stream's steps, which takes time but no memory.
  constexpr std::size_t kStepsPerLine = 8;
  auto entering = replies_.Enter((wanted.stream.empty() ? state_.streams.size() : 1) +
                                 state_.steps.size() / kStepsPerLine);
  const ReplyRoom::Turn turn = co_await entering;
  Result<wire::StreamListing> listing = ListingOf(state_, wanted);
  if (!listing) co_return std::move(listing.error());
  co_return std::move(*listing);
}

void HistoryDesk::Receive(NodeId from, const wire::AskForRecords& question) {
  peers_.Send(from, wire::SharedRecords{question.serial, history_.Read(question.wanted)});
}

void HistoryDesk::Receive(NodeId from, wire::SharedRecords answer) {
  const auto found = gatherings_.find(answer.serial);
  const auto gathering = found != gatherings_.end() ? found->second.lock() : nullptr;
  if (!gathering) return;
  gathering->awaited.erase(from);
  MergeRecords(gathering->steps, std::move(answer.steps), gathering->most);
}

// A voter makes its records again from its log. The others are far apart, and so seldom restart
// together.
std::set<NodeId> HistoryDesk::NodesToAsk() const {
  constexpr std::size_t kOthers = 4;
  const std::vector<NodeId> voters = feed_.lifeline().voters;
  std::set<NodeId> nodes(voters.begin(), voters.end());
  const std::size_t count = state_.nodes.size();
  for (std::size_t place = 0; place < kOthers; ++place) nodes.insert(place * count / kOthers);
  std::erase_if(nodes, [&](NodeId node) {
    return node == self_.id() || node >= count || state_.nodes[node].dead ||
           state_.nodes[node].removed;
  });
  return nodes;
}

}  // namespace sluice::node
