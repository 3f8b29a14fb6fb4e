#include "core/steps/runs.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/text.h"
#include "core/budget/reckoning.h"
#include "core/steps/repeats.h"
#include "core/streams/roster.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// What the rules need to know of a put's writer. Every commit makes one, so it copies no name.
struct Putter {
  std::string_view run;  // Empty unless it counts for the step.
  std::uint32_t launched = 0;
  SessionId session{};
  LogIndex opened_at = 0;  // 0 without a lease.
};

std::string_view NameThatCounts(const RunName& run, const StagedStep& staged) {
  const bool counts = run.given() || run.launched >= staged.declaration().participants;
  return counts ? std::string_view(run.name) : "";
}

bool IsOfJob(std::string_view run) { return run.starts_with(kScriptOfJob); }

Putter ScriptOf(std::string_view run, const StagedStep& staged) {
  if (run.starts_with(kScriptOfTask)) return {};
  if (!IsOfJob(run)) return {run};
  const std::string& first = staged.authors.run.name;
  return {first.empty() || IsOfJob(first) ? run : "", kMaxRanks};
}

Putter PutterOf(const Stream& stream, const StagedStep& staged, Rank rank, const Author& author) {
  const auto [page, entry] = stream.writers.leases.Locate(rank);
  if (author.tenure == 0 || entry == nullptr) return ScriptOf(author.run, staged);
  const RunName& run = page->runs[entry->run];
  return {NameThatCounts(run, staged), run.launched, page->sessions[entry->session],
          entry->opened_at};
}

// Of Writers::fenced, for one rank. Any of those that is alive speaks for the ones left out.
constexpr Rank kMostFenced = 64;

Rank RankAt(Rank place) { return place % kMaxRanks; }

std::map<Rank, WriterLease> FencedOf(const Writers& writers, Rank rank) {
  std::map<Rank, WriterLease> found;
  if (writers.fenced.empty()) return found;
  const std::uint64_t end =
      std::uint64_t{writers.fenced.pages.rbegin()->first} + Leases::kPageRanks;
  for (std::uint64_t next = RankAt(rank); next < end; next += kMaxRanks) {
    const auto place = static_cast<Rank>(next);
    if (auto lease = writers.fenced.Find(place)) found.emplace(place, *std::move(lease));
  }
  return found;
}

void AddFenced(Writers& writers, Rank rank, const WriterLease& lease) {
  Rank place = rank;
  while (place / kMaxRanks + 1 < kMostFenced && writers.fenced.Find(place)) place += kMaxRanks;
  writers.fenced.Set(place, lease);
}

// Whether the opener is known to be of the same copy as the earlier writer.
bool Replaces(const SetWriter& open, const WriterLease& earlier) {
  return earlier.session == open.session || (open.run.given() && open.run.name == earlier.run.name);
}

bool IsUntouched(const StagedStep& staged) {
  return staged.contents.puts.empty() && staged.sealed.count == 0 && staged.contents.shared.empty();
}

// Whether the put leaves the step of one copy of the model, or cannot help to finish it.
bool IsSafeInClash(const Clash& clash, const StagedStep& staged, const Putter& putter) {
  const Authors& authors = staged.authors;
  // The other ranks go on, for a step that needs the disputed one to be started again.
  if (std::max(putter.opened_at, authors.newest_open) < clash.fenced_at &&
      staged.sealed.Lacks(static_cast<Rank>(clash.ranks.End() - 1))) {
    return true;
  }
  // One launch can hold both copies, so its name tells them apart only if the first has another.
  const bool of_run = authors.all_of_run && IsSameRun(putter.run, authors.run.name) &&
                      (authors.run.given() || !IsSameRun(putter.run, clash.first_run));
  return of_run || putter.session == authors.session;
}

