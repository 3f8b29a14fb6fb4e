// Room that is promised, and still empty, yields to a step that readers need.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "core/records/state.h"
#include "core/windows/price.h"

namespace sluice::core {

// Makes room for a needed step, which need not be declared yet, until `fits` holds: for its bytes,
// its records, its writers or its pins. Steps that are on flash leave memory, and then later steps
// lose their promises, and last all lose their margins, but only if that is enough. `fits` must
// leave the state as it was. Whether it holds in the end. Nothing is done for a step that is not
// needed.
[[nodiscard]] bool Reclaim(State& state, const Stream& stream, Step step,
                           const std::function<bool()>& fits);
// Only the second half of that. A step with puts keeps them, and waits in line for the rest.
[[nodiscard]] bool TakePromises(State& state, const Stream& stream, Step step, Margins margins,
                                const std::function<bool()>& fits);
// Margins yield only to a needed step in the floor of a stream that has begun.
[[nodiscard]] bool MayTakeMargins(const State& state, const Stream& stream, Step step);

struct Yield {
  StagedStep* staged = nullptr;
  std::optional<std::uint64_t> reservation{};  // What it keeps.
};

// The steps whose promises yield to any stream's needed step, in the order in which they do. Those
// that expired with no put come first, and then those that are furthest ahead. No stream loses its
// floor, and to a newcomer none loses any of its window. The others' margins come last.
[[nodiscard]] std::vector<Yield> StepsThatYield(State& state, bool to_newcomer, Margins margins);

// While it lasts, the state's sums are as if these steps had yielded. It wakes nobody.
class WithoutPromises {
 public:
  WithoutPromises(State& state, std::span<const Yield> yields);
  ~WithoutPromises();
  WithoutPromises(const WithoutPromises&) = delete;
  WithoutPromises& operator=(const WithoutPromises&) = delete;

 private:
  struct Promise {
    StagedStep* staged = nullptr;
    StepRoom room;
    std::uint64_t metadata = 0;
  };

  void Swap();

  State& state_;
  std::vector<Promise> promises_;
};

}  // namespace sluice::core
