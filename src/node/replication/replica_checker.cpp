#include "node/replication/replica_checker.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "consensus/voters.h"
#include "node/replication/hash_votes.h"

namespace sluice::node {
namespace {

// A hash costs as much as a snapshot, so a larger ledger is compared less often.
constexpr Duration kLeastPeriod = 1s;
constexpr Duration kPeriodPerMiB = 100ms;
constexpr Duration kRequestPeriod = 500ms;

Duration PeriodOf(const core::Overview& state) {
  return kLeastPeriod + kPeriodPerMiB * (state.replicated_bytes() / kMiB);
}

}  // namespace

ReplicaChecker::ReplicaChecker(const Self& self, core::Ledger& ledger, Peers& peers,
                               const Feed& feed, Proposer& proposer, DiskCopy& disk_copy,
                               StandingNote& note, std::function<void(bool)> on_reloaded)
    : self_(self),
      ledger_(ledger),
      peers_(peers),
      feed_(feed),
      proposer_(proposer),
      disk_copy_(disk_copy),
      note_(note),
      on_reloaded_(std::move(on_reloaded)) {}

Status ReplicaChecker::Load() {
  return note_.Load().map([this](const StandingNote::Facts& noted) {
    standing_ = noted;
    const StandingNote::Mark mark = disk_copy_.mark();
    if (noted.origin == Origin::kOwn || mark.origin == Origin::kCopied)
      standing_.origin = mark.origin;
    shares_with_ = mark.shares_with;
    if (!standing_.parties.empty()) tie_.emplace();
  });
}

void ReplicaChecker::KeepStanding() {
  if (is_copy()) shares_with_ = kNoNode;
  note_.Keep(standing_);
  disk_copy_.SetMark({standing_.origin, shares_with_});
}

// If the other is the odd one, it goes on differing until it has reloaded. That must not keep this
// replica from answering, hence the pace.
void ReplicaChecker::Compare(LogIndex index, std::uint64_t outcomes_hash) {
  const core::State& state = ledger_.state();
  const auto past = std::ranges::find(recent_, index, &Outcomes::index);
  if (index != state.index && past == recent_.end()) return;
  if (outcomes_hash == (index == state.index ? state.outcomes_hash : past->hash) || differs() ||
      !doubts_.Due(self_.loop.Now(), PeriodOf(state))) {
    return;
  }
  doubted_at_ = state.index;
  std::ignore = rounds_.Due(self_.loop.Now(), {});  // So that no second round cuts this one short.
  CallRound();
}

// Within one history, eras only rise. A leader whose index does not may have been deposed.
void ReplicaChecker::Hear(const wire::Pulse& pulse) {
  const core::State& state = ledger_.state();
  if (pulse.term < feed_.term() || pulse.founding != state.founding()) return;
  first_pulse_at_ = std::min(first_pulse_at_.value_or(pulse.index), pulse.index);
  leaders_salvage_ = {EraStart(pulse.index), pulse.salvaged_into};
  const bool put_back = pulse.era > state.era && pulse.index <= state.index;
  if (!put_back && !OfAnotherSalvage()) return;
  if (pulse.term != feed_.term() || pulse.index == first_pulse_at_) return;
  if (!std::exchange(left_out_of_, pulse.era)) {
    spdlog::error("the cluster was put back to before this node's ledger; taking the leader's");
  }
  sources_ = {pulse.leader};
}

bool ReplicaChecker::OfAnotherSalvage() const {
  const auto& [first, era] = leaders_salvage_;
  return first != 0 && first == EraStart(ledger_.state().index) &&
         era != ledger_.state().salvaged_into && feed_.leader() != self_.id();
}

void ReplicaChecker::CallRound() {
  if (std::exchange(proposing_, true)) return;
  proposer_.Propose(core::HashState{}, [this](const core::Outcome&) { proposing_ = false; });
}

void ReplicaChecker::OnApplied(const core::Applied& applied) {
  recent_.push_back({ledger_.state().index, ledger_.state().outcomes_hash});
  if (disputed()) disputed_at_ = self_.loop.Now();
  unchecked_ = unchecked_ || applied.had_commands;
  for (const core::StateHash& vote : applied.hashes) Count(vote);
  if (!applied.hash) return;
  if (round_ && !round_->has_verdict) Judge(true);
  round_ = {ledger_.state().index, *applied.hash};
  unchecked_ = false;
  Vote();
}

// A node may get its vote only after a round has begun. Without it, one witness and its copy win.
void ReplicaChecker::Vote() {
  if (voters_ == 0 || !round_ || std::exchange(round_->has_voted, true)) return;
  proposer_.Propose(VoteIn(*round_));
}

void ReplicaChecker::OnCopied() {
  if (ledger_.state().index == consensus::kGenesisIndex) return;  // Every replica begins so.
  standing_.origin = Origin::kCopied;
  KeepStanding();
  round_.reset();  // Its verdict would be on a state that the replica no longer has.
  if (tie_) doubted_at_ = ledger_.state().index;  // It may have jumped over the verdict.
}

void ReplicaChecker::OnSkipped() {
  standing_.origin = Origin::kSkipped;
  KeepStanding();
}

void ReplicaChecker::OnTied() {
  standing_.parties.insert(self_.id());
  if (!tie_) tie_ = Tie{.since = ledger_.state().index};
  OnSkipped();
  spdlog::error("{}", Awaiting());
}

// A copy that knows of a dispute keeps it open, but takes no side. Once an operator has given up a
// party, it yields to the witness that is left, since it may be a copy of that party.
core::StateHash ReplicaChecker::VoteIn(const Round& round) const {
  using Standing = core::StateHash::Standing;
  const bool disputed = !standing_.parties.empty();
  const bool yields = disputed || reloading() || (tie_ && tie_->waived && tie_->has_witness);
  const Standing own = standing_.origin == Origin::kSkipped ? Standing::kSkipped : Standing::kOwn;
  const Standing undisputed = is_copy() ? Standing::kCopied : own;
  return {self_.id(),
          round.index,
          is_copy() && yields ? kNoHash : round.own_hash,
          voters_,
          disputed ? Standing::kDisputed : undisputed,
          shares_with_};
}

void ReplicaChecker::Count(const core::StateHash& vote) {
  if (!round_ || vote.index != round_->index ||
      std::ranges::count(round_->votes, vote.node, &core::StateHash::node) > 0) {
    return;
  }
  round_->votes.push_back(vote);
  Judge(false);
}

void ReplicaChecker::Judge(bool over) {
  if (!round_) return;
  const auto dead = std::ranges::count(ledger_.state().nodes, NodeState::kDead, &core::Node::state);
  const auto [right_hash, tied, rests_on] = JudgeHashes(round_->votes, over, dead);
  if (tied) NoteTie();
  if (!right_hash) return;
  // One witness ends a dispute only by an operator's word.
  const bool is_final = rests_on == kNoNode || disputed();
  round_->has_verdict = true;
  if (!is_final && right_hash != round_->own_hash && !is_copy()) {
    doubted_at_ = ledger_.state().index;  // Until it has a vote to set against that witness.
    return;
  }
  if (is_final || is_copy()) shares_with_ = is_final || rests_on == self_.id() ? kNoNode : rests_on;
  if (doubted_at_ < round_->index) doubted_at_.reset();
  tie_.reset();
  sources_.clear();
  standing_ = {right_hash == round_->own_hash ? Origin::kOwn : Origin::kCopied};
  KeepStanding();
  if (disputed() && voters_ > 0) proposer_.Propose(core::EndDispute{ledger_.state().index});
  if (is_copy()) {
    spdlog::error("this node's ledger differs from the others' at entry {}; reloading it",
                  round_->index);
    for (const core::StateHash& vote : round_->votes) {
      if (vote.hash == right_hash) sources_.push_back(vote.node);
    }
  }
  if (is_final) round_.reset();
}

void ReplicaChecker::NoteTie() {
  if (!tie_) tie_ = Tie{.since = round_->index};
  tie_->has_witness = std::ranges::any_of(round_->votes, IsWitness);
  if (HashesDiffer(round_->votes)) {
    for (const core::StateHash& vote : round_->votes) {
      if (vote.hash != kNoHash) standing_.parties.insert(vote.node);
    }
    CompareWithSource();
    KeepStanding();
  }
  const core::Overview& state = ledger_.state();
  const std::size_t running = std::ranges::count_if(
      state.nodes, [](const core::Node& node) { return !node.dead && !node.removed; });
  const std::size_t voters = std::max(round_->votes.back().voters, consensus::kSmallSet);
  if (round_->votes.size() >= std::min(voters, running) &&
      !std::exchange(tie_->all_voted_at, state.map_version)) {
    spdlog::error("{}", Awaiting());
  }
}

// If they differ, that has come about since the copy. If they agree, one speaks for both.
void ReplicaChecker::CompareWithSource() {
  const auto source = std::ranges::find(round_->votes, shares_with_, &core::StateHash::node);
  if (source == round_->votes.end() || !IsWitness(*source)) return;
  if (source->hash != round_->own_hash) {
    shares_with_ = kNoNode;
  } else if (source->shares_with != self_.id() || source->node < self_.id()) {
    standing_.origin = Origin::kCopied;
  }
}

std::string ReplicaChecker::Awaiting() const {
  if (!disputed()) return fmt::format("node {} is reloading its ledger", self_.id());
  // To stop one while another lacks its log would leave too few logs for the steps in memory.
  const bool can_spare_one = tie_ && tie_->all_voted_at == ledger_.state().map_version;
  return fmt::format(
      "the ledgers of {} differ, and nothing shows yet which is right; start the voters that are "
      "down{}{}",
      standing_.parties.size() < 2 ? "the voters"
                                   : fmt::format("nodes {}", fmt::join(standing_.parties, ", ")),
      can_spare_one ? ". If that does not settle it, stop the node whose memory has failed, and no "
                      "other, and run `sluice recover --accept-loss`"
                    : ", and stop no node yet, since one may still be getting its vote back",
      !tie_ || tie_->has_witness
          ? ""
          : ". The voters that run have only copies, which may be of the damaged ledger");
}

// This consent names no node, so that it and the consent to a salvage cannot pass for each other.
void ReplicaChecker::PassOnConsent() const {
  const core::State& state = ledger_.state();
  const auto runs = [&](NodeId id) {
    return id < state.nodes.size() && !state.nodes[id].dead && !state.nodes[id].removed;
  };
  if (std::ranges::all_of(standing_.parties, runs)) return;
  for (const core::Node& node : state.nodes) {
    if (!runs(node.info.id)) continue;
    peers_.Send(node.info.id, wire::Consent{node.info.incarnation, state.index, {}});
  }
}

// The tie itself lasts until the voters that are left have come to a verdict.
void ReplicaChecker::Receive(const wire::Consent& consent) {
  if (!tie_ || !consent.nodes.empty() || consent.incarnation != self_.info.incarnation ||
      consent.as_of < tie_->since) {
    return;
  }
  tie_->waived = true;
  standing_.parties.clear();
  KeepStanding();
}

// The copy may be too far behind the feed, and is then read again once it has caught up.
void ReplicaChecker::OnReread(const Result<std::shared_ptr<const core::Ledger>>& copy) {
  if (!tie_ || tie_->replay != Tie::Replay::kUnderWay) return;
  tie_->replay = Tie::Replay::kDue;
  const LogIndex index = copy ? (*copy)->state().index : 0;
  if (index == 0 || index > ledger_.state().index || !ReloadFrom(index, (*copy)->Snapshot()))
    return;
  tie_->replay = Tie::Replay::kDone;
  CallRound();
}

void ReplicaChecker::Tick(bool leads, std::size_t voters) {
  voters_ = voters;
  Vote();
  KeepStanding();
  const Instant now = self_.loop.Now();
  const core::Overview& state = ledger_.state();
  if (early_ && early_->index <= state.index) Receive(*std::exchange(early_, std::nullopt));
  if (reloading() && !early_ && requests_.Due(now, kRequestPeriod + Timeouts(state).slack)) {
    peers_.Send(sources_[self_.loop.Random() % sources_.size()], wire::Reload{});
  }
  if (tie_ && tie_->replay == Tie::Replay::kDue && voters > 0 && !is_copy() &&
      replays_.Due(now, PeriodOf(state))) {
    tie_->replay = Tie::Replay::kUnderWay;
    disk_copy_.Reread(lifetime_.Guard(std::bind_front(&ReplicaChecker::OnReread, this)));
  }
  const bool is_open = round_ && !round_->has_verdict;
  const bool wanted =
      doubted_at_ || OfAnotherSalvage() || (leads && (unchecked_ || is_open || disputed()));
  if (wanted && !proposing_ && rounds_.Due(now, PeriodOf(state))) CallRound();
}

void ReplicaChecker::Receive(NodeId from, wire::Reload /*request*/) {
  if (reloading() || peers_.UnsentBytes(from) > 0) return;
  peers_.Send(from, wire::Reloaded{ledger_.state().index, ledger_.Snapshot()});
}

// The replica never moves back, or ahead of the entries that its subscribers have been sent.
void ReplicaChecker::Receive(const wire::Reloaded& reply) {
  if (!reloading()) return;
  if (std::exchange(left_out_of_, std::nullopt) > ledger_.state().era || OfAnotherSalvage()) {
    if (ledger_.Replace(reply.snapshot)) EndReload(true);
    return;
  }
  if (reply.index > ledger_.state().index) {
    early_ = reply;
    return;
  }
  ReloadFrom(reply.index, reply.snapshot);
}

bool ReplicaChecker::ReloadFrom(LogIndex index, ByteView snapshot) {
  const std::optional<std::vector<Bytes>> newer = feed_.EntriesAfter(index);
  if (!newer || !ledger_.Replace(snapshot)) return false;
  for (const Bytes& entry : *newer) std::ignore = ledger_.ApplyEntry(entry, {});
  EndReload(false);
  return true;
}

void ReplicaChecker::EndReload(bool gone_back) {
  sources_.clear();
  round_.reset();
  if (gone_back) {
    doubted_at_.reset();
    tie_.reset();
    standing_ = {Origin::kCopied};
    KeepStanding();
  }
  unchecked_ = true;
  on_reloaded_(gone_back);
}

}  // namespace sluice::node
