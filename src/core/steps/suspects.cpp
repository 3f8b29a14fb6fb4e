#include "core/steps/suspects.h"

#include <algorithm>

#include "core/budget/reckoning.h"
#include "core/cluster/disk_copies.h"
#include "core/steps/runs.h"

namespace sluice::core {
namespace {

void ChangeMixing(State& state, const Stream& stream, Step first, Mixing from, Mixing to) {
  const auto& live = stream.steps.live;
  for (auto step = live.lower_bound(first); step != live.end(); ++step) {
    StagedStep& staged = state.steps.at(step->second);
    if (staged.mixing != from) continue;
    staged.mixing = to;
    state.Touch(staged);
  }
}

std::optional<Step> FirstSuspect(const State& state, const Stream& stream, Step from) {
  const auto& live = stream.steps.live;
  for (auto step = live.lower_bound(from); step != live.end(); ++step) {
    if (state.steps.at(step->second).mixing == Mixing::kSuspected) return step->first;
  }
  return std::nullopt;
}

// Null if the put is of none. Where there are copies, any few show that.
ArrayTask* TaskOf(StagedStep& staged, const Author& author) {
  constexpr std::size_t kMostTasks = 16;
  if (!author.run.starts_with(kScriptOfTask)) return nullptr;
  const std::uint64_t name = DigestOf(std::as_bytes(std::span(author.run))).low;
  const auto found = std::ranges::find(staged.tasks, name, &ArrayTask::name);
  if (found != staged.tasks.end()) return &*found;
  return staged.tasks.size() < kMostTasks ? &staged.tasks.emplace_back(ArrayTask{name}) : nullptr;
}

void NoteTaskDiffers(State& state, Stream& stream, const Commit& commit) {
  StagedStep* const staged = state.FindLive(stream, commit.step);
  ArrayTask* const task = staged != nullptr ? TaskOf(*staged, commit.author) : nullptr;
  if (task == nullptr) return;
  task->differs |= !task->ranks.Has(commit.participant) && staged->epoch == stream.epoch();
  ReckonStep(state, *staged);
  if (!staged->complete() || !TasksDiffer(*staged)) return;
  staged->mixing = Mixing::kSuspected;
  state.Touch(*staged);
  MakeEntryDue(state, stream);
}

}  // namespace

void NoteTask(State& state, StagedStep& staged, const Commit& commit) {
  ArrayTask* const task = TaskOf(staged, commit.author);
  if (task == nullptr || task->ranks.Has(commit.participant)) return;
  task->ranks.Add(commit.participant);
  ReckonStep(state, staged);
}

bool TasksDiffer(const StagedStep& staged) {
  return std::ranges::any_of(
      staged.tasks, [](const ArrayTask& task) { return task.differs && !task.ranks.empty(); });
}

void NoteContest(State& state, Stream& stream, const Commit& commit) {
  NoteTaskDiffers(state, stream, commit);
  const StagedStep* staged = state.FindLive(stream, commit.step);
  if (staged == nullptr) staged = state.FindRemembered(stream, commit.step);
  if (staged == nullptr || staged->mixing == Mixing::kRuledOut ||
      !MayBeNamelessCopy(stream, *staged, commit.participant, commit.author)) {
    return;
  }
  std::optional<Step>& contested = stream.writers.contested;
  contested = std::min(contested.value_or(commit.step), commit.step);
  ReviewContest(state, stream);
}

void ReviewContest(State& state, Stream& stream) {
  std::optional<Step>& contested = stream.writers.contested;
  if (!contested || !stream.writers.clash) return;
  const Step first = *contested;
  contested.reset();
  ChangeMixing(state, stream, first, Mixing::kPossible, Mixing::kSuspected);
  MakeEntryDue(state, stream);
}

void ClearSuspects(State& state, const Stream& stream, Step first) {
  if (FirstSuspect(state, stream, first)) return;
  ChangeMixing(state, stream, 0, Mixing::kSuspected, Mixing::kRuledOut);
}

Status CheckNotSuspected(const State& state, const Stream& stream, const StagedStep& staged) {
  if (staged.mixing != Mixing::kSuspected) return {};
  return Fail(Code::kConflict,
              "{} may be half of each of two copies of a model, which have put different values "
              "for it. Stop both, and rewind the stream to step {} to put it again. If one copy "
              "put all its steps before the other began, rewind to step {}, which keeps them and "
              "lets them be read",
              staged.Name(), FirstSuspect(state, stream, 0).value_or(staged.step), stream.End());
}

}  // namespace sluice::core
