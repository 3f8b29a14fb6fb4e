// A stream with subscribers, on a ledger by itself.
#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <ranges>
#include <string>
#include <vector>

#include "core/admission/waits.h"
#include "core/steps/skips.h"
#include "core/steps/verdicts.h"
#include "core/windows/promise.h"
#include "scenarios/rig.h"

namespace sluice::test {

inline std::vector<Step> StepsOf(const std::vector<StepRange>& ranges) {
  std::vector<Step> steps;
  for (const auto& [first, last, stride] : ranges) {
    for (Step step = first; step <= last; step += stride) steps.push_back(step);
  }
  return steps;
}

// A model of one rank, and those who subscribe to it.
struct Followed {
  Rig& rig;
  std::string name = "ocean";
  Declaration declaration{.arrays = StepOf(kKiB).arrays, .fill_timeout = 1h};

  [[nodiscard]] const core::Stream& stream() const { return rig.StreamOf(name); }
  [[nodiscard]] LogIndex now() const { return rig.state().index; }
  [[nodiscard]] std::optional<Code> Refusal(core::StreamCommand::Action action) const {
    const core::Outcome outcome = rig.Apply(name, std::move(action));
    return outcome.error ? std::optional(outcome.error->code) : std::nullopt;
  }
  void Must(core::StreamCommand::Action action) const {
    EXPECT_EQ(Refusal(std::move(action)), std::nullopt);
  }
  [[nodiscard]] bool Puts(Step first, Step end) const {
    for (Step step = first; step < end; ++step) {
      rig.Apply(name, DeclareOf(step, declaration));
      const core::StagedStep* staged = rig.Find(name, step);
      if (staged == nullptr || core::PutsWait(*staged)) return false;
      Must(rig.Store(name, {step, 0, 0, declaration.arrays[0].shape[0]}));
    }
    return true;
  }
  Step Subscribe(const std::string& group, const Subscription& terms = {}) {
    const core::Outcome outcome = rig.Apply(name, core::Subscribe{group, terms, now()});
    EXPECT_FALSE(outcome.error) << outcome.error.value_or(Error{}).message;
    return outcome.first_step;
  }
  [[nodiscard]] Result<Step> Next(const core::Consumer& consumer) const {
    return core::NextToRead(rig.state(), name, stream(), consumer, {}, {})
        .map([](const core::StagedStep* staged) { return staged->step; });
  }
  // Gives the skips that it is told of.
  std::vector<Step> Open(const core::Consumer& consumer, Step step) {
    Must(core::Pin{step, consumer, Token{1}});
    return StepsOf(core::SkippedBefore(stream(), consumer.group, step));
  }
  std::vector<Step> ReadAll(const core::Consumer& consumer, std::uint32_t ranks = 0) {
    std::vector<Step> read;
    while (const Result<Step> step = Next(consumer)) {
      Open(consumer, *step);
      Must(core::Release{.step = read.emplace_back(*step), .consumer = consumer, .ranks = ranks});
      if (testing::Test::HasFailure()) break;
    }
    return read;
  }
  [[nodiscard]] std::vector<Step> Live() const {
    const auto steps = std::views::keys(stream().steps.live);
    return {steps.begin(), steps.end()};
  }
};

}  // namespace sluice::test
