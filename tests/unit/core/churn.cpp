#include "unit/core/churn.h"

#include "core/cluster/domains.h"
#include "core/steps/moves.h"

namespace sluice::test {
namespace {

constexpr std::uint64_t kStepBytes = 2 * kMiB;
constexpr Rank kRanks = 2;

}  // namespace

Churn::Churn(std::uint64_t seed, bool subscribers)
    : rng_(seed),
      rig_({.nodes = rng_.OneOf<NodeId>({4, 5}),
            .memory_bytes = 4 * kMiB,
            .flash_bytes = rng_.OneOf({4 * kMiB, 64 * kMiB})}),
      subscribers_(subscribers) {
  rig_.clients.sessions = {SessionId{1}, SessionId{2}, SessionId{3}};
}

void Churn::Run(int events) {
  for (; events > 0; --events) Event();
}

void Churn::Event() {
  // A process dies, and another takes its place.
  if (rng_.Percent(2)) rng_.Pick(rig_.clients.sessions) = SessionId{rng_.Next()};
  if (rng_.Percent(15)) rig_.Advance(rng_.Between(50ms, 1s));
  std::vector<core::Command> entry;
  do {
    const bool repeat = !sent_.empty() && rng_.Percent(15);
    const core::Command command = repeat ? rng_.Pick(sent_) : sent_.emplace_back(Invent());
    if (rng_.Percent(95)) entry.push_back(command);
  } while (entry.empty() || rng_.Percent(30));
  rig_.Apply(std::move(entry));
}

core::Command Churn::Invent() {
  if (rng_.Percent(5)) return InventForNodes();
  const std::string stream = rng_.OneOf({"ocean", "ice"});
  const Step step = StepIn(stream);
  if (rng_.Percent(2)) return rig_.About(stream, InventForOperator(step));
  if (subscribers_ && rng_.Percent(4)) return rig_.About(stream, InventForSubscriber(step));
  auto action = rng_.Percent(60) ? InventForWriter(stream, step) : InventForReader(step);
  if (auto* release = std::get_if<core::Release>(&action)) {
    const core::Stream& record = rig_.StreamOf(stream);
    const auto& groups = record.subscriptions.groups;
    const auto found = groups.find(release->consumer.group);
    if (found != groups.end()) release->ranks = found->second.terms.ranks;
  }
  return rig_.About(stream, std::move(action));
}

// Near the oldest step that is not yet freed.
Step Churn::StepIn(const std::string& stream) {
  Step oldest = 0;
  while (rig_.StreamOf(stream).history.freed.Has(oldest)) ++oldest;
  return oldest + rng_.Below(rng_.OneOf({1, 6}));
}

core::StreamCommand::Action Churn::InventForWriter(const std::string& stream, Step step) {
  const auto rank = static_cast<Rank>(rng_.Below(kRanks));
  if (rng_.Percent(5)) {
    if (const auto holder = rig_.StreamOf(stream).writers.leases.Find(rank);
        holder && rng_.Percent(20)) {
      return core::WithdrawWriter{rank, holder->token, holder->opened_at};
    }
    return core::SetWriter{rank,
                           Token{rng_.Between(1, 2)},
                           rng_.Pick(rig_.clients.sessions),
                           static_cast<core::Attachment>(rng_.Below(3)),
                           "compute",
                           rig_.state().index};
  }
  if (rig_.Find(stream, step) == nullptr || rng_.Percent(5)) {
    Declaration declaration = StepOf(kStepBytes, kRanks, kRanks);
    declaration.fill_timeout = 2s;
    if (subscribers_ && step % 3 != 0) declaration.consumers.clear();
    declaration.keep_newest = subscribers_ && step % 4 == 1;
    return DeclareOf(step, declaration);
  }
  // The decomposition changes every few steps, and now and then a rank gets it wrong.
  const std::uint64_t cut = kStepBytes / (2 + (step / 3 + (rng_.Percent(10) ? 1 : 0)) % 2);
  return rig_.Store(stream, {step, rank, rank == 0 ? 0 : cut, rank == 0 ? cut : kStepBytes,
                             rng_.Percent(85), rng_.Percent(95) ? "right" : "wrong"});
}

core::StreamCommand::Action Churn::InventForReader(Step step) {
  const core::Consumer consumer{
      subscribers_ ? rng_.OneOf({"analysis", "plots", "monitor"}) : "analysis",
      static_cast<Rank>(rng_.Below(kRanks))};
  if (rng_.Percent(20)) return core::Release{step, consumer, rng_.Percent(10)};
  if (!pins_.empty() && rng_.Percent(55)) {
    std::swap(rng_.Pick(pins_), pins_.back());
    core::Unpin unpin{pins_.back()};
    pins_.pop_back();
    return unpin;
  }
  return pins_.emplace_back(
      core::Pin{step, consumer, Token{rng_.Next()}, 0, rng_.Pick(rig_.clients.sessions)});
}

core::StreamCommand::Action Churn::InventForOperator(Step step) {
  const LogIndex now = rig_.state().index;
  return rng_.OneOf<core::StreamCommand::Action>({core::Abort{step, now}, core::CloseStream{now},
                                                  core::Rewind{step, Token{now}},
                                                  core::Retire{{"analysis", 1}}});
}

core::StreamCommand::Action Churn::InventForSubscriber(Step step) {
  const LogIndex now = rig_.state().index;
  const std::string group = rng_.Percent(10) ? "analysis" : rng_.OneOf({"plots", "monitor"});
  if (rng_.Percent(25)) return core::Unsubscribe{group, now};
  if (rng_.Percent(5)) return core::Retire{{group, 0}, now};
  Subscription terms{.ranks = rng_.OneOf<Rank>({1, kRanks}), .every = rng_.OneOf<Step>({1, 1, 2})};
  if (rng_.Percent(group == "monitor" ? 90 : 30)) terms.max_lag = rng_.OneOf({1, 2});
  if (rng_.Percent(20)) terms.first_step = step;
  terms.from_oldest = !terms.first_step && rng_.Percent(50);
  return core::Subscribe{group, terms, now};
}

core::Command Churn::InventForNodes() {
  const core::State& state = rig_.state();
  if (rng_.Percent(25)) return rig_.Restart(0);
  if (rng_.Percent(25)) return core::Recovered{rig_.ReceiptOf(0)};
  for (const auto& [generation, staged] : state.steps) {
    for (const core::PlacementView placement : staged.contents.placements) {
      for (std::uint32_t fragment = 0; fragment < placement.nodes.size(); ++fragment) {
        if (!core::Misplaced(state, placement, fragment)) continue;
        const NodeId adopter = core::AdopterOf(state, staged, placement, fragment, 0, false);
        if (adopter == kNoNode) continue;
        return core::StepCommand{generation, core::Adopt{rig_.ReceiptOf(adopter), placement.put,
                                                         fragment, state.map_version}};
      }
    }
  }
  return core::DeclareDead{rig_.ReceiptOf(0)};
}

}  // namespace sluice::test