// Whether the step stays of one copy, even if the writer that the putter fenced is of another.
bool NeedsNoVerdict(const WriterLease& fenced, const StagedStep& staged, const Putter& putter) {
  const Authors& authors = staged.authors;
  if (staged.declaration().participants == 1) {
    return IsUntouched(staged) || authors.session == putter.session;
  }
  const std::string_view other = NameThatCounts(fenced.run, staged);
  return !putter.run.empty() && !other.empty() && !IsSameRun(other, putter.run) &&
         (IsUntouched(staged) || (authors.all_of_run && IsSameRun(authors.run.name, putter.run)));
}

Status AwaitEndOf(const WriterLease& fenced, Rank disputed, const StagedStep& staged, Rank rank) {
  return Fail(Code::kNotYet,
              "{}: rank {} waits until {}, {}, has ended, since {} may be of a second copy of the "
              "model. If it replaces that one, end that process, or give both the same $SLUICE_RUN",
              staged.Name(), rank,
              rank == disputed ? "its earlier writer"
                               : fmt::format("the earlier writer of rank {}", disputed),
              Describe(fenced), rank == disputed ? "this one" : "the new one");
}

// Every rank's put is judged as if the fenced writers had proved to be alive.
Status CheckSafeWithoutVerdict(const Leases& fenced, const StagedStep& staged, Rank rank,
                               const Putter& putter) {
  if (fenced.empty() || IsUntouched(staged)) return {};
  std::pair<LogIndex, Rank> first(kWhenApplied, 0);
  fenced.ForEachAttached([&](Rank place, const Leases::Entry& writer, SessionId /*session*/) {
    first = std::min(first, std::pair(writer.opened_at, place));
  });
  const WriterLease earliest = fenced.at(first.second);
  Clash feared{earliest.opened_at, {}, earliest.run.name, {}};
  feared.ranks.Add(RankAt(first.second));
  if (IsSafeInClash(feared, staged, putter)) return {};
  return AwaitEndOf(earliest, RankAt(first.second), staged, rank);
}

Status CheckNoRival(const Writers& writers, const StagedStep& staged, Rank rank,
                    const Putter& putter) {
  for (const auto& [place, fenced] : FencedOf(writers, rank)) {
    if (!NeedsNoVerdict(fenced, staged, putter)) return AwaitEndOf(fenced, rank, staged, rank);
  }
  if (!writers.clash || IsUntouched(staged) || IsSafeInClash(*writers.clash, staged, putter)) {
    return CheckSafeWithoutVerdict(writers.fenced, staged, rank, putter);
  }
  return Fail(Code::kConflict,
              "{}: rank {} is refused, since the step could be half of each of two copies of a "
              "model: {}. Give each copy a stream of its own, and rewind this one. To replace a "
              "rank, end its old process first, or give both the same $SLUICE_RUN",
              staged.Name(), rank, writers.clash->evidence);
}

// A writer of the run whose lease holds.
std::optional<std::pair<Rank, WriterLease>> FindRunning(const Leases& leases, const RunName& run,
                                                        const std::set<Rank>& lost) {
  for (const auto& [first, page] : leases.pages) {
    if (std::ranges::count(page.runs, run.name, &RunName::name) == 0) continue;
    for (const Leases::Entry& entry : page.entries) {
      const Rank rank = RankAt(first + entry.place);
      if (page.runs[entry.run].name != run.name || lost.contains(rank)) continue;
      if (WriterLease lease = page.LeaseOf(entry); lease.renewed()) return {{rank, lease}};
    }
  }
  return std::nullopt;
}

// For a run with no running writer: whether one of them has gone without ending.
bool HasDied(const Leases& leases, const RunName& run) {
  return std::ranges::any_of(std::views::values(leases.pages), [&](const auto& page) {
    return std::ranges::any_of(page.entries, [&](const Leases::Entry& entry) {
      return entry.state == Attachment::kAttached && page.runs[entry.run].name == run.name;
    });
  });
}

