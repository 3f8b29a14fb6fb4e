// The kernels, for the vectors that the including file has defined.
#pragma once

#include "packing/kernels/differences.h"
#include "packing/kernels/residuals.h"
#include "packing/kernels/wet_values.h"

// NOLINTBEGIN(*-avoid-c-arrays, *-namespaces, *-anonymous-namespace-in-header,
// misc-definitions-in-headers)
namespace sluice::packing {
namespace {

constexpr Kernels AsCompiled(const char* name) noexcept {
  return {.name = name,
          .match = Match,
          .fill = Fill,
          .survey = SurveyOf,
          .head_of = HeadOf,
          .estimate = Estimate,
          .split = SplitAll,
          .join = JoinAll,
          .subtract = Subtract,
          .add = Add,
          .keep_wet = KeepWet,
          .spread = Spread,
          .push_residuals = PushResiduals,
          .pull_residuals = PullResiduals,
          .write_unary = WriteUnary};
}

}  // namespace
}  // namespace sluice::packing
// NOLINTEND(*-avoid-c-arrays, *-namespaces, *-anonymous-namespace-in-header,
// misc-definitions-in-headers)
