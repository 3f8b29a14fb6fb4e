#include "client/session.h"

#include <algorithm>
#include <ranges>

#include "base/periods.h"
#include "base/text.h"
#include "io/own_cards.h"
#include "protocol/subscription_commands.h"

namespace sluice::client {
namespace {

// A stale cluster file may name a port that a new cluster has, just before it replaces the file.
constexpr Duration kRefusalPatience = 1s;
// Enough for an election.
constexpr Timeout kBriefPatience = 1s;
// Larger puts would hold up the control messages that they travel with.
constexpr std::uint64_t kMaxParcelBytes = 8 * kKiB;
constexpr int kSurveysWithoutQuorum = 3;

Status CheckNotNeeded(const ClusterStatus& status, std::uint32_t id) {
  if (!status.has_quorum) return Fail(Code::kUnavailable, "{}", status.awaiting);
  const auto node = std::ranges::find(status.nodes, id, &NodeStatus::id);
  if (node == status.nodes.end()) return {};
  if (node->up) {
    return Fail(Code::kInvalidArgument, "node {} answers, so it is not dead; drain it instead", id);
  }
  const auto needs_it = [&](const BufferStatus& step) {
    return step.stranded && !IsOnlyKept(step) && std::ranges::count(step.absent_nodes, id) > 0;
  };
  const auto first = std::ranges::find_if(status.buffers, needs_it);
  if (first == status.buffers.end()) return {};
  const auto more = std::ranges::count_if(status.buffers, needs_it) - 1;
  return Fail(Code::kConflict,
              "node {} may have the last copy of part of step {} of {}{}, so it was not removed: "
              "start it or the other nodes that `sluice status` names, or abort the steps. "
              "`sluice remove --discard` gives them up",
              id, first->step, Quoted(first->stream),
              more > 0 ? fmt::format(" and of {} more", more) : "");
}

// For a writer that names an attempt which the stream has not reached. That is its own mistake,
// unless the cluster has lost the rewinds that led there.
Status CheckRewindsKept(const ClusterStatus& status, const std::string& name) {
  const auto stream = std::ranges::find(status.streams, name, &StreamStatus::name);
  const bool known = stream != status.streams.end();
  const bool lost_whole = status.may_lack_streams && (!known || stream->attempt == 0);
  if (!lost_whole && !(known && stream->lost_from && !stream->resumed_at)) return {};
  return Fail(Code::kDataLost,
              "stream {} has no record of this attempt, and the cluster has lost part or all of "
              "its ledger; rewind the stream to the model's checkpoint, and name the new attempt",
              Quoted(name));
}

}  // namespace

Session::Session(io::Loop& loop, ClusterSource source, std::string host, MakePath make_path,
                 std::optional<core::Attempt> attempt)
    : loop_(loop),
      host_(std::move(host)),
      attempt_(attempt),
      id_(Draw<SessionId>()),
      make_path_(std::move(make_path)),
      gateway_(loop, std::move(source),
               {.on_map = [this](const ClusterMap& map) { OnMap(map); },
                .on_tick = [this](Duration late) { OnTick(late); },
                .ping = [this] { return TakePing(); },
                .on_silent = [this](NodeId node) { data_->Suspect(node); },
                .suspected = [this](NodeId node) { return data_->Suspected(node); },
                .on_doubt = [this](NodeId node) { AskAbout(node); },
                .on_heard = [this](Duration silence) { OnHeardAgain(silence); }}) {}

Session::Steps<void> Session::Connect(Tries& tries) {
  gateway_.ConnectWithin(tries.Left());
  bool moved = false;
  std::optional<Error> no_room;  // It says more than a full node's silence at a later try would.
  for (std::optional<Instant> refused_at;;) {
    auto asked = Ask<wire::Pong>(tries.Left(), wire::Ping{id_});
    Result<wire::Pong> pong = co_await asked;
    if (pong && (!pong->busy || std::exchange(moved, true))) co_return Status();
    if (pong) {
      gateway_.MoveOn("is busy");
      continue;
    }
    if (pong.error().code == Code::kDenied) {
      refused_at = refused_at.value_or(loop_.Now());
      if (loop_.Now() - *refused_at > kRefusalPatience) co_return Fail(pong.error());
    }
    if (pong.error().code == Code::kBackpressure) no_room = pong.error();
    Error error = no_room.value_or(pong.error());
    if (!no_room && gateway_.AllWereSilent()) {
      error.message +=
          ", nor has any other that this host has called; if they run, check firewalls, routes and "
          "NAT";
    }
    const bool again = co_await tries.Retry(error);
    if (!again) co_return Fail(error);
  }
}

Session::Steps<void> Session::Administer(Tries& tries, const std::string& stream,
                                         wire::StreamCommand::Action action) {
  return WithoutValue(Order(tries, stream, std::move(action)));
}

Session::Steps<core::Attempt> Session::Rewind(Tries& tries, std::string stream, Step first,
                                              bool spares_steps) {
  auto ordering =
      Order(tries, std::move(stream), wire::Rewind{.first = first, .spares_steps = spares_steps});
  const Result<core::Epoch> ended = co_await ordering;
  co_return ended.map([](core::Epoch epoch) { return core::AttemptOf(epoch) + 1; });
}

Session::Steps<core::Epoch> Session::Order(Tries& tries, std::string stream,
                                           wire::StreamCommand::Action action) {
  tries.Concern(stream);
  auto* const rewind = std::get_if<wire::Rewind>(&action);
  if (rewind != nullptr && rewind->token == Token{}) rewind->token = Draw<Token>();
  const bool writes = rewind == nullptr && !std::holds_alternative<wire::Retire>(action);
  Result<core::Epoch> epoch;
  auto deciding = Decide(tries, SyncOf(stream), [&](const wire::Outcome& now) {
    std::visit(
        [&](auto& held) {
          if constexpr (requires { held.as_of; }) held.as_of = now.index;
        },
        action);
    epoch = writes ? EpochToWriteIn(stream, now.epoch) : now.epoch;
    return epoch.map([&](core::Epoch in) { return wire::StreamCommand{stream, in, action}; });
  });
  const Result<wire::Outcome> decided = co_await deciding;
  co_return decided.and_then([&](const wire::Outcome&) { return epoch; });
}

// The ledger refuses an earlier attempt, as it does a writer from before the rewind.
Result<core::Epoch> Session::EpochToWriteIn(const std::string& stream, core::Epoch present) const {
  if (!attempt_) return present;
  if (*attempt_ <= core::AttemptOf(present)) return core::EraOf(present) + *attempt_;
  return Fail(Code::kInvalidArgument,
              "stream {} is in attempt {}, not {}: each stream counts its own rewinds",
              Quoted(stream), core::AttemptOf(present), *attempt_);
}

Session::Steps<Step> Session::Subscribe(Tries& tries, std::string stream, std::string group,
                                        Subscription terms) {
  return Join(tries, std::move(stream), {std::move(group), std::move(terms)});
}

Session::Steps<Step> Session::JoinWorkers(Tries& tries, std::string stream, std::string group) {
  return Join(tries, std::move(stream),
              {.group = std::move(group), .terms = {}, .as_worker = true});
}

Session::Steps<Step> Session::Join(Tries& tries, std::string stream, wire::JoinStream join) {
  tries.Concern(stream);
  const Status valid = core::CheckSubscription(join.group, join.terms);
  if (!valid) co_return Fail(valid.error());
  auto deciding = Decide(tries, SyncOf(stream), [&](const wire::Outcome& now) {
    join.as_of = now.index;
    return wire::StreamCommand{stream, now.epoch, join};
  });
  const Result<wire::Outcome> decided = co_await deciding;
  co_return decided.map([](const wire::Outcome& outcome) { return outcome.first_step; });
}

Session::Steps<void> Session::Unsubscribe(Tries& tries, const std::string& stream,
                                          std::string group) {
  tries.Concern(stream);
  return WithoutValue(
      Decide(tries, SyncOf(stream), [stream, group = std::move(group)](const wire::Outcome& now) {
        return wire::StreamCommand{stream, now.epoch, wire::LeaveStream{group, now.index}};
      }));
}

Session::Steps<void> Session::ForgetStreams(Tries& tries) {
  return WithoutValue(Decide(tries, wire::Barrier{}, [](const wire::Outcome& now) {
    return wire::ForgetStreams{now.index};
  }));
}

Session::Steps<void> Session::SetQuota(Tries& tries, wire::SetQuota set) {
  return WithoutValue(
      Decide(tries, wire::Barrier{}, [set = std::move(set)](const wire::Outcome& now) {
        return wire::SetQuota{set.streams, set.quota, now.index, set.sized_for};
      }));
}

Session::Steps<void> Session::Dismiss(Tries& tries, std::uint32_t node, bool drain) {
  return WithoutValue(
      Decide(tries, wire::Barrier{}, [this, node, drain](const auto&) -> wire::Request::What {
        if (drain) return wire::Drain{node, gateway_.map_version()};
        return wire::Remove{node, gateway_.map_version()};
      }));
}

Session::Steps<void> Session::RemoveUnlessNeeded(Tries& tries, std::uint32_t node) {
  for (;;) {
    auto surveyed = GetStatus(tries);
    const Result<ClusterStatus> status = co_await surveyed;
    if (!status) co_return Fail(status.error());
    const Status spare = CheckNotNeeded(*status, node);
    if (spare) break;
    if (!IsRetryable(spare.error().code)) co_return spare;
    const bool again = co_await tries.Retry(spare.error());
    if (!again) co_return spare;
  }
  auto dismissed = Dismiss(tries, node, /*drain=*/false);
  co_return co_await dismissed;
}

Session::Steps<wire::Outcome> Session::Decide(Tries& tries, wire::Request::What look,
                                              Decision decision) {
  for (;;) {
    auto looked = Submit(tries, look);
    Result<wire::Outcome> outcome = co_await looked;
    if (!outcome) co_return Fail(outcome.error());
    auto* const sync = std::get_if<wire::StreamCommand>(&look);
    if (sync != nullptr) {
      sync->epoch = outcome->epoch;
      met_.Note(sync->stream, sync->epoch);
    }
    Result<wire::Request::What> command = decision(*outcome);
    if (!command && sync != nullptr && attempt_ > core::AttemptOf(outcome->epoch)) {
      auto surveying = GetStatus(tries);
      const Result<ClusterStatus> status = co_await surveying;
      if (!status) co_return Fail(status.error());
      if (Status kept = CheckRewindsKept(*status, sync->stream); !kept)
        co_return Fail(kept.error());
    }
    if (!command) co_return Fail(command.error());
    auto submitted = Submit(tries, std::move(*command));
    outcome = co_await submitted;
    decided_at_ = loop_.Now();
    if (outcome && outcome->needs_body) continue;  // The leader left it out.
    if (outcome) co_return outcome;
    if (!IsRetryable(outcome.error().code)) co_return Fail(outcome.error());
    const bool again = co_await tries.Retry(outcome.error());
    if (!again) co_return Fail(outcome.error());
  }
}

Session::Steps<ClusterStatus> Session::GetStatus(Tries& tries) {
  auto first = Insist<ClusterStatus>(tries, wire::Survey{});
  Result<ClusterStatus> status = co_await first;
  // It may be this one node that is cut off. Another is asked only while its silence would show in
  // time to return this answer.
  const auto has_time = [&] { return tries.Left() > kMostGatewayPatience + 1s; };
  for (int surveys = 1; status && !status->has_quorum && surveys < kSurveysWithoutQuorum;
       ++surveys) {
    if (has_time()) gateway_.MoveOn("has no leader");
    while (has_time()) {
      auto asked = Ask<ClusterStatus>(tries.Left(), wire::Survey{});
      Result<ClusterStatus> other = co_await asked;
      if (other) {
        status = std::move(other);
        break;
      }
      const bool again = co_await tries.Retry(other.error());
      if (!again) co_return status;
    }
  }
  co_return status;
}

Session::Steps<wire::Outcome> Session::Submit(Tries& tries, wire::Request::What what) {
  auto asked = Insist<wire::Outcome>(tries, std::move(what));
  Result<wire::Outcome> outcome = co_await asked;
  if (outcome && outcome->error) co_return Fail(std::move(*outcome->error));
  co_return outcome;
}

void Session::SayGoodbye(wire::StreamCommand command, std::function<void(bool)> done) {
  RunUnattended([&](Tries& tries) { return Submit(tries, std::move(command)); },
                [done = std::move(done)](const Result<wire::Outcome>& outcome) {
                  if (done) done(outcome.has_value());
                });
}

io::Signal<bool> Session::TellBriefly(const Tries& tries, wire::StreamCommand command) {
  io::Signal<bool> taken;
  SayGoodbye(std::move(command), taken.Setter());
  loop_.After(std::min(tries.Left(), kBriefPatience), [end = taken.Setter()] { end(true); });
  return taken;
}

void Session::RunUnattended(const std::function<Steps<wire::Outcome>(Tries&)>& make,
                            std::function<void(const Result<wire::Outcome>&)> done) {
  // It may end before Run returns, so its place is given up by a task of its own.
  const auto place = goodbyes_.emplace(goodbyes_.end());
  *place = Run<wire::Outcome>(
      kForever, make, [this, place, done = std::move(done)](const Result<wire::Outcome>& outcome) {
        loop_.Post(lifetime_.Guard([this, place] { goodbyes_.erase(place); }));
        done(outcome);
      });
}

Session::Steps<wire::Outcome> Session::Sync(Tries& tries, const std::string& stream) {
  return Submit(tries, SyncOf(stream));
}

wire::Ping Session::TakePing() {
  wire::Ping ping = attendance_.TakePing(id_);
  ping.pins = pins_.TakeList(loop_.Now());
  return ping;
}

void Session::OnMap(const ClusterMap& map) {
  if (!data_) data_ = make_path_(loop_, gateway_.credentials());
  data_->SetMap(map);
  has_remote_nodes_ = std::ranges::any_of(map.nodes, [this](const ClusterMap::Node& node) {
    return TakesPuts(node.state) && !node.data.host.starts_with("127.") &&
           std::ranges::count(loop_.Cards(), node.data.host, &io::OwnCard::host) == 0;
  });
  nodes_ = map.nodes.size() -
           std::ranges::count(map.nodes, NodeState::kRemoved, &ClusterMap::Node::state);
  max_parcel_bytes_ = std::min<std::uint64_t>(map.policy.min_fragment_bytes / 8, kMaxParcelBytes);
}

// Its peers know sooner than this client could whether it is silent or only busy.
void Session::AskAbout(NodeId gateway) {
  if (second_opinion_) return;
  const auto done = [this, asked_at = loop_.Now()](std::optional<wire::Shunning> shunning) {
    second_opinion_.reset();
    if (!shunning) return;
    gateway_.NoteWitness(asked_at);
    gateway_.Heed(std::move(*shunning));
  };
  second_opinion_ = data_->AskWhoIsShunned(gateway, done);
}

void Session::OnTick(Duration late) {
  const Instant now = loop_.Now();
  // Each call must take note of a suspension before its transfer moves again.
  if (suspensions_.Tick(now)) first_deadline_ = Instant::min();
  stalled_ += late;
  for (Timed* operation : std::views::reverse(running_)) {
    if (now - operation->began >= late) break;
    operation->stalled_before += late - (now - operation->began);
  }
  if (gateway_.AnyIsGone()) node_is_gone_.Ring(loop_);
  if (on_obstacle_) {
    for (Timed* operation : running_) {
      if (const std::optional<Error> obstacle = operation->tries.TakeObstacle())
        on_obstacle_(*obstacle);
    }
  }
  if (now - kGrace <= first_deadline_) return;
  first_deadline_ = Instant::max();
  for (const Timed* operation : running_) {
    first_deadline_ = std::min(first_deadline_, operation->tries.deadline());
  }
  const auto overdue = [this, now](const Timed* operation) {
    // A suspension counts in both.
    const Tries& tries = operation->tries;
    const Duration stalled =
        std::max(stalled_ - operation->stalled_before - tries.Suspended(), Duration());
    return now - kGrace - stalled > tries.deadline();
  };
  // Ending one operation may end others, so each search starts afresh.
  for (auto call = std::ranges::find_if(running_, overdue); call != running_.end();
       call = std::ranges::find_if(running_, overdue)) {
    const Error silence{Code::kUnavailable, "the call did not finish in time; try again later"};
    (*call)->CutShort((*call)->tries.last_error().value_or(silence));
  }
}

}  // namespace sluice::client