Status CheckSameName(const Writers& writers, const StagedStep& staged, const Putter& putter) {
  const RunName& first = staged.authors.run;
  if (putter.run.empty() || first.name.empty() || IsSameRun(putter.run, first.name)) return {};
  if (IsOfJob(first.name)) return {};
  const auto refuse = [&](Code code, const std::string& why) {
    return Fail(code,
                "{} is being filled by run {}, {}, so run {} cannot put to it. Give each copy of a "
                "model a stream of its own, and all ranks of one copy the same $SLUICE_RUN",
                staged.Name(), Quoted(first.name), why, Quoted(putter.run));
  };
  auto running = FindRunning(writers.leases, first, writers.lost);
  if (!running) running = FindRunning(writers.fenced, first, {});
  if (running) {
    return refuse(Code::kNotYet, fmt::format("whose rank {} ({}) has neither ended nor been lost",
                                             running->first, Describe(running->second)));
  }
  // A script is many processes, and nothing shows that it has ended. But one launch may follow
  // another to fill the same step.
  if (!first.given() || staged.authors.run_died || HasDied(writers.leases, first)) return {};
  return refuse(Code::kConflict, "which is not overdue yet");
}

void NoteDeath(State& state, const Stream& stream, const RunName& run) {
  if (run.name.empty()) return;
  for (const Step step : stream.steps.unfinished) {
    Authors& authors = state.FindLive(stream, step)->authors;
    authors.run_died = authors.run_died || authors.run.name == run.name;
  }
}

}  // namespace

Status CheckRunName(const std::string& name) {
  return name.empty() ? Status() : CheckName("run", name);
}

void NoteSuccession(State& state, Stream& stream, const SetWriter& open) {
  Writers& writers = stream.writers;
  const Rank rank = open.participant;
  for (const auto& [place, earlier] : FencedOf(writers, rank)) {
    if (Replaces(open, earlier)) writers.fenced.Erase(place);
  }
  std::optional<WriterLease> holder = writers.leases.Find(rank);
  if (!holder || holder->session == open.session) return;
  if (writers.clash && writers.clash->ranks.Has(rank)) {
    writers.clash->ranks.Erase(rank);
    if (writers.clash->ranks.empty()) writers.clash.reset();
  }
  if (holder->state != Attachment::kAttached) return;
  if (!holder->renewed() || writers.lost.contains(rank)) {
    return NoteDeath(state, stream, holder->run);
  }
  if (Replaces(open, *holder)) return;
  holder->opened_at = state.index;
  if (writers.fenced.empty()) writers.contested.reset();  // That dispute has ended in a death.
  AddFenced(writers, rank, *holder);
}

void NoteFencedDead(State& state, Stream& stream, Rank rank, Token token) {
  for (const auto& [place, earlier] : FencedOf(stream.writers, rank)) {
    if (earlier.token != token) continue;
    stream.writers.fenced.Erase(place);
    NoteDeath(state, stream, earlier.run);
  }
}

// One live rank speaks for all: its error is about to end the others.
void NoteFencedAlive(Stream& stream, Rank rank, Token token) {
  Writers& writers = stream.writers;
  const std::map<Rank, WriterLease> fenced = FencedOf(writers, rank);
  const auto leases = std::views::values(fenced);
  const auto found = std::ranges::find(leases, token, &WriterLease::token);
  if (found == leases.end()) return;
  const WriterLease& earlier = *found;
  if (!writers.clash) {
    writers.clash = Clash{earlier.opened_at,
                          {},
                          earlier.run.name,
                          fmt::format("{} opened rank {} while {} was still running it",
                                      Describe(writers.leases.Find(rank).value_or(WriterLease{})),
                                      rank, Describe(earlier))};
  }
  Clash& clash = *writers.clash;
  for (const auto& [place, lease] : std::exchange(writers.fenced, {}).All()) {
    clash.fenced_at = std::min(clash.fenced_at, lease.opened_at);
    if (!clash.ranks.Has(RankAt(place))) clash.ranks.Add(RankAt(place));
  }
}

