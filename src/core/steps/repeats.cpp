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
  return std::ranges::any_of(repeats.runs, [&](const Repeats::Run& noted) {
    const Repeats::Run run = WithWholeJob(noted, repeats);
    return run.puts.Count() == staged.contents.puts.size() &&
           run.seals.Count() == staged.declaration().participants;
  });
}

}  // namespace

bool IsSameRun(std::string_view one, std::string_view other) {
  if (one.size() > other.size()) std::swap(one, other);
  return one == other || (one.starts_with("slurm-") && other.substr(0, other.find('.')) == one);
}

void NoteRunHas(State& state, StagedStep& staged, const RunsPart& part, bool is_new_put) {
  std::vector<Repeats::Run>& runs = staged.repeats.runs;
  if (runs.empty()) {
    const std::string& first = staged.authors.run.name;
    if (part.run.empty() || first.empty() || part.run == first) return;
    const Step puts = staged.contents.puts.size() - (is_new_put ? 1 : 0);
    runs.push_back({first, puts > 0 ? StepSet{{{0, puts}}} : StepSet(), {}});
    for (const Rank rank : staged.sealed.Members()) runs.back().seals.Add(rank);
  }
  AddPart(staged.repeats, staged, part);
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
  if (repeats.runs.empty()) return;
  staged.sealed.AddAll();
  if (OneRunHasAll(repeats, staged)) {
    repeats = {};
    return;
  }
  repeats.awaited = true;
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
