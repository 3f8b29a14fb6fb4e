// Why a step waits for room, in words.
#pragma once

#include <optional>
#include <string>

#include "core/records/state.h"
#include "core/windows/grants.h"
#include "sluice/cluster_status.h"

namespace sluice::core {

struct Wait {
  WaitCause cause = WaitCause::kNothing;
  std::string words{};
};

// For one state. It finds out what holds the room only once, however many steps wait.
class Waits {
 public:
  explicit Waits(const State& state) : state_(state) {}
  // For the words of single calls among many streams, which are not worth a deal each. It takes the
  // `holders` of an earlier state, and blames a quota whenever the cluster has the room.
  [[nodiscard]] static Waits Roughly(const State& state, std::string holders);

  // What holds the memory, in words.
  [[nodiscard]] const std::string& Holders();

  // Why its puts wait for room, or may find the nodes full.
  [[nodiscard]] Wait Of(const StagedStep& staged);
  // Only the cause, for a step whose PutsWait. It does not look for what holds the room.
  [[nodiscard]] static WaitCause CauseFor(const State& state, const StagedStep& staged);
  // What to declare, if its stream has outgrown its estimated window, and only another stream's
  // readers could end the wait. They may be the very ones that wait for this step. Or that a
  // quota has been lowered below it.
  [[nodiscard]] std::optional<Error> WhatToDeclare(const StagedStep& staged);

 private:
  [[nodiscard]] Wait ForMemory(const StagedStep& staged);
  [[nodiscard]] std::optional<std::string> QuotaThatHolds(const StagedStep& staged,
                                                          std::int64_t need);
  [[nodiscard]] std::string WithHolders(const std::string& why);
  [[nodiscard]] const Grants& grants() { return grants_ ? *grants_ : grants_.emplace(state_); }

  const State& state_;
  bool is_rough_ = false;
  std::optional<bool> overpromised_;
  std::optional<Grants> grants_;
  std::optional<std::string> holders_;
};

// As ClusterStatus::ledger_full. A step that the ledger has refused leaves no record, so this goes
// by whether any has been since a step last left, or a stream's next would be if it is like its
// newest.
[[nodiscard]] std::string WhyLedgerIsFull(const State& state);

// For its readers: that it waits for room, or else as WhyUnsealed.
[[nodiscard]] Error WhyUnfinished(const State& state, const StagedStep& staged, Waits& waits);
[[nodiscard]] inline Error WhyUnfinished(const State& state, const StagedStep& staged) {
  Waits waits(state);
  return WhyUnfinished(state, staged, waits);
}

}  // namespace sluice::core
