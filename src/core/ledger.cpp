#include "core/ledger.h"

#include <algorithm>
#include <bit>

#include <boost/container/static_vector.hpp>

#include "core/admission/admission.h"
#include "core/admission/awaited.h"
#include "core/budget/dormancy.h"
#include "core/budget/trimming.h"
#include "core/catalogs/catalog_rules.h"
#include "core/cluster/disk_copies.h"
#include "core/membership/membership.h"
#include "core/records/metadata.h"
#include "core/records/tags.h"
#include "core/recovery/disputes.h"
#include "core/recovery/lineage.h"
#include "core/recovery/live_steps.h"
#include "core/recovery/salvage.h"
#include "core/recovery/withheld_steps.h"
#include "core/rules/claims.h"
#include "core/rules/dormant_moves.h"
#include "core/rules/imports.h"
#include "core/rules/late_commands.h"
#include "core/rules/rules.h"
#include "core/rules/subscriptions.h"
#include "core/steps/group_ranks.h"
#include "core/steps/lifecycle.h"
#include "core/steps/moves.h"
#include "core/steps/prefetch.h"
#include "core/steps/skips.h"
#include "core/steps/verdicts.h"
#include "core/steps/workers.h"
#include "core/streams/attempts.h"
#include "core/streams/beginnings.h"
#include "core/streams/history.h"
#include "core/streams/news.h"
#include "core/streams/origin.h"
#include "core/streams/read_marks.h"
#include "core/windows/quotas.h"
#include "protocol/combined_commits.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// No batch is as short as the format. Version 1 had only batches, and Raft's own entries are empty.
std::byte FormatOf(ByteView entry) {
  codec::Reader reader(entry);
  const ByteView first = reader.Length() > 0 ? reader.View() : ByteView();
  return first.size() == 1 ? first[0] : std::byte{1};
}

// The format, the index, and what the state has borrowed. Earlier formats may lack the last.
using SnapshotHead = std::pair<std::byte, std::pair<LogIndex, std::uint64_t>>;

std::optional<std::uint64_t> LoanOf(ByteView snapshot) {
  codec::Reader reader(snapshot);
  const auto [format, rest] = reader.Next<SnapshotHead>();
  return reader.ok() && format >= std::byte{4} ? std::optional(rest.second) : std::nullopt;
}

// To go on without it would lose calls that were acknowledged. Part of it may have been applied, so
// nothing more may be answered or saved either.
[[noreturn]] void StopAt(LogIndex index, ByteView entry) {
  Panic(
      fmt::format("entry {} of the ledger's log cannot be decoded: it has format {}, and this "
                  "release writes format {}",
                  index, FormatOf(entry), kLedgerFormat));
}

// After a salvage: the rewind itself, whatever ends the steps that were kept or has ended them,
// and an import's puts.
bool MayPrecedeRewind(const Stream& stream, const StreamCommand::Action& action) {
  if (const auto* abort = std::get_if<Abort>(&action))
    return stream.steps.live.contains(abort->step) || stream.history.freed.Has(abort->step);
  if (const auto* commit = std::get_if<Commit>(&action)) return ComesByImport(stream, commit->step);
  if (const auto* batch = std::get_if<CommitBatch>(&action))
    return ComesByImport(stream, batch->step);
  if (const auto* declare = std::get_if<Declare>(&action)) {
    return ComesByImport(stream, declare->step) &&
           (stream.steps.live.contains(declare->step) || stream.history.freed.Has(declare->step));
  }
  if (const auto* retire = std::get_if<Retire>(&action))
    return !stream.steps.live.empty() || stream.readers.retired.contains(retire->who);
  return std::holds_alternative<Rewind>(action);
}

