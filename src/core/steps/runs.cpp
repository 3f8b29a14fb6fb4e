#include "core/steps/runs.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include <boost/algorithm/string/split.hpp>

#include "base/text.h"
#include "core/budget/reckoning.h"
#include "core/steps/verdicts.h"
#include "core/streams/roster.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// For another process of the run to open a rank, or another script to put it.
constexpr Timeout kPatienceForProcess = 5s;
// For another thread of an unnamed client to open one.
constexpr Timeout kPatienceForThread = 1s;

// Of Writers::fenced, for one rank. The earliest are kept, and the latest.
constexpr Rank kMostFenced = 64;

// Of a joint name, such as runs:first|second.
constexpr std::string_view kJoint = "runs:";
constexpr char kBetweenRuns = '|';

std::set<std::string> RunsIn(std::string_view name) {
  if (!name.starts_with(kJoint)) return {std::string(name)};
  std::set<std::string> runs;
  return boost::split(runs, name.substr(kJoint.size()), [](char c) { return c == kBetweenRuns; });
}

// Empty unless it is a script whose own run has begun a later step.
std::string JointName(const State& state, const Stream& stream, const StagedStep& staged,
                      const Putter& putter) {
  const auto is_own = [&](Step step) {
    const StagedStep& later = *state.FindLive(stream, step);
    return !IsUntouched(later) && later.authors.run.name == ActingIn(&later, putter).run;
  };
  const std::set<Step>& unfinished = stream.steps.unfinished;
  if (putter.opened_at != 0 || putter.unnamed ||
      std::none_of(unfinished.upper_bound(staged.step), unfinished.end(), is_own)) {
    return {};
  }
  std::set<std::string> runs = RunsIn(putter.run);
  runs.merge(RunsIn(staged.authors.run.name));
  std::string name = fmt::format("{}{}", kJoint, fmt::join(runs, std::string(1, kBetweenRuns)));
  return CheckRunName(name) && RunsIn(name) == runs ? name : "";
}

std::map<Rank, WriterLease> FencedOf(const Writers& writers, Rank rank) {
  std::map<Rank, WriterLease> found;
  if (writers.fenced.empty()) return found;
  const std::uint64_t end =
      std::uint64_t{writers.fenced.pages.rbegin()->first} + Leases::kPageRanks;
  for (std::uint64_t next = rank % kMaxRanks; next < end; next += kMaxRanks) {
    const auto place = static_cast<Rank>(next);
    if (auto lease = writers.fenced.Find(place)) found.emplace(place, *std::move(lease));
  }
  return found;
}

// The first lease of a run that `is_wanted` names, for which `fits(rank, entry)` holds.
std::optional<WriterLease> FindLease(const Leases& leases, const auto& is_wanted,
                                     const auto& fits) {
  for (const auto& [first, page] : leases.pages) {
    if (std::ranges::none_of(page.runs, is_wanted, &RunName::name)) continue;
    for (const Leases::Entry& entry : page.entries) {
      if (is_wanted(page.runs[entry.run].name) && fits(first + entry.place, entry))
        return page.LeaseOf(entry);
    }
  }
  return std::nullopt;
}

bool HasOpened(const Stream& stream, const Putter& putter, Rank rank) {
  const auto [page, entry] = stream.writers.leases.Locate(rank);
  return entry != nullptr && page->runs[entry->run].name == putter.run;
}

bool HasOpenedEveryPart(const Stream& stream, const StagedStep& staged, const Putter& putter) {
  const auto has_opened = [&](Rank rank) { return HasOpened(stream, putter, rank); };
  return std::ranges::all_of(staged.contents.puts, has_opened, &Put::participant) &&
         std::ranges::all_of(staged.sealed.Members(), has_opened);
}

bool MayInherit(const StagedStep& staged, const Putter& putter) {
  return putter.unnamed && !putter.unnamed_script && staged.authors.run.unnamed &&
         !staged.authors.rivalled && !IsMixed(staged);
}

