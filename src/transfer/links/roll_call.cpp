#include "transfer/links/roll_call.h"

namespace sluice::transfer {
namespace {

constexpr std::size_t kMaxPings = 64;
// Nodes that come back tend to do so together. Going ahead with the first would narrow the stripes.
constexpr Duration kWaitForOthers = 20ms;

}  // namespace

RollCall::RollCall(io::Loop& loop, Links& links, std::span<const NodeId> nodes, io::Task on_news)
    : loop_(loop), on_news_(std::move(on_news)), awaited_(std::min(nodes.size(), kMaxPings)) {
  for (const NodeId node : nodes.first(awaited_)) links.Ask(node, pings_.emplace_back(*this));
}

void RollCall::Ping::OnAnswer(const Answer& answer) {
  if (--roll_call.awaited_ == 0) {
    roll_call.on_news_();
  } else if (answer) {
    roll_call.loop_.After(kWaitForOthers, roll_call.lifetime_.Guard(roll_call.on_news_));
  }
}

}  // namespace sluice::transfer