Status Dispatch(StreamContext& context, Epoch epoch, StreamCommand::Action& command) {
  return std::visit(
      [&]<class Action>(Action& action) -> Status {
        if constexpr (std::is_same_v<Action, Sync>) {
          return {};
        } else if constexpr (std::is_same_v<Action, Resume>) {
          context.stream.readers.in_mpi_job |= action.in_mpi_job;
          if (action.script_reads) NoteScriptReads(context.stream, action.consumer);
          NoteResumed(context.stream, epoch, action);
          return DealToJob(context.state, context.stream, action.consumer.group, action.ranks);
        } else if constexpr (std::is_same_v<Action, Confirm>) {
          // A reader that took the news itself had its size checked then.
          Status own = action.postponed_by ? CheckStatedRanks(context.name, context.stream,
                                                              action.consumer.group, action.ranks)
                                           : Status();
          if (own) NoteConfirmed(context.stream, epoch, action);
          if (own && action.postponed_by) NoteScriptTold(context.stream, action.consumer);
          return own;
        } else if constexpr (std::is_same_v<Action, Postpone>) {
          NotePostponed(context.stream, epoch, action, context.state.index);
          return {};
        } else if constexpr (std::is_same_v<Action, Import>) {
          context.imports = true;
          return Apply(context, epoch, action);
        } else {
          // Readers may finish with what a rewind kept. Everything else belongs to one attempt.
          std::optional<Step> step;
          if constexpr (std::is_same_v<Action, Release> || std::is_same_v<Action, Pin> ||
                        std::is_same_v<Action, Delivered>) {
            step = action.step;
          } else if constexpr (std::is_same_v<Action, Unpin> ||
                               std::is_same_v<Action, WithdrawPins> ||
                               std::is_same_v<Action, LapseClaim> ||
                               std::is_same_v<Action, EndHold> ||
                               std::is_same_v<Action, ClaimGroup> ||
                               std::is_same_v<Action, Subscribe> ||
                               std::is_same_v<Action, Unsubscribe>) {
            return Apply(context, action);
          } else if constexpr (std::is_same_v<Action, Rewind>) {
            if (HasTakenEffect(context.stream, epoch, action)) return {};
          }
          if constexpr (std::is_same_v<Action, Release>) {
            epoch = EpochForRelease(context.state, context.stream, epoch, action.step);
            if (WentWithSalvage(context.state, context.stream, epoch, action)) {
              return context.stream.history.freed.Has(action.step)
                         ? CheckNotTaken(context.state, context.name, context.stream, action)
                         : Status();
            }
          } else if (step) {
            epoch = EpochForStep(context.state, context.stream, epoch, *step);
          }
          Status current = CheckEpoch(context.name, context.stream, epoch, step);
          if (current && !step && !MayPrecedeRewind(context.stream, command)) {
            current = CheckResumed(context.name, context.stream);
          }
          if (current) current = CheckTimely(context, command);
          if (current) current = Apply(context, action);
          if (current && Writes(command)) context.stream.late.written_at = context.state.index;
          return current;
        }
      },
      command);
}

// A stream whose only open was withdrawn is not, since it must refuse that open if it comes late.
bool IsBlank(const Stream& stream) {
  return stream.Unused() && stream.writers.opens_from == 0 &&
         stream.readers.withdrawn.last.empty() && stream.mark.empty() && stream.claims.empty() &&
         stream.subscriptions.empty();
}

Outcome OutcomeOf(Status status) {
  return status ? Outcome{} : Outcome{.error = std::move(status.error())};
}

// One multiplication, since every node does this for every put. No later outcome can cancel a
// difference, except by differing too.
std::uint64_t Fold(std::uint64_t hash, const Outcome& outcome) {
  const std::uint64_t code = outcome.error ? static_cast<std::uint64_t>(outcome.error->code) : 0;
  for (const auto& [first, count, error] : outcome.unaccepted) {
    hash = HashOf(hash, first, count, error ? static_cast<std::uint64_t>(error->code) : 0);
  }
  const std::uint64_t answer = 4 * code + (outcome.needs_body ? 2 : 0) + (outcome.to_check ? 1 : 0);
  return std::rotl((hash ^ outcome.epoch ^ (answer << 32U)) * 0x9E3779B97F4A7C15, 29);
}

// What was admitted, recorded or freed shows in these sums.
std::uint64_t FoldSums(const State& state) {
  return HashOf(state.outcomes_hash, state.metadata_bytes, state.promised_bytes, state.steps.size(),
                state.last_generation, state.lent_bytes(), state.map_version);
}

}  // namespace

Bytes EntryOf(std::vector<Bytes> batches, std::uint64_t time_us) {
  batches.insert(batches.begin(), Bytes{kLedgerFormat});
  return time_us == 0 ? Encode(batches) : Encode(std::pair(std::move(batches), time_us));
}

Result<std::unique_ptr<EarlierLedger>> NoMigration(ByteView /*snapshot*/) {
  return Fail(Code::kDenied, "the ledger is in a format that this release does not know");
}