bool IsOneProcess(const WriterLease& one, const WriterLease& other) {
  return one.session == other.session ||
         (one.process != 0 && one.process == other.process && one.host == other.host);
}

Objection NeedsName(const StagedStep& staged, const std::string& why, Timeout patience = {}) {
  std::string message = fmt::format(
      "{} needs a run's name, since {}. Start the whole launch, or the script that makes these "
      "puts, with `sluice run -- COMMAND`. A program that fills a step through several clients "
      "must give all their writers the same option `run`",
      staged.Name(), why);
  if (!IsUntouched(staged)) message += ". " + HowToGoOn(staged);
  return {{Code::kInvalidArgument, std::move(message)}, patience};
}

Objection Unrepeated(const StagedStep& staged, Rank rank, Timeout patience = {},
                     std::string_view joint_name = {}) {
  const bool rivalled = staged.authors.rivalled;
  return {{Code::kConflict,
           fmt::format("{} has a part of rank {} from another run{}, which this run has not "
                       "repeated. {}",
                       staged.Name(), rank,
                       rivalled ? " that was still alive when its rank was opened again" : "",
                       HowToGoOn(staged, joint_name))},
          patience};
}

// The nearest step that the rank has sealed for its own run was checked in the same way.
std::optional<Objection> ObjectionToSkip(const State& state, const Stream& stream, Step step,
                                         const Putter& putter) {
  const StagedStep* skipped = nullptr;
  const std::set<Step>& unfinished = stream.steps.unfinished;
  for (auto next = unfinished.lower_bound(step); next != unfinished.begin();) {
    const StagedStep& staged = *state.FindLive(stream, *--next);
    if (staged.origin || staged.epoch != stream.epoch()) continue;
    if (HasAll(staged, putter.run) && HasSealed(staged, putter.rank)) break;
    if (Owes(staged, putter.run, putter.rank) && !MayInherit(staged, putter)) skipped = &staged;
  }
  if (skipped == nullptr) return std::nullopt;
  // A job may begin while the one before it finishes its last step.
  const auto is_taken = [&](Rank rank) { return HasOpened(stream, putter, rank); };
  const bool is_stuck = IsOverdue(*skipped) || skipped->sealed.Lacks(putter.rank) ||
                        std::ranges::any_of(skipped->sealed.FirstAbsent(), is_taken);
  return Unrepeated(*skipped, putter.rank,
                    is_stuck ? Timeout() : skipped->declaration().fill_timeout);
}

// A writer that opened before the putter did may be of the dead process that this one replaces.
std::optional<Objection> ObjectionToFirstPut(const Stream& stream, const StagedStep& staged,
                                             const Putter& putter) {
  const std::optional<WriterLease> other = FindLease(
      stream.writers.leases, [&](const std::string& run) { return run != putter.run; },
      [&](Rank rank, const Leases::Entry& writer) {
        return rank < staged.declaration().participants && writer.opened_at > putter.opened_at &&
               writer.state == Attachment::kAttached && writer.token != Token{} &&
               !stream.writers.lost.contains(rank);
      });
  if (!other || putter.opened_at == 0) return std::nullopt;
  return NeedsName(staged, Describe(*other) + " has opened another of its ranks");
}

std::optional<Objection> ObjectionToHeir(const Stream& stream, const StagedStep& staged) {
  const std::optional<WriterLease> earlier = FindLease(
      stream.writers.fenced, [&](const std::string& run) { return run == staged.authors.run.name; },
      [](Rank /*place*/, const Leases::Entry& /*writer*/) { return true; });
  if (!earlier) return std::nullopt;
  return Objection{
      {Code::kNotYet,
       fmt::format("{} waits until its earlier writer, {}, has ended, since this one may be a "
                   "second copy of the model. If it replaces that one, end that process, or detach "
                   "that writer if it is this program's own",
                   staged.Name(), Describe(*earlier))},
      kPatienceForProcess};
}

