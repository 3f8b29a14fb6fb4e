#include "client/gateway/voter_calls.h"

#include <algorithm>

#include "base/codec.h"
#include "base/periods.h"

namespace sluice::client {
namespace {

// From one answer of a gateway's to the time when the next is overdue.
constexpr Duration kMissedAfter = kLongestLeaseGap * 3 / 2;

}  // namespace

Duration RandomPartOf(Duration spread, io::Loop& loop) {
  return spread * (loop.Random() % 1024) / 1024;
}

// An answer only halts the wait for a turn. If it began the wait anew, a client that met a working
// gateway now and then might never have one.
void VoterCalls::NoteGatewaysAnswer(const wire::Pong& pong) {
  Learn(pong);
  until_missed_ = pong.healthy ? kMissedAfter + std::clamp<Timeout>(pong.slack, 0ms, 1min) : 0ms;
  if (pong.healthy) until_turn_ = std::min<Duration>(until_turn_, lifeline_.spread);
}

void VoterCalls::NoteSpokenFor(Duration ago) {
  until_missed_ = std::max(until_missed_, kMissedAfter - ago);
}

void VoterCalls::Learn(const wire::Pong& pong) {
  if (!pong.healthy && !lifeline_.voters.empty()) return;
  lifeline_.voters = pong.lifeline.voters;
  const Timeout spread = std::clamp<Timeout>(pong.lifeline.spread, 0ms, 1h);
  if (std::exchange(lifeline_.spread, spread) == spread) return;
  until_turn_ = RandomPartOf(spread, loop_);
}

void VoterCalls::DropEndedCalls() {
  std::erase_if(calls_, [this](const auto& entry) {
    return !entry.second.channel || loop_.Now() - entry.second.dialled_at > kMostGatewayPatience;
  });
}

bool VoterCalls::Due(Duration awake) {
  DropEndedCalls();
  const Duration waited = std::min(awake, until_missed_);
  until_missed_ -= waited;
  until_turn_ -= awake - waited;
  if (until_missed_ > 0ms || until_turn_ > 0ms || lifeline_.voters.empty()) return false;
  until_turn_ = std::max<Duration>(kLeasePeriod, lifeline_.spread);
  return true;
}

WayToVoters VoterCalls::WayIn(const ClusterMap& map, const wire::Credentials& credentials) const {
  WayToVoters way{.voters = {}, .credentials = credentials, .spread = lifeline_.spread};
  for (const NodeId voter : lifeline_.voters) {
    if (voter < map.nodes.size()) way.voters.emplace(voter, map.nodes[voter]);
  }
  return way;
}

// A call that is under way is left to end, since a long link may take more than a turn.
void VoterCalls::Renew(const wire::Ping& ping, const WayToVoters& way) {
  DropEndedCalls();
  const Bytes renewal = Encode(wire::ControlMessage(wire::Renew{ping}));
  for (const auto& [voter, node] : way.voters) {
    if (calls_.contains(voter)) continue;
    Call& call = calls_.try_emplace(voter, *this).first->second;
    call.dialled_at = loop_.Now();
    call.channel = wire::DialAnyCard(loop_, node.control, node.cards, 0, way.credentials);
    call.channel->Limit(kKiB, 0);
    call.channel->Start(call);
    call.channel->Send({renewal});
  }
}

io::Landing VoterCalls::Call::OnHead(ByteView head, std::size_t /*body_bytes*/) {
  const Result<wire::Pong> pong = Decode<wire::Pong>(head);
  channel.reset();
  if (!pong) return {};
  calls.Learn(*pong);
  if (pong->healthy) calls.on_heard_();
  return {};
}

}  // namespace sluice::client