void Ledger::EndMigration() {
  if (!earlier_) return;
  state_ = {};  // There is no room for two.
  state_ = std::exchange(earlier_, nullptr)->Converted();
  state_.changes->nodes = true;
  state_.changes->room = true;
}

Applied Ledger::ApplyEntry(ByteView entry, Incarnation origin) {
  const std::uint64_t lent = state_.lent_bytes();
  if (earlier_ && FormatOf(entry) < kLedgerFormat) {
    static_cast<Records&>(state_) = {};  // They would be out of date, and take its memory.
    earlier_->Apply(entry, state_);
    if (on_loan_ && state_.lent_bytes() > lent) on_loan_(state_.lent_bytes());
    return {};
  }
  EndMigration();
  ++state_.index;
  Applied applied;
  if (!entry.empty()) {
    if (!ApplyBatches(entry, origin, applied)) StopAt(state_.index, entry);
    ExtendReign(state_);
  }
  if (applied.had_commands) TrimHistories(state_);
  if (state_.changes->room) {
    RecallCatalogs(state_);
    Admit(state_);
  }
  if (on_loan_ && state_.lent_bytes() > lent) on_loan_(state_.lent_bytes());
  if (applied.had_commands) state_.outcomes_hash = FoldSums(state_);
  applied.changes = std::exchange(state_.changes.value, {});
  if (applied.hash) applied.hash = ChecksumOf(Snapshot());
  return applied;
}

bool Ledger::ApplyBatches(ByteView entry, Incarnation origin, Applied& applied) {
  if (FormatOf(entry) != kLedgerFormat) return false;
  codec::Reader reader(entry);
  const std::size_t batches = reader.Length() - 1;
  std::ignore = reader.View();
  for (std::size_t batch = 0; batch < batches; ++batch) {
    if (!ApplyBatch(reader.View(), origin, applied)) return false;
  }
  if (reader.Finished()) return true;
  applied.time_us = reader.Next<std::uint64_t>();
  return applied.time_us != 0 && reader.Finished();
}

// Reads a Batch a few commands at a time, so that each is applied while it is in cache.
bool Ledger::ApplyBatch(ByteView batch, Incarnation origin, Applied& applied) {
  codec::Reader reader(batch);
  const bool own = reader.Next<decltype(Batch::origin)>() == origin;
  Answered answer{reader.Next<decltype(Batch::serial)>()};
  constexpr std::size_t kAtOnce = 16;
  boost::container::static_vector<Command, kAtOnce> commands;
  const auto execute = [&] {
    PrefetchCommits(state_, {commands.data(), commands.size()});
    for (Command& command : commands) {
      Outcome outcome = Execute(command, applied);
      outcome.index = state_.index;
      state_.outcomes_hash = Fold(state_.outcomes_hash, outcome);
      if (own) answer.outcomes.push_back(std::move(outcome));
    }
    commands.clear();
  };
  const auto add = [&](auto&& command) {
    commands.emplace_back(std::forward<decltype(command)>(command));
    if (commands.size() == kAtOnce) execute();
  };
  for (std::size_t left = reader.Length(); left > 0; --left) {
    auto command = reader.Next<Command>();
    if (!reader.ok()) return false;
    if (auto* combined = std::get_if<CombinedCommits>(&command)) {
      for (CombinedCommits::Put& put : combined->puts) add(Separate(*combined, std::move(put)));
    } else {
      add(std::move(command));
    }
  }
  execute();
  if (own) applied.answered.push_back(std::move(answer));
  return reader.Finished();
}

