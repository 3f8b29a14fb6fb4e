// Why a buffer waits for room, in words.
#pragma once

#include <optional>
#include <string>

#include "core/admission/grants.h"
#include "core/state.h"
#include "sluice/cluster_status.h"

namespace sluice::core {

// Whether puts to it must wait, unless they are repeats.
[[nodiscard]] inline bool PutsWait(const Buffer& buffer) {
  return !buffer.complete() && !buffer.has_room();
}

struct Wait {
  WaitCause cause = WaitCause::kNothing;
  std::string words{};
};

// For one state. It finds out what holds the room only once, however many buffers wait.
class Waits {
 public:
  explicit Waits(const State& state) : state_(state) {}

  // Why its puts wait for room, or may find the nodes full.
  [[nodiscard]] Wait Of(const Buffer& buffer);
  // Only the cause, for a buffer whose PutsWait. It does not look for what holds the room.
  [[nodiscard]] static WaitCause CauseFor(const State& state, const Buffer& buffer);
  // What to declare, if its stream has outgrown its estimated window, and only another stream's
  // readers could end the wait. They may be the very ones that wait for this step. Or that a
  // quota has been lowered below it.
  [[nodiscard]] std::optional<Error> WhatToDeclare(const Buffer& buffer);

 private:
  [[nodiscard]] Wait ForMemory(const Buffer& buffer);
  [[nodiscard]] std::string WithHolders(const std::string& why);
  [[nodiscard]] const Grants& grants() { return grants_ ? *grants_ : grants_.emplace(state_); }

  const State& state_;
  std::optional<bool> overpromised_;
  std::optional<Grants> grants_;
  std::optional<std::string> holders_;
};

// As ClusterStatus::ledger_full. A step that the ledger has refused leaves no record, so this goes
// by whether a stream's next step would be, if it is like its newest.
[[nodiscard]] std::string WhyLedgerIsFull(const State& state);

}  // namespace sluice::core
