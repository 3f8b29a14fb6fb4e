// Why a buffer waits for room, in words.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/admission/room.h"
#include "core/state.h"
#include "sluice/cluster_status.h"

namespace sluice::core {

inline constexpr std::string_view kOlderStepWaits = "an older step is waiting";

// By the reason that it gives. Only then could flash help it.
[[nodiscard]] bool WaitsForMemory(const BufferStatus& step);

// For one state. It finds out what holds the room only once, however many buffers wait.
class Waits {
 public:
  explicit Waits(const State& state) : state_(state) {}

  // The step whose sealed ranks must wait to put to this buffer, if there is one. See promise.h.
  [[nodiscard]] const Buffer* LateStepThatHolds(const Buffer& buffer);
  // Whether some ranks' puts to it would wait.
  [[nodiscard]] bool HoldsPuts(const Buffer& buffer);
  // For a buffer of which that is so.
  [[nodiscard]] std::string Why(const Buffer& buffer);

 private:
  [[nodiscard]] std::string WithHolders(const std::string& why);

  const State& state_;
  std::optional<bool> overpromised_;
  std::map<Generation, bool> late_steps_;
  std::optional<std::string> holders_;
};

// As ClusterStatus::ledger_full. A step that the ledger has refused leaves no record, so this goes
// by whether a stream's next step would be, if it is like its newest.
[[nodiscard]] std::string WhyLedgerIsFull(const State& state);

}  // namespace sluice::core
