// How a call is cut into puts, so that its step has each of the writer's fixed pieces once.
//
// A writer is given its fixed arrays in its first step, and brings them in the seals of the others.
// So two writers that began at different steps cut one step differently, though their programs are
// the same. The later one goes by the ledger's list of the rank's puts.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "client/states/fixed_part.h"
#include "wire/put_messages.h"

namespace sluice::client {

// What a writer knows that a step has of its rank.
struct StepHolds {
  std::optional<wire::RankPuts> listed{};  // With this writer's later puts of fixed pieces.
  std::set<std::uint64_t> pieces{};        // That this writer has put or repeated, by their names,
  std::set<std::uint64_t> layouts{};       // and the puts in which it did so.

  void Note(const FixedGroup& saved, std::uint64_t layout);
  [[nodiscard]] bool Lists(std::uint64_t layout) const;
};

// One put.
struct FixedCut {
  bool has_own = false;  // The call's pieces of the other arrays.
  FixedGroup pieces{};
};

struct CutRequest {
  bool has_own = false;
  bool seals = false;
  Step step = 0;
  const Gift* gift = nullptr;            // The call's.
  std::vector<FixedPart::Portion> part;  // Without shared pieces.
};

struct CutPlan {
  enum class Debt : std::uint8_t {
    kAsBefore,
    kOwed,  // The rank has sealed, and only a repeat of that can show that it had the gift.
    kPaid,
  };

  std::vector<FixedCut> repeats{};  // They go first.
  FixedCut last{};                  // With the call's shared values and its seal.
  std::uint64_t part_hash = 0;      // Of all that the rank must have put, once it seals.
  Debt debt = Debt::kAsBefore;
};

// For a step that has only this writer's puts. It counts on those that are still running.
[[nodiscard]] CutPlan CutAsCalled(const CutRequest& call, const StepHolds& holds);

// For a step whose puts are listed. Empty if the rank has sealed with other fixed values.
[[nodiscard]] std::optional<CutPlan> CutAsListed(
    const CutRequest& call, const StepHolds& holds,
    const std::function<std::uint64_t(const FixedCut&)>& layout_of);

}  // namespace sluice::client
