#include "client/gateway/liaison.h"

#include <algorithm>
#include <ranges>

#include "base/periods.h"
#include "base/text.h"
#include "io/own_cards.h"

namespace sluice::client {
namespace {

// A stale cluster file may name a port that a new cluster has, just before it replaces the file.
constexpr Duration kRefusalPatience = 1s;
// Enough for an election.
constexpr Timeout kBriefPatience = 1s;
// Larger puts would hold up the control messages that they travel with.
constexpr std::uint64_t kMaxParcelBytes = 8 * kKiB;
constexpr int kSurveysWithoutQuorum = 3;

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

Liaison::Liaison(io::Loop& loop, ClusterSource source, MakePath make_path,
                 std::optional<core::Attempt> attempt, Hooks hooks)
    : loop_(loop),
      attempt_(attempt),
      id_(Draw<SessionId>()),
      make_path_(std::move(make_path)),
      gateway_(loop, id_, std::move(source),
               {.on_map = [this](const ClusterMap& map) { OnMap(map); },
                .on_tick = [this](Duration late) { OnTick(late); },
                .ping = std::move(hooks.ping),
                .on_silent = [this](NodeId node) { data_->Suspect(node); },
                .suspected = [this](NodeId node) { return data_->Suspected(node); },
                .on_doubt = [this](NodeId node) { AskAbout(node); },
                .on_heard = std::move(hooks.on_heard)}) {}

Steps<void> Liaison::Connect(Tries& tries) {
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

// The ledger refuses an earlier attempt, as it does a writer from before the rewind.
Result<core::Epoch> Liaison::EpochToWriteIn(const std::string& stream, core::Epoch present) const {
  if (!attempt_) return present;
  if (*attempt_ <= core::AttemptOf(present)) return core::EraOf(present) + *attempt_;
  return Fail(Code::kInvalidArgument,
              "stream {} is in attempt {}, not {}: each stream counts its own rewinds",
              Quoted(stream), core::AttemptOf(present), *attempt_);
}

Steps<wire::Outcome> Liaison::Decide(Tries& tries, wire::Request::What look, Decision decision) {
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

Steps<ClusterStatus> Liaison::GetStatus(Tries& tries, wire::Survey survey) {
  auto first = Insist<ClusterStatus>(tries, survey);
  Result<ClusterStatus> status = co_await first;
  // It may be this one node that is cut off. Another is asked only while its silence would show in
  // time to return this answer.
  const auto has_time = [&] { return tries.Left() > kMostGatewayPatience + 1s; };
  for (int surveys = 1; status && !status->has_quorum && surveys < kSurveysWithoutQuorum;
       ++surveys) {
    if (has_time()) gateway_.MoveOn("has no leader");
    while (has_time()) {
      auto asked = Ask<ClusterStatus>(tries.Left(), survey);
      Result<ClusterStatus> other = co_await asked;
      if (other) {
        // One that has restarted may show an old state, which a salvage would not go on from.
        if (other->has_quorum || other->as_of >= status->as_of) status = std::move(other);
        break;
      }
      const bool again = co_await tries.Retry(other.error());
      if (!again) co_return status;
    }
  }
  co_return status;
}

Steps<wire::Outcome> Liaison::Submit(Tries& tries, wire::Request::What what) {
  auto asked = Insist<wire::Outcome>(tries, std::move(what));
  Result<wire::Outcome> outcome = co_await asked;
  if (outcome && outcome->error) co_return Fail(std::move(*outcome->error));
  co_return outcome;
}

void Liaison::SayGoodbye(wire::StreamCommand command, std::function<void(bool)> done) {
  RunUnattended([&](Tries& tries) { return Submit(tries, std::move(command)); },
                [done = std::move(done)](const Result<wire::Outcome>& outcome) {
                  if (done) done(outcome.has_value());
                });
}

io::Signal<bool> Liaison::TellBriefly(const Tries& tries, wire::StreamCommand command) {
  io::Signal<bool> taken;
  SayGoodbye(std::move(command), taken.Setter());
  loop_.After(std::min(tries.Left(), kBriefPatience), [end = taken.Setter()] { end(true); });
  return taken;
}

void Liaison::RunUnattended(const std::function<Steps<wire::Outcome>(Tries&)>& make,
                            std::function<void(const Result<wire::Outcome>&)> done) {
  // It may end before Run returns, so its place is given up by a task of its own.
  const auto place = goodbyes_.emplace(goodbyes_.end());
  *place = Run<wire::Outcome>(
      kForever, make, [this, place, done = std::move(done)](const Result<wire::Outcome>& outcome) {
        loop_.Post(lifetime_.Guard([this, place] { goodbyes_.erase(place); }));
        done(outcome);
      });
}

Steps<wire::Outcome> Liaison::Sync(Tries& tries, const std::string& stream) {
  return Submit(tries, SyncOf(stream));
}

void Liaison::Disown(Generation generation, PutId put) {
  io::Survive([&] { gateway_.Tell(wire::Disown{generation, put}); });  // Destructors call it.
}

std::uint64_t Liaison::FingerprintOf(std::uint64_t noted, core::Epoch put_in,
                                     Generation generation) const {
  if (noted != 0) return noted;
  const Digest cluster = DigestOf(std::as_bytes(std::span(gateway_.credentials().cluster_id)));
  return HashOf(cluster.low, put_in, static_cast<std::uint64_t>(generation));
}

void Liaison::OnMap(const ClusterMap& map) {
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
void Liaison::AskAbout(NodeId gateway) {
  if (second_opinion_) return;
  const auto done = [this, asked_at = loop_.Now()](std::optional<wire::Shunning> shunning) {
    second_opinion_.reset();
    if (!shunning) return;
    gateway_.NoteWitness(asked_at);
    gateway_.Heed(std::move(*shunning));
  };
  second_opinion_ = data_->AskWhoIsShunned(gateway, done);
}

void Liaison::OnTick(Duration late) {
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