Outcome Ledger::Execute(Command& command, Applied& applied) {
  return std::visit(
      [&]<class Kind>(Kind& kind) -> Outcome {
        applied.had_commands |=
            !std::is_same_v<Kind, HashState> && !std::is_same_v<Kind, StateHash>;
        if (Status served = CheckServed(state_, command); !served) return OutcomeOf(served);
        if constexpr (std::is_same_v<Kind, Barrier>) {
          return {};
        } else if constexpr (std::is_same_v<Kind, CombinedCommits>) {
          Panic("commits are separated before they are applied");
        } else if constexpr (std::is_same_v<Kind, HashState>) {
          applied.hash = 0;
          return {};
        } else if constexpr (std::is_same_v<Kind, StateHash>) {
          NoteVote(state_, kind);
          applied.hashes.push_back(kind);
          return {};
        } else if constexpr (std::is_same_v<Kind, StreamCommand>) {
          return Execute(kind);
        } else if constexpr (std::is_same_v<Kind, AddEarlierEntry>) {
          return OutcomeOf(Apply(state_, kind, migration_));
        } else if constexpr (std::is_same_v<Kind, StepCommand>) {
          // A put was stored under a guess. Its nodes may drop it once no step can have that name.
          if (kind.generation == state_.next_generation() &&
              std::holds_alternative<Fence>(kind.action)) {
            state_.last_generation = kind.generation;
          }
          const auto found = state_.steps.find(kind.generation);
          if (found == state_.steps.end()) return {};
          auto& [name, stream] = *state_.streams.find(found->second.stream);
          std::visit([&](const auto& action) { Apply(state_, found->second, action); },
                     kind.action);
          ReckonStream(state_, name, stream);
          return {};
        } else {
          return OutcomeOf(Apply(state_, kind));
        }
      },
      command);
}

Outcome Ledger::Execute(StreamCommand& command) {
  auto entry = state_.streams.find(command.stream);
  const bool added = entry == state_.streams.end();
  if (added) {
    if (Status named = CheckName("stream", command.stream); !named) return OutcomeOf(named);
    entry = state_.streams.emplace(command.stream, Recall(state_, command.stream)).first;
  }
  if (Status known = CheckLife(command.stream, entry->second, command.epoch, command.life);
      !known) {
    if (added) state_.streams.erase(entry);
    return OutcomeOf(known);
  }
  StreamContext context{state_, entry->first, entry->second};
  const auto* resume = std::get_if<Resume>(&command.action);
  const bool reveals = RevealsLoss(state_, command);
  // A worker that begins may take over what another is owed.
  const bool acts = reveals || (resume != nullptr ? resume->worker != 0
                                                  : !std::holds_alternative<Sync>(command.action));
  const bool dormant = added && state_.dormant.Find(command.stream) != nullptr;
  Status room = added && acts ? MakeRoomForNewStream(state_, dormant) : Status();
  while (!room && SkipAfter(state_, command.stream, room.error())) {
    room = MakeRoomForNewStream(state_, dormant);
  }
  if (room && reveals) NoteRevealedLoss(context.stream, command.epoch);
  const bool rested = AtRest(context.stream);
  const bool was_only_restored = IsOnlyRestored(context.stream);
  const bool must_last = MustLast(state_, context.stream, command.action);
  Outcome outcome = OutcomeOf(room ? Dispatch(context, command.epoch, command.action) : room);
  // The next restore must know that a writer has gone on after this one.
  const bool wakes =
      (rested && !AtRest(context.stream)) || (was_only_restored && !IsOnlyRestored(context.stream));
  if (wakes) context.stream.disk.in_use_since = state_.index;
  if ((must_last && !outcome.error) || wakes) {
    MakeEntryDue(state_, context.stream);
    if (std::holds_alternative<Confirm>(command.action))
      context.stream.disk.confirmed_at = state_.index;
  }
  outcome.needs_body = context.needs_body;
  outcome.to_check = context.to_check;
  outcome.checks_repeat = context.checks_repeat;
  outcome.unaccepted = std::move(context.unaccepted);
  outcome.tenure = context.tenure;
  outcome.first_step = context.first_step;
  outcome.life = context.stream.life;
  outcome.rank_taken_at = context.stream.writers.taken_at;
  outcome.closed =
      context.stream.closed() || context.stream.ending.state == Ending::State::kTentative;
  outcome.epoch = resume != nullptr ? EpochToResume(context.stream, command.epoch, *resume)
                                    : context.stream.epoch();
  if (const auto* rewind = std::get_if<Rewind>(&command.action); rewind && !outcome.error) {
    const Epochs& epochs = context.stream.epochs;
    outcome.epoch = epochs.era + AttemptAfter(epochs, AttemptOf(command.epoch), *rewind);
  }
  if (resume != nullptr) outcome.gaps_told = context.stream.news.gaps_told;
  if (resume != nullptr) outcome.read_in = LastReadIn(context.stream, resume->consumer);
  if (resume != nullptr) {
    outcome.read = resume->is_new || outcome.epoch != command.epoch
                       ? ReadByEarlierReaders(state_, context.stream, resume->consumer)
                       : MarksOf(context.stream, resume->consumer);
    outcome.discarded_marks = DiscardedMarksOf(context.stream, resume->consumer);
  } else if (const auto* release = std::get_if<Release>(&command.action)) {
    outcome.read = MarksOf(context.stream, release->consumer);
  } else if (const auto* confirm = std::get_if<Confirm>(&command.action)) {
    outcome.discarded_marks = DiscardedMarksOf(context.stream, confirm->consumer);
  }
  if (added && (!acts || !room || IsBlank(context.stream))) {
    state_.streams.erase(entry);
    return outcome;
  }
  if (dormant) EndDormancy(state_, entry->first);
  ReckonStream(state_, entry->first, entry->second);
  return outcome;
}

