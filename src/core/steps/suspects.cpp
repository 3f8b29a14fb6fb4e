#include "core/steps/suspects.h"

namespace sluice::core {
namespace {

std::optional<Step> FirstSuspect(const State& state, const Stream& stream, Step from) {
  const auto& live = stream.steps.live;
  for (auto step = live.lower_bound(from); step != live.end(); ++step) {
    if (state.steps.at(step->second).suspected) return step->first;
  }
  return std::nullopt;
}

}  // namespace

void ClearSuspects(State& state, const Stream& stream, Step first) {
  if (FirstSuspect(state, stream, first)) return;
  for (const auto& [step, generation] : stream.steps.live) {
    StagedStep& staged = state.steps.at(generation);
    if (std::exchange(staged.suspected, false)) state.Touch(staged);
  }
}

Status CheckNotSuspected(const State& state, const Stream& stream, const StagedStep& staged) {
  if (!staged.suspected) return {};
  return Fail(Code::kConflict,
              "{} may be half of each of two copies of a model, which have put different values "
              "for it. Stop both, and rewind the stream to step {} to put it again. If one copy "
              "put all its steps before the other began, rewind to step {}, which keeps them and "
              "lets them be read",
              staged.Name(), FirstSuspect(state, stream, 0).value_or(staged.step), stream.End());
}

}  // namespace sluice::core
