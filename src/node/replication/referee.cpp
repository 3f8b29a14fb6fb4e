#include "node/replication/referee.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace sluice::node {
namespace {

// A hash costs as much as a snapshot, so a larger ledger is compared less often.
constexpr Duration kLeastPeriod = 1s;
constexpr Duration kPeriodPerMiB = 100ms;
constexpr Duration kRequestPeriod = 500ms;

Duration PeriodOf(const core::Overview& state) {
  return kLeastPeriod + kPeriodPerMiB * (state.whole_bytes() / kMiB);
}

}  // namespace

Referee::Referee(const Self& self, core::Ledger& ledger, Peers& peers, const Feed& feed,
                 Proposer& proposer, std::function<void(bool)> on_reloaded)
    : self_(self),
      ledger_(ledger),
      peers_(peers),
      feed_(feed),
      proposer_(proposer),
      on_reloaded_(std::move(on_reloaded)) {}

// If the other is the odd one, it goes on differing until it has reloaded. That must not keep this
// replica from answering, hence the pace.
void Referee::Compare(LogIndex index, std::uint64_t outcomes_hash) {
  const core::State& state = ledger_.state();
  if (index != state.index || outcomes_hash == state.outcomes_hash || differs() ||
      !doubts_.Due(self_.loop.Now(), PeriodOf(state))) {
    return;
  }
  doubted_at_ = index;
  std::ignore = rounds_.Due(self_.loop.Now(), {});  // So that no second round cuts this one short.
  CallRound();
}

// Within one history, eras only rise. A leader whose index does not may have been deposed.
void Referee::Hear(const wire::Pulse& pulse) {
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

bool Referee::OfAnotherSalvage() const {
  const auto& [first, era] = leaders_salvage_;
  return first != 0 && first == EraStart(ledger_.state().index) &&
         era != ledger_.state().salvaged_into && feed_.leader() != self_.id();
}

void Referee::CallRound() {
  if (std::exchange(proposing_, true)) return;
  proposer_.Propose(core::HashState{}, [this](const core::Outcome&) { proposing_ = false; });
}

void Referee::OnApplied(const core::Applied& applied) {
  unchecked_ = unchecked_ || applied.had_commands;
  for (const core::StateHash& vote : applied.hashes) Count(vote);
  if (!applied.hash) return;
  Judge(true);
  round_ = {ledger_.state().index, *applied.hash};
  unchecked_ = false;
  if (voters_ == 0) return;
  proposer_.Propose(core::StateHash{self_.id(), round_->index, round_->own_hash, voters_});
}

void Referee::Count(const core::StateHash& vote) {
  if (!round_ || vote.index != round_->index ||
      std::ranges::count(round_->votes, vote.node, &core::StateHash::node) > 0) {
    return;
  }
  round_->votes.push_back(vote);
  Judge(false);
}

void Referee::Judge(bool over) {
  if (!round_ || round_->votes.empty()) return;
  const std::vector<core::StateHash>& votes = round_->votes;
  const auto backers = [&](const core::StateHash& vote) -> std::size_t {
    return std::ranges::count(votes, vote.hash, &core::StateHash::hash);
  };
  // A tie goes to the first in the log, which is the same for every replica.
  const core::StateHash best = std::ranges::max(votes, {}, backers);
  if ((over ? votes.size() : backers(best)) <= best.voters / 2) return;
  if (doubted_at_ < round_->index) doubted_at_.reset();
  sources_.clear();
  if (best.hash != round_->own_hash) {
    spdlog::error("this node's ledger differs from the others' at entry {}; reloading it",
                  round_->index);
    for (const core::StateHash& vote : votes) {
      if (vote.hash == best.hash) sources_.push_back(vote.node);
    }
  }
  round_.reset();
}

void Referee::Tick(bool leads, std::size_t voters) {
  voters_ = voters;
  const Instant now = self_.loop.Now();
  const core::Overview& state = ledger_.state();
  if (early_ && early_->index <= state.index) Receive(*std::exchange(early_, std::nullopt));
  if (reloading() && !early_ && requests_.Due(now, kRequestPeriod + Timeouts(state).slack)) {
    peers_.Send(sources_[self_.loop.Random() % sources_.size()], wire::Reload{});
  }
  const bool wanted = doubted_at_ || OfAnotherSalvage() || (leads && (unchecked_ || round_));
  if (wanted && !proposing_ && rounds_.Due(now, PeriodOf(state))) CallRound();
}

void Referee::Receive(NodeId from, wire::Reload /*request*/) {
  if (reloading() || peers_.UnsentBytes(from) > 0) return;
  peers_.Send(from, wire::Reloaded{ledger_.state().index, ledger_.Snapshot()});
}

// The replica never moves back, or ahead of the entries that its subscribers have been sent.
void Referee::Receive(const wire::Reloaded& reply) {
  if (!reloading()) return;
  if (std::exchange(left_out_of_, std::nullopt) > ledger_.state().era || OfAnotherSalvage()) {
    if (ledger_.Replace(reply.snapshot)) EndReload(true);
    return;
  }
  if (reply.index > ledger_.state().index) {
    early_ = reply;
    return;
  }
  const std::optional<std::vector<Bytes>> newer = feed_.EntriesAfter(reply.index);
  if (!newer || !ledger_.Replace(reply.snapshot)) return;
  for (const Bytes& entry : *newer) std::ignore = ledger_.ApplyEntry(entry, {});
  EndReload(false);
}

void Referee::EndReload(bool gone_back) {
  sources_.clear();
  round_.reset();
  if (gone_back) doubted_at_.reset();
  unchecked_ = true;
  on_reloaded_(gone_back);
}

}  // namespace sluice::node