void Ledger::Salvage(const NewEra& era) {
  EndMigration();
  core::Salvage(state_, era);
}

bool Ledger::SkipTo(ByteView snapshot) {
  Ledger later;
  if (state_.disputed_since == 0 || !later.Replace(snapshot) || !MaySkipTo(state_, later.state())) {
    return false;
  }
  core::SkipTo(state_, later.state());
  return true;
}

Bytes Ledger::Snapshot() const {
  if (earlier_) return earlier_->Snapshot();
  Bytes snapshot{kLedgerFormat};
  // Growing would copy it, and touch twice the memory.
  snapshot.reserve(state_.replicated_bytes() / kSnapshotCopies);
  codec::Writer(snapshot).Write(state_.index);
  codec::Writer(snapshot).Write(state_.lent_bytes());
  codec::Writer(snapshot).Write(state_);
  return snapshot;
}

// The index comes first in every format, so a snapshot that is not needed costs nothing.
bool Ledger::HasReached(ByteView snapshot) const {
  codec::Reader head(snapshot);
  const auto [format, index] = head.Next<std::pair<std::byte, LogIndex>>();
  return head.ok() && format <= kLedgerFormat && index <= state_.index;
}

Result<bool> Ledger::Restore(ByteView snapshot) {
  if (HasReached(snapshot)) return false;
  return Replace(snapshot).map([] { return true; });
}

Result<Ledger::Arrival> Ledger::RestoreWitness(ByteView snapshot) {
  if (HasReached(snapshot)) return Arrival::kNone;
  const LogIndex index = migrating() ? 0 : state_.index;
  const FoundingId founding = state_.founding();
  return Exchange(snapshot).map([&](const Bytes& own) {
    if (index == 0 || state_.disputed_since != index || state_.founding() != founding)
      return Arrival::kTaken;
    const Overview later = state_;  // NOLINT(cppcoreguidelines-slicing): the steps are not wanted.
    Check(Unpack(own).has_value(), "a ledger's own snapshot can be read");
    core::SkipTo(state_, later);
    return Arrival::kTied;
  });
}

Status Ledger::Replace(ByteView snapshot) {
  return Exchange(snapshot).map([](const Bytes& /*old*/) {});
}

// There is no room for two states, so the old one waits encoded, in case the new one is bad.
Result<Bytes> Ledger::Exchange(ByteView snapshot) {
  Bytes old = Snapshot();
  const Status taken = Unpack(snapshot);
  if (taken) return old;
  Check(Unpack(old).has_value(), "a ledger's own snapshot can be read");
  return Fail(taken.error());
}

Status Ledger::Unpack(ByteView snapshot) {
  const Overview before = std::exchange<Overview>(state_, {});
  state_ = {};
  earlier_.reset();
  if (const auto lent = on_loan_ ? LoanOf(snapshot) : std::nullopt) on_loan_(*lent);
  if (snapshot.empty() || snapshot[0] != kLedgerFormat) {
    return migration_(snapshot).map([this](std::unique_ptr<EarlierLedger> earlier) {
      earlier_ = std::move(earlier);
      state_ = earlier_->Converted();
    });
  }
  codec::Reader head(snapshot);
  std::ignore = head.Next<SnapshotHead>();
  return Decode<State>(head.rest()).map([&](State&& state) {
    state_ = std::move(state);
    if (on_steps_known_ && GoesOnFrom(state_, before)) on_steps_known_();
    RebuildLookups(state_);
  });
}

Ledger Ledger::Copy() const {
  if (on_loan_) on_loan_(2 * state_.lent_bytes());
  Ledger copy(migration_);
  Check(copy.Unpack(Snapshot()).has_value(), "a ledger's own snapshot can be read");
  return copy;
}

}  // namespace sluice::core
