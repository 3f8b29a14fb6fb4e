#include "node/leader/fill_clocks.h"

#include <algorithm>
#include <ranges>

#include "node/leader/passed_over.h"
#include "node/timeouts.h"

namespace sluice::node {
namespace {

auto MissingRanks(const core::StagedStep& staged) {
  return std::views::iota(Rank{0}, staged.declaration().participants) |
         std::views::filter([&staged](Rank rank) { return staged.sealed.Lacks(rank); });
}

bool Renews(const core::Writers& writers, Rank rank) {
  const auto [page, lease] = writers.leases.Locate(rank);
  return lease != nullptr && lease->state == core::Attachment::kAttached &&
         lease->token != Token{} &&
         page->sessions[lease->session] != core::NobodyFor(lease->token) &&
         !writers.lost.contains(rank);
}

// Not if that was before the stream was reopened, by a job whose ranks may open in turn.
bool HasClosed(const core::Stream& stream, Rank rank) {
  const core::Leases::Entry* const lease = stream.writers.leases.Locate(rank).second;
  return lease != nullptr && lease->state == core::Attachment::kClosed &&
         lease->opened_at >= stream.ending.reopened_at;
}

}  // namespace

void FillClocks::Inherit(const std::vector<wire::Clocks::Fill>& clocks, Duration read_at) {
  for (const auto& [generation, progress, quiet, age, awaited, quiet_ranks] : clocks) {
    Fill& fill = fills_[generation] = {progress, read_at - quiet, read_at - age, read_at - awaited};
    for (const auto& [rank, own] : quiet_ranks) fill.begun[rank] = read_at - own;
  }
}

std::vector<wire::Clocks::Fill> FillClocks::Read() {
  std::vector<wire::Clocks::Fill> clocks;
  for (auto& [generation, fill] : fills_) {
    const core::StagedStep& staged = state_.steps.at(generation);
    if (staged.fill.expired || now_ - fill.declared_at < kWorthTelling) continue;
    const bool runs = staged.room.reservation && now_ - fill.since >= kWorthTelling;
    clocks.push_back({generation, fill.progress, runs ? QuietOf(staged, fill) : Duration(),
                      now_ - fill.declared_at, now_ - fill.awaited_since});
    const core::Stream& stream = state_.streams.at(staged.stream);
    for (const auto& [rank, since] : fill.begun) {
      if (now_ - since < kWorthTelling) continue;
      clocks.back().quiet_ranks.emplace_back(rank, QuietOf(stream, fill, rank, since));
    }
  }
  return clocks;
}

void FillClocks::Hear(const wire::Heartbeat& heartbeat) {
  for (const auto& [writer, step] : heartbeat.putting) putting_[writer] = {step, now_};
  for (wire::HoldUp report : heartbeat.held_up) {
    constexpr Timeout kLongest = std::chrono::years(1);
    report.window = std::clamp(report.window, Timeout(), kLongest);
    report.held = std::clamp(report.held, Timeout(), report.window);
    report.paused = std::clamp(report.paused, Timeout(), kLongest);
    hold_ups_[report.writer].push_back({report, now_});
  }
  for (const Generation generation : heartbeat.receiving) {
    if (const auto fill = fills_.find(generation); fill != fills_.end()) fill->second.since = now_;
  }
}

void FillClocks::OnChanges(const core::Changes& changes) {
  // A script's put may be over before its client has sent any ping.
  for (const auto& [generation, progress] : changes.progress) {
    if (progress.ranks.empty()) continue;
    const core::StagedStep* const put = state_.FindStep(generation);
    const core::Stream* const stream =
        state_.FindStream(put != nullptr ? put->stream : progress.freed.value().stream);
    if (stream == nullptr) continue;
    const std::set<Step>& unfinished = stream->steps.unfinished;
    for (auto step =
             unfinished.lower_bound(put != nullptr ? put->step : progress.freed.value().step);
         step != unfinished.end(); ++step) {
      const core::StagedStep& staged = *state_.FindLive(*stream, *step);
      if (staged.generation != generation && staged.contents.puts.empty()) break;
      std::map<Rank, Duration>& begun = Watch(staged).begun;
      for (const Rank rank : progress.ranks) {
        if (!staged.sealed.Lacks(rank)) {
          begun.erase(rank);
        } else if (staged.generation == generation || begun.contains(rank)) {
          begun[rank] = now_;
        }
      }
    }
  }
  for (const Generation generation : changes.steps) {
    const auto watched = fills_.find(generation);
    const core::StagedStep* const staged =
        watched != fills_.end() ? state_.FindStep(generation) : nullptr;
    if (staged == nullptr) continue;
    Fill& fill = watched->second;
    const std::optional<Rank> was_late = std::exchange(fill.late, staged->fill.late);
    if (!was_late || was_late == fill.late) continue;
    if (const auto own = fill.begun.find(*was_late); own != fill.begun.end()) own->second = now_;
  }
}

FillClocks::Fill& FillClocks::Watch(const core::StagedStep& staged) {
  Fill& fill = fills_.try_emplace(staged.generation, Fill{staged.fill.progress, now_, now_, now_})
                   .first->second;
  fill.some_sealed = staged.sealed.count > 0;
  if (std::exchange(fill.knows_begun, true)) return fill;
  fill.late = staged.fill.late;
  fill.step = staged.step;
  for (const core::Put& put : staged.contents.puts) {
    if (staged.sealed.Lacks(put.participant)) fill.begun.try_emplace(put.participant, now_);
  }
  return fill;
}

void FillClocks::ReviewSteps(Commands& commands) {
  std::erase_if(fills_, [this](const auto& entry) {
    const core::StagedStep* const staged = state_.FindStep(entry.first);
    return staged == nullptr || staged->complete();
  });
  const auto step_of = [this](Token writer) {
    const auto heard = putting_.find(writer);
    const auto held = hold_ups_.find(writer);
    if (heard != putting_.end()) return heard->second.step;
    return held != hold_ups_.end() ? held->second.back().report.step : 0;
  };
  for (const auto& [generation, staged] : state_.steps) {
    if (staged.complete()) continue;
    Fill& fill = Watch(staged);
    if (std::exchange(fill.progress, staged.fill.progress) != staged.fill.progress) {
      fill.since = now_;
    }
    if (!reviewed_) fill.not_before = now_ + Timeouts(state_).writer_lease;
    if (staged.fill.expired && IsPassedOver(state_, staged, step_of)) {
      const core::Abort abort{staged.step, staged.declared_at, /*unasked=*/true};
      commands.emplace_back(core::StreamCommand{staged.stream, staged.epoch, abort});
    } else if (!staged.fill.expired && Overdue(staged, fill)) {
      commands.emplace_back(core::StepCommand{generation, core::Expire{staged.fill.progress}});
    }
  }
  reviewed_ = true;
}

bool FillClocks::Overdue(const core::StagedStep& staged, Fill& fill) const {
  // A step with a late rank expires once the other ranks' puts have paused for this long.
  constexpr Duration kLull = 500ms;
  if (staged.fill.late && now_ - fill.since >= kLull) return true;
  return staged.room.reservation && IsTooLong(staged, fill, now_ - fill.since) &&
         IsTooLong(staged, fill, QuietOf(staged, fill));
}

bool FillClocks::IsTooLong(const core::StagedStep& staged, const Fill& fill, Duration quiet) const {
  const Duration timeout = staged.declaration().fill_timeout;
  return quiet >= timeout &&
         (now_ >= fill.not_before || quiet >= timeout + kLongOverdue + Timeouts(state_).slack);
}

Duration FillClocks::QuietOf(const core::StagedStep& staged, Fill& fill) const {
  const core::Stream& stream = state_.streams.at(staged.stream);
  const Duration lately = Timeouts(state_).suspect;
  CreditHoldUps(staged, fill);
  Duration earliest = now_;
  Duration longest{};
  for (const Rank rank : MissingRanks(staged)) {
    const std::optional<Duration> put_at = PutAt(stream, staged, rank);
    const Duration since = std::max(fill.since, put_at.value_or(fill.since));
    earliest = std::min(earliest, since);
    if (put_at > now_ - lately) continue;  // It may still be putting.
    longest = std::max(longest, QuietOf(stream, fill, rank, since));
    if (longest == now_ - fill.since) return longest;
  }
  fill.since = earliest;
  return longest;
}

Duration FillClocks::QuietOf(const core::Stream& stream, const Fill& fill, Rank rank,
                             Duration since) const {
  if (!Renews(stream.writers, rank)) return now_ - since;
  const Waits& own =
      fill.some_sealed || fill.begun.contains(rank) ? fill.of_attended : fill.of_held;
  const Waits& waits = fill.held.contains(rank) ? own : fill.of_all;
  const Duration until = std::min(waits.since.value_or(now_), KnownUntil(stream, fill.step, rank));
  return waits.standstill.RanBetween(since, std::max(since, until));
}

Duration FillClocks::KnownUntil(const core::Stream& stream, Step step, Rank rank) const {
  const auto [page, writer] = stream.writers.leases.Locate(rank);
  const std::optional<LastWord> word = last_word_of_(page->sessions[writer->session]);
  if (!word) return now_;
  const auto put = putting_.find(writer->token);
  const bool was_putting =
      put != putting_.end() && put->second.step <= step && put->second.heard_at >= word->at;
  return word->is_busy || was_putting ? word->at : now_;
}

std::optional<Duration> FillClocks::PutAt(const core::Stream& stream,
                                          const core::StagedStep& staged, Rank rank) const {
  const auto heard_at = [&](Token writer) -> std::optional<Duration> {
    const auto heard = putting_.find(writer);
    if (heard == putting_.end() || heard->second.step > staged.step) return std::nullopt;
    return heard->second.heard_at;
  };
  const core::Leases::Entry* const lease = stream.writers.leases.Locate(rank).second;
  return std::max(lease != nullptr ? heard_at(lease->token) : std::nullopt,
                  heard_at(core::TokenWithoutLease(staged.stream, rank)));
}

void FillClocks::CreditHoldUps(const core::StagedStep& staged, Fill& fill) const {
  fill.of_all.since = fill.of_attended.since = fill.of_held.since = std::nullopt;
  if (hold_ups_.empty()) return;
  // A program that has not asked for so long may be the one that hangs, or be waiting for that.
  const auto is_recent = [&](Timeout since) {
    return since != kForever && since <= staged.declaration().fill_timeout;
  };
  const core::Leases& leases = state_.streams.at(staged.stream).writers.leases;
  leases.ForEachAttached([&](Rank rank, const core::Leases::Entry& writer, SessionId session) {
    const auto found = staged.sealed.Lacks(rank) ? hold_ups_.find(writer.token) : hold_ups_.end();
    if (found == hold_ups_.end()) return;
    for (const auto& [report, heard_at] : found->second) {
      if (report.step > staged.step || heard_at < fill.credited_at) continue;
      fill.held.insert(rank);
      if (report.unattended == Timeout())
        fill.of_attended.standstill.Note(heard_at - report.window, heard_at, report.held);
      if (is_recent(report.unattended))
        fill.of_held.standstill.Note(heard_at - report.window, heard_at, report.held);
      if (is_recent(report.unawaited))
        fill.of_all.standstill.Note(heard_at - report.window, heard_at, report.held);
    }
    const auto& [last, heard_at] = found->second.back();
    const std::optional<LastWord> word = last_word_of_(session);
    if (!last.goes_on || last.step > staged.step) return;
    // Renewals may overtake each other.
    if ((word ? word->at : now_) - heard_at >= Timeouts(state_).suspect) return;
    fill.held.insert(rank);
    const Duration since = heard_at - last.paused;
    if (is_recent(last.unattended))
      fill.of_held.since = std::min(fill.of_held.since.value_or(since), since);
    if (last.unattended == Timeout())
      fill.of_attended.since = std::min(fill.of_attended.since.value_or(since), since);
    if (is_recent(last.unawaited))
      fill.of_all.since = std::min(fill.of_all.since.value_or(since), since);
  });
  fill.credited_at = now_;
}

void FillClocks::ReviewRanks(const LostRanks& lost, const CouldBeHeard& could_be_heard,
                             Commands& commands) {
  for (auto& [generation, fill] : fills_) {
    const core::StagedStep& staged = state_.steps.at(generation);
    // The ranks that fill an imported step are not the stream's writers.
    if (staged.origin || staged.epoch != state_.streams.at(staged.stream).epoch()) continue;
    if (staged.room.reservation && !staged.fill.expired) CreditHoldUps(staged, fill);
    const auto own = lost.find(staged.stream);
    std::optional<Rank> late;
    if (own != lost.end()) late = LateByLoss(staged, fill, own->second);
    if (const auto begun = LateAfterBeginning(staged, fill, could_be_heard); !late) late = begun;
    if (const auto closed = LateAfterClosing(staged, fill); !late) late = closed;
    if (!late || staged.fill.late) continue;
    commands.emplace_back(core::StepCommand{generation, core::SetLate{*late, staged.fill.returns}});
  }
  ForgetOldReports();
}

std::optional<Rank> FillClocks::LateByLoss(const core::StagedStep& staged, Fill& fill,
                                           const std::vector<LostRank>& lost) const {
  const LogIndex newest_open = staged.authors.newest_open;
  std::optional<Rank> late;
  for (const auto& [rank, heard_at, heard_in] : lost) {
    if (!staged.sealed.Lacks(rank)) continue;
    // If it returns, it has its whole time again.
    if (const auto begun = fill.begun.find(rank); begun != fill.begun.end()) begun->second = now_;
    const bool of_its_job = newest_open != 0 && newest_open <= heard_in;
    const Duration since = of_its_job ? heard_at : std::max(heard_at, fill.declared_at);
    if (!late && now_ - since >= staged.declaration().fill_timeout) late = rank;
    if (late && fill.begun.empty()) break;
  }
  return late;
}

std::optional<Rank> FillClocks::LateAfterBeginning(const core::StagedStep& staged, Fill& fill,
                                                   const CouldBeHeard& could_be_heard) const {
  const core::Stream& stream = state_.streams.at(staged.stream);
  const bool runs = staged.has_room() && !staged.fill.expired;
  std::optional<Rank> late;
  for (auto& [rank, since] : fill.begun) {
    since = runs ? std::max(since, PutAt(stream, staged, rank).value_or(since)) : now_;
    if (!late && IsTooLong(staged, fill, QuietOf(stream, fill, rank, since)) &&
        could_be_heard(since)) {
      late = rank;
    }
  }
  return late;
}

std::optional<Rank> FillClocks::LateAfterClosing(const core::StagedStep& staged, Fill& fill) const {
  const core::Stream& stream = state_.streams.at(staged.stream);
  // A program that opens its ranks in turn may be waiting for room with another.
  if (staged.fill.expired || staged.fill.late || (!staged.has_room() && stream.HasLiveWriter())) {
    fill.awaited_since = now_;
  }
  if (stream.writers.closed == 0) return std::nullopt;
  if (!IsTooLong(staged, fill, now_ - fill.awaited_since)) return std::nullopt;
  const Duration lately =
      std::max<Duration>(staged.declaration().fill_timeout, Timeouts(state_).suspect);
  std::optional<Rank> late;
  for (const Rank rank : MissingRanks(staged)) {
    const bool puts = PutAt(stream, staged, rank) > now_ - lately;
    if (puts && !staged.has_room()) {
      fill.awaited_since = now_;
      return std::nullopt;
    }
    const bool has_own_clock = staged.has_room() && fill.begun.contains(rank);
    if (!late && !puts && !has_own_clock && HasClosed(stream, rank)) late = rank;
  }
  return late;
}

void FillClocks::ForgetOldReports() {
  Duration longest = 1min;  // No lease outlasts that without a renewal.
  for (const auto& [name, stream] : state_.streams) {
    longest = std::max<Duration>(longest, stream.newest.fill_timeout);
  }
  for (const Generation generation : std::views::keys(fills_)) {
    longest = std::max<Duration>(longest, state_.steps.at(generation).declaration().fill_timeout);
  }
  erase_if(putting_, [&](const auto& entry) { return now_ - entry.second.heard_at > longest; });
  erase_if(hold_ups_, [&](auto& entry) {
    std::vector<HoldUp>& reports = entry.second;
    reports.erase(reports.begin(), reports.end() - 1);
    return !reports.back().report.goes_on || now_ - reports.back().heard_at > longest;
  });
}

}  // namespace sluice::node
