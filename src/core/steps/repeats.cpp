#include "core/steps/repeats.h"

#include <algorithm>

#include "core/budget/reckoning.h"

namespace sluice::core {
namespace {

auto FindRun(auto& repeats, const StagedStep& staged, std::string_view run) {
  return std::ranges::find(repeats.runs, run.empty() ? staged.authors.run.name : run,
                           &Repeats::Run::name);
}

// With what was done under a shorter name that stands for it.
Repeats::Run WithWholeJob(Repeats::Run run, const Repeats& repeats) {
  for (const Repeats::Run& job : repeats.runs) {
    if (job.name.size() >= run.name.size() || !IsSameRun(job.name, run.name)) continue;
    run.puts.AddAll(job.puts);
    run.seals.AddAll(job.seals);
  }
  return run;
}

void AddPart(Repeats& repeats, const StagedStep& staged, const RunsPart& part) {
  constexpr std::size_t kMostRuns = 4;
  std::vector<Repeats::Run>& runs = repeats.runs;
  if (part.seal) repeats.crashed.Erase(*part.seal);
  if (runs.empty()) return;
  auto own = FindRun(repeats, staged, part.run);
  if (own == runs.end()) {
    if (runs.size() == kMostRuns) {
      runs.erase(runs.begin() + (FindRun(repeats, staged, "") == runs.begin() ? 1 : 0));
    }
    own = runs.insert(runs.end(), {std::string(part.run), {}, {}});
  }
  if (part.put) own->puts.Add(*part.put);
  if (part.seal) own->seals.Add(*part.seal);
}

bool OneRunHasAll(const Repeats& repeats, const StagedStep& staged) {
  if (!repeats.crashed.empty()) return false;
  return repeats.runs.empty() || std::ranges::any_of(repeats.runs, [&](const Repeats::Run& noted) {
           const Repeats::Run run = WithWholeJob(noted, repeats);
           return run.puts.Count() == staged.contents.puts.size() &&
                  run.seals.Count() == staged.declaration().participants;
         });
}

std::string_view WithoutMpiexec(std::string_view run) {
  return IsOfBatchJob(run) ? run.substr(0, run.find(kByMpiexec)) : run;
}

// Whether the open may be of another mpiexec of the same job and size. A writer that was dropped
// shows no crash.
bool IsLaunchedLike(const SetWriter& open, const WriterLease& earlier) {
  const auto job = [](std::string_view name) {
    return WithoutMpiexec(name.substr(0, name.find('.')));
  };
  const std::string& name = open.run.name;
  const bool is_same_step =
      name == earlier.run.name && name.starts_with("slurm-") && job(name) != WithoutMpiexec(name);
  return !is_same_step && earlier.renewed() && earlier.run.by_mpiexec &&
         earlier.run.launched == open.run.launched && job(earlier.run.name) == job(open.run.name);
}

}  // namespace

bool IsSameRun(std::string_view one, std::string_view other) {
  if (one == other) return true;
  const std::string_view mpiexec = one.substr(WithoutMpiexec(one).size());
  const std::string_view others = other.substr(WithoutMpiexec(other).size());
  if (!mpiexec.empty() && !others.empty() && mpiexec != others) return false;
  one = WithoutMpiexec(one);
  other = WithoutMpiexec(other);
  if (one.size() > other.size()) std::swap(one, other);
  return one == other || (one.starts_with("slurm-") && other.substr(0, other.find('.')) == one);
}

void NoteRelaunch(State& state, const Stream& stream, const SetWriter& open) {
  if (!open.run.by_mpiexec) return;
  const Writers& writers = stream.writers;
  const std::optional<WriterLease> holder = writers.leases.Find(open.participant);
  if (holder && holder->host == open.host && holder->process == open.process) return;
  for (const Step step : stream.steps.unfinished) {
    StagedStep& staged = *state.FindLive(stream, step);
    const Rank ranks = staged.declaration().participants;
    if (staged.sealed.count == 0 || staged.origin || open.run.launched < ranks) continue;
    const auto note_dead = [&](Rank rank) {
      if (rank >= ranks || !staged.sealed.Has(rank) || staged.repeats.crashed.Has(rank)) return;
      if (IsLaunchedLike(open, writers.leases.at(rank))) staged.repeats.crashed.Add(rank);
    };
    if (staged.repeats.crashed.empty()) std::ranges::for_each(writers.lost, note_dead);
    if (holder && holder->state == Attachment::kAttached) note_dead(open.participant);
    ReckonStep(state, staged);
  }
}

void NoteRunHas(State& state, StagedStep& staged, const RunsPart& part, bool is_new_put) {
  std::vector<Repeats::Run>& runs = staged.repeats.runs;
  const std::string& first = staged.authors.run.name;
  if (runs.empty() && !part.run.empty() && !first.empty() && part.run != first) {
    const Step puts = staged.contents.puts.size() - (is_new_put ? 1 : 0);
    runs.push_back({first, puts > 0 ? StepSet{{{0, puts}}} : StepSet(), {}});
    for (const Rank rank : staged.sealed.Members()) runs.back().seals.Add(rank);
  }
  if (runs.empty() && staged.repeats.crashed.empty()) return;
  AddPart(staged.repeats, staged, part);
  ReckonStep(state, staged);
}

bool LacksPutOf(const StagedStep& staged, std::string_view run, Rank rank) {
  const Repeats& repeats = staged.repeats;
  if (run.empty() || repeats.runs.empty()) return false;
  const auto own = FindRun(repeats, staged, run);
  const std::vector<Put>& puts = staged.contents.puts;
  for (std::size_t put = 0; put < puts.size(); ++put) {
    if (puts[put].participant == rank && (own == repeats.runs.end() || !own->puts.Has(put)))
      return true;
  }
  return false;
}

void AdoptPart(State& state, StagedStep& staged, std::string_view run, Rank rank) {
  NoteRunHas(state, staged, {run, std::nullopt, rank}, /*is_new_put=*/false);
  for (std::uint32_t put = 0; put < staged.contents.puts.size(); ++put) {
    if (staged.contents.puts[put].participant == rank)
      AddPart(staged.repeats, staged, {run, put, {}});
  }
  ReckonStep(state, staged);
}

bool IsLastRepeat(const StagedStep& staged, const RunsPart& part) {
  if (!staged.repeats.awaited) return false;
  Repeats after = staged.repeats;
  AddPart(after, staged, part);
  return OneRunHasAll(after, staged);
}

void AwaitRepeats(StagedStep& staged) {
  Repeats& repeats = staged.repeats;
  if (repeats.awaited) staged.sealed.AddAll();
  if (OneRunHasAll(repeats, staged)) {
    repeats = {};
    return;
  }
  repeats.awaited = true;
  for (auto rank = repeats.crashed.FirstFrom(0); rank;
       rank = repeats.crashed.FirstFrom(*rank + 1)) {
    staged.sealed.Erase(static_cast<Rank>(*rank));
  }
  if (repeats.runs.empty()) return;
  const std::vector<Put>& puts = staged.contents.puts;
  const auto [name, own, seals] = WithWholeJob(*FindRun(repeats, staged, ""), repeats);
  for (Step rank = seals.FirstAbsentFrom(0); rank < staged.declaration().participants;
       rank = seals.FirstAbsentFrom(rank + 1)) {
    staged.sealed.Erase(static_cast<Rank>(rank));
  }
  for (Step put = own.FirstAbsentFrom(0); put < puts.size(); put = own.FirstAbsentFrom(put + 1)) {
    staged.sealed.Erase(puts[put].participant);
  }
}

}  // namespace sluice::core
