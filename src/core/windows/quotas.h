// Caps on the memory and flash of a stream, or of all streams that share a prefix. All in
// StoredBytes. grants.h holds steps to the cap on memory, and the leader to that on flash.
#pragma once

#include <string_view>

#include "core/records/state.h"

namespace sluice::core {

// A pattern is a stream's name, or a prefix and a star. This is what all its streams begin with.
[[nodiscard]] std::string_view StemOf(std::string_view pattern);
[[nodiscard]] bool Matches(std::string_view pattern, std::string_view stream);

[[nodiscard]] Status Apply(State& state, const SetQuota& set);

// The lowest cap on the stream's memory, with its pattern.
[[nodiscard]] std::optional<std::pair<std::string_view, std::int64_t>> MemoryCapOf(
    const State& state, std::string_view stream);
// These streams' part of the backlogs' loan, on all nodes together. See budget/backlog_loan.h.
[[nodiscard]] std::uint64_t BorrowedForRecords(const State& state, std::string_view pattern);
[[nodiscard]] std::vector<QuotaStatus> StatusOfQuotas(const State& state);

// What the caps on flash have left, as steps are sent there.
class FlashQuotas {
 public:
  explicit FlashQuotas(const State& state);
  // Counts the step, unless that would pass a cap.
  [[nodiscard]] bool TryTake(const StagedStep& staged);

 private:
  std::vector<std::pair<std::string_view, std::uint64_t>> left_;
};

}  // namespace sluice::core