std::optional<Objection> ObjectionToNewcomer(const State& state, const Stream& stream,
                                             const StagedStep& staged, const Putter& putter) {
  if (putter.unnamed && !HasOpenedEveryPart(stream, staged, putter)) {
    return NeedsName(staged, "another process or client has put a part of it", kPatienceForThread);
  }
  if (MayInherit(staged, putter)) return ObjectionToHeir(stream, staged);
  const bool may_mix = HasAllButShared(staged, putter.run) ||
                       (putter.only_fixed && putter.opened_at != 0 && !staged.authors.rivalled);
  if (may_mix) return std::nullopt;
  const auto unrepeated = [&](Rank rank, Timeout patience) {
    return Unrepeated(staged, rank, patience, JointName(state, stream, staged, putter));
  };
  if (Owes(staged, putter.run, putter.rank)) return unrepeated(putter.rank, {});
  const Rank rank = FirstRankThatOwes(staged, putter.run);
  if (!HasOpened(stream, putter, rank)) return unrepeated(rank, kPatienceForProcess);
  const WriterLease owing = stream.writers.leases.at(rank);
  if (putter.opened_at != 0 && IsOneProcess(owing, stream.writers.leases.at(putter.rank))) {
    if (!staged.authors.rivalled) return std::nullopt;
    return Unrepeated(staged, rank);
  }
  const bool runs = owing.renewed() && !stream.writers.lost.contains(rank);
  const Timeout fill_timeout = staged.declaration().fill_timeout;
  return Unrepeated(staged, rank, std::max(kPatienceForProcess, runs ? fill_timeout : Timeout()));
}

void HandOver(State& state, StagedStep& staged, const Putter& putter) {
  staged.authors.run = {std::string(putter.run), putter.unnamed};
  staged.authors.rivalled = false;
  staged.repeats.runs.clear();
  ReckonStep(state, staged);
}

}  // namespace

Status CheckRunName(const std::string& name) {
  return name.empty() ? Status() : CheckName("run", name);
}

void NoteSuccession(Stream& stream, const SetWriter& open) {
  Writers& writers = stream.writers;
  const Rank rank = open.participant;
  for (const auto& [place, earlier] : FencedOf(writers, rank)) {
    if (earlier.run.name == open.run.name) writers.fenced.Erase(place);
  }
  const std::optional<WriterLease> holder = writers.leases.Find(rank);
  if (!holder || !holder->run.unnamed || holder->run.name == open.run.name || !holder->renewed() ||
      writers.lost.contains(rank)) {
    return;
  }
  Rank place = rank;
  while (place / kMaxRanks + 1 < kMostFenced && writers.fenced.Find(place)) place += kMaxRanks;
  writers.fenced.Set(place, *holder);
}

// That it was alive outlasts it, since its error is about to end it.
void NoteFateOfFenced(State& state, Stream& stream, Rank rank, Token token, bool alive) {
  for (const auto& [place, earlier] : FencedOf(stream.writers, rank)) {
    if (earlier.token != token) continue;
    stream.writers.fenced.Erase(place);
    if (!alive) continue;
    for (const Step step : stream.steps.unfinished) {
      Authors& authors = state.FindLive(stream, step)->authors;
      authors.rivalled = authors.rivalled || authors.run.name == earlier.run.name;
    }
  }
}

Putter PutterOf(const Stream& stream, Rank rank, const Author& author) {
  const auto [page, entry] = stream.writers.leases.Locate(rank);
  if (author.tenure == 0 || entry == nullptr || entry->token == Token{}) {
    return {rank, author.run, author.unnamed, author.unnamed && author.tenure == 0};
  }
  const RunName& run = page->runs[entry->run];
  return {rank, run.name, run.unnamed, /*unnamed_script=*/false, entry->opened_at};
}

