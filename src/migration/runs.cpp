// Every unfinished step belongs to a run, whose name lets its user continue it.
#include <algorithm>

#include "core/budget/reckoning.h"
#include "migration/rules.h"
#include "migration/structure.h"

namespace sluice::migration {
namespace {

constexpr std::string_view kNameOfUnnamed = "before-0.6.0";

bool IsSuspected(const old::core::StagedStep& was) {
  const auto differs = [](const old::core::ArrayTask& task) {
    return task.differs && !task.ranks.intervals.empty();
  };
  return was.mixing == old::core::Mixing::kSuspected ||
         (!was.sealed.full() && std::ranges::any_of(was.tasks, differs));
}

void KeepAuthors(const old::core::StagedStep& was, bool in_clash, core::StagedStep& staged) {
  const bool unnamed = was.authors.run.name.empty();
  const std::string name = unnamed ? std::string(kNameOfUnnamed) : was.authors.run.name;
  staged.authors = {{name, unnamed}, unnamed && in_clash, was.authors.newest_open};
  staged.repeats.awaited = was.repeats.awaited;
  OldValue(was.repeats.runs).Fill(staged.repeats.runs);
  // Some seals are of a crashed launch that passed for the same run, so no run has them all.
  if (!was.repeats.crashed.intervals.empty()) staged.repeats.runs = {{name, {}, {}}};
}

}  // namespace

void NameRuns(const old::core::State& was, core::State& state) {
  for (auto& [generation, staged] : state.steps) {
    const old::core::StagedStep& earlier = was.steps.at(static_cast<old::Generation>(generation));
    staged.suspected = IsSuspected(earlier);
    if (!staged.complete() && !staged.origin) {
      KeepAuthors(earlier, was.streams.at(staged.stream).writers.clash.has_value(), staged);
    }
    if (!staged.complete() || !earlier.tasks.empty()) core::ReckonStep(state, staged);
  }
}

}  // namespace sluice::migration