Status CheckOneRun(const Stream& stream, const StagedStep& staged, Rank rank,
                   const Author& author) {
  const Putter putter = PutterOf(stream, staged, rank, author);
  const Status unrivalled =
      putter.opened_at != 0 ? CheckNoRival(stream.writers, staged, rank, putter) : Status();
  return unrivalled ? CheckSameName(stream.writers, staged, putter) : unrivalled;
}

bool MayBeNamelessCopy(const Stream& stream, const StagedStep& staged, Rank rank,
                       const Author& author) {
  const Putter putter = PutterOf(stream, staged, rank, author);
  if (putter.opened_at == 0) return false;
  const auto is_like = [&](std::string_view other) {
    return putter.run.empty() ? other.empty() : IsSameRun(putter.run, other);
  };
  const std::optional<Clash>& clash = stream.writers.clash;
  if (clash && clash->ranks.Has(rank) && (putter.run.empty() || is_like(clash->first_run)))
    return true;
  return std::ranges::any_of(FencedOf(stream.writers, rank), [&](const auto& fenced) {
    return is_like(NameThatCounts(fenced.second.run, staged));
  });
}

Mixing MixingOf(const Authors& authors) {
  const bool of_many_clients = authors.newest_open != 0 && authors.session == SessionId{};
  return of_many_clients && !(authors.all_of_run && authors.run.given()) ? Mixing::kPossible
                                                                         : Mixing::kRuledOut;
}

std::string_view RunThatCounts(const Stream& stream, const StagedStep& staged, Rank rank,
                               const Author& author) {
  return PutterOf(stream, staged, rank, author).run;
}

void ForgetJobsFor(StagedStep& staged, std::string_view run) {
  if (run.empty() || IsOfJob(run) || !IsOfJob(staged.authors.run.name)) return;
  staged.authors.run = {};
  staged.repeats.runs.clear();
}

void NoteAuthor(State& state, const Stream& stream, StagedStep& staged, Rank rank,
                const Author& author) {
  const Putter putter = PutterOf(stream, staged, rank, author);
  Authors& authors = staged.authors;
  const bool same_run = IsSameRun(putter.run, authors.run.name);
  if (putter.opened_at != 0) {
    const bool first = authors.newest_open == 0;
    authors.all_of_run = !putter.run.empty() && (first || (authors.all_of_run && same_run));
    authors.session = first || authors.session == putter.session ? putter.session : SessionId{};
    authors.newest_open = std::max(authors.newest_open, putter.opened_at);
  }
  if (!putter.run.empty()) authors.run_died = false;
  // A job's name does not replace that of one of its steps, which tells more runs apart.
  const bool says_less = putter.run.size() <= authors.run.name.size() && same_run;
  if (!putter.run.empty() && !says_less) {
    authors.run = {std::string(putter.run), putter.launched};
    ReckonStep(state, staged);
  }
}

// A named run that has filled a step alone has every rank, unless some that are in use lie past it.
void EndClashIfWon(const State& state, Stream& stream, const StagedStep& complete) {
  Writers& writers = stream.writers;
  const Authors& winner = complete.authors;
  if (!writers.clash || !winner.all_of_run || winner.newest_open < writers.clash->fenced_at ||
      IsSameRun(winner.run.name, writers.clash->first_run)) {
    return;
  }
  Step ranks_in_use = writers.clash->ranks.End();
  writers.leases.ForEachAttached(
      [&](Rank rank, const Leases::Entry& /*writer*/, SessionId /*session*/) {
        if (!writers.lost.contains(rank)) ranks_in_use = std::max<Step>(ranks_in_use, rank + 1);
      });
  const auto may_be_anothers = [&](Step step) {
    const StagedStep& staged = *state.FindLive(stream, step);
    return !IsUntouched(staged) &&
           !(staged.authors.all_of_run && IsSameRun(staged.authors.run.name, winner.run.name));
  };
  if (complete.declaration().participants >= ranks_in_use &&
      std::ranges::none_of(stream.steps.unfinished, may_be_anothers)) {
    writers.clash.reset();
  }
}

}  // namespace sluice::core
