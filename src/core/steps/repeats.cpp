#include "core/steps/repeats.h"

#include <algorithm>

#include "core/budget/reckoning.h"

namespace sluice::core {
namespace {

auto FindRun(auto& staged, std::string_view run) {
  return std::ranges::find_if(staged.repeats.runs, [&](const Repeats::Run& noted) {
    return IsSameRun(noted.name, run.empty() ? staged.authors.run.name : run);
  });
}

}  // namespace

bool IsSameRun(std::string_view one, std::string_view other) {
  if (one.size() > other.size()) std::swap(one, other);
  return one == other || (one.starts_with("slurm-") && other.substr(0, other.find('.')) == one);
}

void NoteRunHas(State& state, StagedStep& staged, std::string_view run,
                std::optional<std::uint32_t> put, bool is_new) {
  constexpr std::size_t kMostRuns = 4;
  std::vector<Repeats::Run>& runs = staged.repeats.runs;
  if (runs.empty()) {
    const std::string& first = staged.authors.run.name;
    if (run.empty() || first.empty() || IsSameRun(run, first)) return;
    const Step puts = staged.contents.puts.size() - (is_new ? 1 : 0);
    runs.push_back({first, puts > 0 ? StepSet{{{0, puts}}} : StepSet()});
  }
  auto own = FindRun(staged, run);
  if (own == runs.end()) {
    if (runs.size() == kMostRuns) {
      runs.erase(runs.begin() + (FindRun(staged, "") == runs.begin() ? 1 : 0));
    }
    own = runs.insert(runs.end(), Repeats::Run());
  }
  if (run.size() > own->name.size()) own->name = run;
  if (put) own->puts.Add(*put);
  ReckonStep(state, staged);
}

bool IsLastRepeat(const StagedStep& staged, std::string_view run, std::uint32_t put) {
  if (!staged.repeats.awaited) return false;
  const auto own = FindRun(staged, run);
  return own != staged.repeats.runs.end() && !own->puts.Has(put) &&
         own->puts.Count() + 1 == staged.contents.puts.size();
}

void AwaitRepeats(StagedStep& staged) {
  if (staged.repeats.runs.empty()) return;
  const std::vector<Put>& puts = staged.contents.puts;
  staged.sealed.AddAll();
  const auto has_all = [&](const Repeats::Run& run) { return run.puts.Count() == puts.size(); };
  if (std::ranges::any_of(staged.repeats.runs, has_all)) {
    staged.repeats = {};
    return;
  }
  staged.repeats.awaited = true;
  const StepSet& own = FindRun(staged, "")->puts;
  for (Step put = own.FirstAbsentFrom(0); put < puts.size(); put = own.FirstAbsentFrom(put + 1)) {
    staged.sealed.Erase(puts[put].participant);
  }
}

}  // namespace sluice::core