Putter ActingIn(const StagedStep* staged, Putter putter) {
  if (staged == nullptr || putter.opened_at != 0 || !putter.run.starts_with(kJoint) ||
      IsUntouched(*staged)) {
    return putter;
  }
  const std::string& own = staged->authors.run.name;
  if (std::ranges::includes(RunsIn(putter.run), RunsIn(own))) putter.run = own;
  return putter;
}

std::optional<Objection> ObjectionTo(const State& state, const Stream& stream, Step step,
                                     const Putter& putter) {
  // Scripts take no ranks, so those of several runs may each fill their own steps of one stream.
  if (putter.opened_at != 0) {
    if (auto skip = ObjectionToSkip(state, stream, step, putter)) return skip;
  }
  const StagedStep* const staged = state.FindLive(stream, step);
  if (staged == nullptr) return std::nullopt;
  const bool has_one_rank = staged->declaration().participants == 1;
  if (putter.unnamed_script) {
    if (has_one_rank && (IsUntouched(*staged) || HasAll(*staged, putter.run))) return std::nullopt;
    return NeedsName(*staged, "this command puts only a part of it");
  }
  if (IsUntouched(*staged)) {
    if (!putter.unnamed || has_one_rank) return std::nullopt;
    return ObjectionToFirstPut(stream, *staged, putter);
  }
  if (HasAll(*staged, putter.run)) return std::nullopt;
  std::optional<Objection> objection = ObjectionToNewcomer(state, stream, *staged, putter);
  if (objection) objection->progress = CountRepeated(*staged, putter.run);
  return objection;
}

Status CheckRepeat(const StagedStep& staged, const Putter& putter, const RunsPart& part) {
  if (!part.seal || MayInherit(staged, putter) ||
      !OwesPut(staged, putter.run, putter.rank, part.put))
    return {};
  return Fail(Unrepeated(staged, putter.rank).refusal);
}

Status CheckSharedGiven(const StagedStep& staged, const Putter& putter, const RunsPart& part) {
  const std::optional<std::uint32_t> array = SharedLeftOwed(staged, putter.run, part);
  if (!array || MayInherit(staged, putter)) return {};
  return Fail(Code::kConflict,
              "{} has the shared array {} from another run, which this run has not repeated. {}",
              staged.Name(), Quoted(staged.declaration().arrays[*array].name), HowToGoOn(staged));
}

void NoteAuthor(State& state, StagedStep& staged, const Putter& putter) {
  if (!HasAll(staged, putter.run) && !MayInherit(staged, putter)) {
    CountRunsApart(staged);
    ReckonStep(state, staged);
  } else if (putter.run != staged.authors.run.name) {
    HandOver(state, staged, putter);
  }
}

// A repeat does not take the step from a run that may yet finish it.
void NoteRepeat(State& state, StagedStep& staged, const Putter& putter, const RunsPart& part) {
  if (putter.unnamed_script && staged.declaration().participants > 1) return;
  if (putter.run != staged.authors.run.name) CountRunsApart(staged);
  NoteRunHas(state, staged, putter.run, part);
  if (IsMixed(staged) && HasAll(staged, putter.run)) HandOver(state, staged, putter);
}

std::string HowToGoOn(const StagedStep& staged, std::string_view joint_name) {
  const std::string stream = ShellWord(staged.stream);
  const std::string accept =
      IsMixed(staged) ? fmt::format(
                            "accept both runs' parts with `sluice put {} {} "
                            "--participant 0 --offset 0 /dev/null`, given no name, and then ",
                            stream, staged.step)
                      : "";
  return fmt::format(
      "To continue the run that began the step, {}use `sluice run --name {} -- COMMAND`. To put "
      "the step anew, rewind first with `sluice rewind {} {}`. To go on without it, abort it. A "
      "second copy of a model needs a stream of its own. The ranks of one launch need one name, so "
      "`sluice run` goes before `srun` or `mpiexec`",
      accept, ShellWord(joint_name.empty() ? staged.authors.run.name : joint_name), stream,
      staged.step);
}

}  // namespace sluice::core
