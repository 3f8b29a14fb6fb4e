#include "node/leader/warden.h"

#include <algorithm>
#include <ranges>

#include "core/admission/deal_pace.h"
#include "core/cluster/disk_copies.h"
#include "core/cluster/voter_sites.h"
#include "core/steps/moves.h"
#include "node/pacing.h"

namespace sluice::node {
namespace {

constexpr Duration kLongestStep = 250ms;

// Within the notice that a put gives before it times out.
constexpr Duration kLongestStepReviewPeriod = 1s;

// A deal walks the streams a few times.
constexpr int kDealPeriodFactor = 2;

constexpr Duration kLeaseReviewPeriod = 250ms;
// So that a pass over very many writers takes only a small part of the leader's time.
constexpr Duration kLeaseReviewPeriodPerWriter = 8us;
constexpr Duration kForgetAfter = 10s;
// So that a voter gets at most 5,000 renewals a second, even if every gateway fails.
constexpr Duration kSpreadPerClient = 200us;

// A client that sends only bare renewals for longer has hung.
constexpr Duration kLongestTurn = 10s;

constexpr Duration kClocksGoStale = 60s;
// Time enough for a rewind's caller to look again.
constexpr Duration kHoldLasts = 2s;

// Room is kept for an idle stream this long, or for its fill timeout if that is longer.
constexpr Duration kIdleClaimLasts = 30s;

// The unfinished steps that have a shorter fill timeout than the newest.
std::vector<const core::StagedStep*> HastySteps(const core::State& state,
                                                const core::Stream& stream) {
  std::vector<const core::StagedStep*> hasty;
  for (const Step step : stream.steps.unfinished) {
    const core::StagedStep* const staged = state.FindLive(stream, step);
    if (staged->origin || staged->epoch != stream.epoch()) continue;
    if (staged->declaration().fill_timeout < stream.newest.fill_timeout) hasty.push_back(staged);
  }
  return hasty;
}

}  // namespace

// An election counts as time that passed. A longer outage does not, as no rank could be heard.
void Warden::Inherit(const wire::Clocks& clocks, Duration age) {
  if (age > kClocksGoStale) return;
  const Duration read_at = now_ - std::min(age, Timeouts(state_).in_touch);
  fills_.Inherit(clocks.fills, read_at);
  for (const auto& [session, newest_open, silence, audible] : clocks.leases) {
    leases_[session] = {.since = read_at - silence, .newest_open = newest_open, .audible = audible};
  }
}

void Warden::Hear(const wire::Heartbeat& heartbeat) {
  NodeWatch& watch = nodes_[heartbeat.node];
  if (heartbeat.pulse >= watch.pulse) {
    watch.pulse = heartbeat.pulse;
    watch.seat = heartbeat.seat;
  }
  watch.heard_at = now_;
  if (state_.FindNode({heartbeat.node, heartbeat.incarnation}) != nullptr) watch.since = now_;
  for (const Receipt& other : heartbeat.answering) {
    if (state_.FindNode(other) != nullptr) nodes_[other.node].vouched_at = now_;
  }
  const auto renew = [this](SessionId session) -> Lease& {
    Lease& lease = leases_[session];
    lease.since = now_;
    lease.heard = true;
    lease.heard_in = state_.index;
    return lease;
  };
  for (const SessionId session : heartbeat.bare_sessions) renew(session).bare_at = now_;
  for (const SessionId session : heartbeat.sessions) renew(session).reported_at = now_;
  for (const auto& [session, pins] : heartbeat.pins) {
    Lease& lease = leases_[session];
    // One that comes alone may have lain in a paused node.
    if (lease.listed_at < now_ - Timeouts(state_).writer_lease) lease.listing_since = now_;
    lease.listed_at = now_;
    std::ranges::sort(lease.pins = pins);
    for (const Token token : pins) unlisted_since_.erase(token);
  }
  fills_.Hear(heartbeat);
  spill_policy_.Hear(heartbeat, now_);
}

void Warden::Advance(Duration elapsed) { now_ += std::min(elapsed, kLongestStep); }

std::vector<core::Command> Warden::Review(const std::vector<consensus::Seat>& voters) {
  Commands commands;
  ReviewNodes(voters, commands);
  if (core::AwaitsDeal(state_) && now_ >= next_deal_) {
    next_deal_ = now_ + kDealPeriodFactor * PassPeriodFor(state_.streams.size());
    commands.emplace_back(core::DealRoom{});
  }
  if (now_ < next_step_review_) return commands;
  next_step_review_ =
      now_ + std::min(PassPeriodFor(std::max(state_.steps.size(), state_.streams.size())),
                      kLongestStepReviewPeriod);
  fills_.ReviewSteps(commands);
  for (core::StepCommand& spill : spill_policy_.Review(now_)) {
    commands.emplace_back(std::move(spill));
  }
  if (now_ < next_lease_review_) return commands;
  const auto could_be_heard = [this](Duration since) {
    return HasWriterLapsed({since}, {}, Timeouts(state_));
  };
  fills_.ReviewRanks(ReviewWriters(commands), could_be_heard, commands);
  ReviewFenced(commands);
  ReviewPins(commands);
  ReviewIdleStreams(commands);
  ReviewHolds(commands);
  ReviewRollCalls(commands);
  clocks_ = ReadClocks();
  erase_if(leases_, [this](auto& entry) {
    return !std::exchange(entry.second.needed, false) && now_ - entry.second.since > kForgetAfter;
  });
  ReviewSpread();
  Duration period{};
  for (const auto& [name, stream] : state_.streams) {
    period += kLeaseReviewPeriodPerWriter * stream.writers.leases.size();
  }
  next_lease_review_ = now_ + std::max(period, kLeaseReviewPeriod);
  return commands;
}

std::vector<consensus::Candidate> Warden::Candidates() const {
  const core::VoterSites sites = core::SitesForVoters(state_);
  std::vector<consensus::Candidate> candidates;
  for (const core::Node& node : state_.nodes) {
    const NodeId id = node.info.id;
    if (id == kNoNode) continue;
    const auto watch = nodes_.find(id);
    candidates.push_back({.seat = {id, watch != nodes_.end() ? watch->second.seat : 0},
                          .domain = sites.places[id].domain,
                          .fit = TakesPuts(node.state()),
                          .responsive = !node.dead && HeardWithin(id, Timeouts(state_).in_touch),
                          .removed = node.removed,
                          .listed = core::Listed(state_, node),
                          .group = sites.places[id].group});
  }
  return candidates;
}

bool Warden::HeardWithin(NodeId node, Duration period) const {
  const auto watch = nodes_.find(node);
  return watch != nodes_.end() && watch->second.heard_at >= now_ - period;
}

Duration Warden::SilenceOf(NodeId node) const {
  const auto watch = nodes_.find(node);
  return watch != nodes_.end() ? now_ - watch->second.heard_at.value_or(Duration()) : now_;
}

void Warden::ReviewNodes(const std::vector<consensus::Seat>& voters, Commands& commands) {
  absences_.clear();
  for (const core::Node& node : state_.nodes) {
    if (node.removed) continue;
    const Receipt receipt{node.info.id, node.info.incarnation};
    NodeWatch& watch = nodes_[receipt.node];
    if (watch.incarnation != receipt.incarnation || watch.dead != node.dead) {
      watch.incarnation = receipt.incarnation;
      watch.dead = node.dead;
      watch.since = now_;
    }
    if (!node.dead && SeemsDead(watch)) commands.emplace_back(core::DeclareDead{receipt});
    if (SilenceOf(receipt.node) > Timeouts(state_).resend) node_silent_at_ = now_;
    if (SilenceOf(receipt.node) > Timeouts(state_).in_touch) watch.absent_at = now_;
    if (watch.absent_at) absences_.push_back(*watch.absent_at);
    // A dead voter keeps its seat while no other node can take it, which may be for ever.
    const bool votes =
        !node.dead && std::ranges::count(voters, receipt.node, &consensus::Seat::node) > 0;
    if (!votes && core::Drained(state_, node)) {
      commands.emplace_back(core::Remove{receipt.node, state_.map_version});
    }
  }
  std::ranges::sort(absences_);
}

// A watcher's word may be later than a dead node's last heartbeat, so it lasts less long.
bool Warden::SeemsDead(const NodeWatch& watch) const {
  const Timeouts timeouts(state_);
  const bool answers = watch.vouched_at > now_ - timeouts.dead / 2;
  return now_ - watch.since > (answers ? timeouts.dead_though_answering : timeouts.dead);
}

wire::Clocks Warden::ReadClocks() {
  wire::Clocks clocks{fills_.Read()};
  for (auto& [session, lease] : leases_) {
    const bool fenced = std::exchange(lease.fenced, false);
    const bool awaited = std::exchange(lease.awaited, false) && now_ - lease.since >= kWorthTelling;
    if (!awaited && !fenced) continue;
    clocks.leases.push_back(
        {session, lease.newest_open, now_ - lease.since, AudibleSilenceOf(lease)});
  }
  return clocks;
}

FillClocks::LostRanks Warden::ReviewWriters(Commands& commands) {
  FillClocks::LostRanks lost_ranks;
  const Timeouts timeouts(state_);
  for (const auto& entry : state_.streams) {
    const core::Stream& stream = entry.second;
    const std::vector<const core::StagedStep*> hasty = HastySteps(state_, stream);
    stream.writers.leases.ForEachAttached([&](Rank rank, const auto& writer, SessionId session) {
      Lease& lease = LeaseOf(session);
      // An open is a sign of life too, and may overtake the renewal that went before it.
      if (writer.opened_at > lease.newest_open) {
        lease.since = now_;
        lease.newest_open = writer.opened_at;
        lease.heard = false;
        lease.heard_in = 0;
      }
      if (stream.ending.IsTentative(writer.token)) {
        if (!HasLapsed(lease, timeouts.writer_lease, timeouts)) return;
        const core::WithdrawWriter withdrawal{rank, writer.token, writer.opened_at, true};
        commands.emplace_back(core::StreamCommand{entry.first, stream.epoch(), withdrawal});
        return;
      }
      const Duration silence = now_ - lease.since;
      const bool was_lost = stream.writers.lost.contains(rank);
      lease.awaited = lease.awaited || !was_lost || !stream.steps.unfinished.empty();
      Timeout timeout = stream.newest.fill_timeout;
      for (const core::StagedStep* staged : hasty) {
        if (staged->sealed.Lacks(rank))
          timeout = std::min(timeout, staged->declaration().fill_timeout);
      }
      const bool lost = was_lost ? !lease.heard || silence > timeouts.in_touch
                                 : HasWriterLapsed(lease, timeout, timeouts);
      if (lost) lost_ranks[entry.first].push_back({rank, lease.since, lease.heard_in});
      if (lost == was_lost) return;
      commands.emplace_back(core::StreamCommand{entry.first, stream.epoch(),
                                                core::SetLost{rank, writer.token, lost}});
    });
  }
  return lost_ranks;
}

// Their successors wait for this. See core/steps/runs.h.
void Warden::ReviewFenced(Commands& commands) {
  const Timeouts timeouts(state_);
  for (const auto& entry : state_.streams) {
    const core::Stream& stream = entry.second;
    stream.writers.fenced.ForEachAttached([&](Rank rank, const auto& writer, SessionId session) {
      Lease& lease = LeaseOf(session);
      lease.fenced = true;
      const bool lapsed_earlier =
          lease.since < Duration() &&
          lease.audible > timeouts.writer_lease + timeouts.lease_grace + spread_;
      if (!lapsed_earlier && !HasLapsed(lease, timeouts.writer_lease, timeouts)) return;
      commands.emplace_back(
          core::StreamCommand{entry.first, stream.epoch(), core::SetLost{rank, writer.token}});
    });
  }
}

// A list may be older than a pin, so lists must lack it for a lease's length.
void Warden::ReviewPins(Commands& commands) {
  const Timeouts timeouts(state_);
  std::map<Token, Duration> watched;
  for (const auto& [generation, staged] : state_.steps) {
    for (const auto& [key, holder] : staged.opens.pins) {
      const Token token = key.second;
      const Lease& lease = LeaseOf(holder.session);
      if (HasLapsed(lease, timeouts.pin_lease, timeouts)) {
        commands.emplace_back(core::StepCommand{generation, core::EndPins{holder.session}});
      } else if (lease.listed_at && !std::ranges::binary_search(lease.pins, token)) {
        const Duration since = unlisted_since_.try_emplace(token, now_).first->second;
        watched.emplace(token, since);
        if (*lease.listed_at - std::max(since, lease.listing_since) < timeouts.pin_lease) continue;
        commands.emplace_back(core::StepCommand{generation, core::EndPins{holder.session, token}});
      }
    }
  }
  unlisted_since_ = std::move(watched);
}

void Warden::ReviewIdleStreams(Commands& commands) {
  std::map<LogIndex, Duration> watched;
  for (const auto& [name, stream] : state_.streams) {
    const LogIndex finished_at = std::max(stream.dormancy.finished_at, stream.room.crashed_at);
    if (finished_at == 0 || stream.closed() || stream.dormancy.claim_lapsed ||
        stream.room.floor_lapsed)
      continue;
    const Duration since = idle_since_.try_emplace(finished_at, now_).first->second;
    watched.emplace(finished_at, since);
    if (now_ - since < std::max<Duration>(stream.newest.fill_timeout, kIdleClaimLasts)) continue;
    commands.emplace_back(core::StreamCommand{name, stream.epoch(), core::LapseClaim{finished_at}});
  }
  for (const LogIndex awaited_at : std::views::values(state_.awaited_streams)) {
    const Duration since = idle_since_.try_emplace(awaited_at, now_).first->second;
    watched.emplace(awaited_at, since);
    if (now_ - since >= kIdleClaimLasts) commands.emplace_back(core::EndAwait{awaited_at});
  }
  idle_since_ = std::move(watched);
}

void Warden::ReviewHolds(Commands& commands) {
  std::map<LogIndex, Duration> watched;
  for (const auto& [name, stream] : state_.streams) {
    if (stream.late.held_at == 0) continue;
    const Duration since = held_since_.try_emplace(stream.late.held_at, now_).first->second;
    watched.emplace(stream.late.held_at, since);
    if (now_ - since < kHoldLasts) continue;
    commands.emplace_back(
        core::StreamCommand{name, stream.epoch(), core::EndHold{stream.late.held_at}});
  }
  held_since_ = std::move(watched);
}

// A renewal that comes soon after the call may have been on its way when its writer died.
void Warden::ReviewRollCalls(Commands& commands) {
  const Timeouts timeouts(state_);
  std::map<LogIndex, Duration> watched;
  for (const auto& [name, stream] : state_.streams) {
    if (!stream.roll_call.is_under_way()) continue;
    const LogIndex called_at = stream.roll_call.called_at;
    const Duration since = called_since_.try_emplace(called_at, now_).first->second;
    watched.emplace(called_at, since);
    bool any_runs = false;
    bool all_have_lapsed = true;
    stream.writers.leases.ForEachAttached([&](Rank, const auto&, SessionId session) {
      const Lease& lease = LeaseOf(session);
      any_runs = any_runs || (lease.heard && lease.since > since + timeouts.in_touch);
      all_have_lapsed = all_have_lapsed && HasLapsed(lease, timeouts.writer_lease, timeouts);
    });
    if (!any_runs && !all_have_lapsed) continue;
    const core::Import end{core::EndRollCall{called_at, any_runs}};
    commands.emplace_back(core::StreamCommand{name, stream.epoch(), end});
  }
  called_since_ = std::move(watched);
}

// A client that has lost its gateway keeps the spread that it last heard, so that shrinks only once
// each has had its turn.
void Warden::ReviewSpread() {
  const auto needed = std::chrono::floor<Timeout>(kSpreadPerClient * leases_.size());
  if (needed < spread_ && now_ - spread_needed_at_ < kForgetAfter + spread_) return;
  spread_ = needed;
  spread_needed_at_ = now_;
}

bool Warden::HasWriterLapsed(const Lease& lease, Duration timeout, const Timeouts& timeouts) const {
  const Duration silence = now_ - lease.since;
  return silence > timeout && (HasLapsed(lease, timeouts.writer_lease, timeouts) ||
                               silence > std::max(timeout, timeouts.writer_lease) + kLongOverdue +
                                             timeouts.slack + spread_);
}

// A client's silence proves nothing until it has had a working way to be heard. It needs the time
// to reach a new leader. If a node has been silent too, it needs the time to notice, and to find
// another way.
bool Warden::HasLapsed(const Lease& lease, Duration period, const Timeouts& timeouts) const {
  if (node_silent_at_ <= lease.since) return now_ - lease.since > period;
  const Duration longer = period + TimeToBeHeard(lease, timeouts);
  return now_ > longer && now_ - lease.since > longer + timeouts.lease_grace;
}

// It has either had its turn with the voters, or waited at each absent node and come to another
// gateway. Those have places for the clients of a quarter of the nodes, with some to spare.
Duration Warden::TimeToBeHeard(const Lease& lease, const Timeouts& timeouts) const {
  const std::size_t absent = absences_.end() - std::ranges::upper_bound(absences_, lease.since);
  if (4 * absent > state_.NodeCount()) return spread_;
  const auto waits = static_cast<Duration::rep>(std::max<std::size_t>(absent, 1));
  return std::min<Duration>(spread_, waits * (kMostGatewayPatience + timeouts.slack));
}

std::optional<FillClocks::LastWord> Warden::LastWordOf(SessionId session) const {
  const auto found = leases_.find(session);
  if (found == leases_.end()) return std::nullopt;
  const Lease& lease = found->second;
  if (HasWriterLapsed(lease, {}, Timeouts(state_))) return std::nullopt;
  if (lease.bare_at - lease.reported_at > kLongestTurn) return std::nullopt;
  return FillClocks::LastWord{lease.reported_at, lease.bare_at > lease.reported_at};
}

// Short terms add up, if each is long enough for a client that runs to have called the voters.
Duration Warden::AudibleSilenceOf(const Lease& lease) const {
  const Duration turn = kLeasePeriod + Timeouts(state_).slack + spread_;
  const Duration silence = now_ - std::max(lease.since, Duration());
  const Duration own = silence >= turn ? silence : Duration();
  return lease.since < Duration() ? lease.audible + own : own;
}

Warden::Lease& Warden::LeaseOf(SessionId session) {
  Lease& lease = leases_.try_emplace(session, Lease{.since = now_}).first->second;
  lease.needed = true;
  return lease;
}

}  // namespace sluice::node
