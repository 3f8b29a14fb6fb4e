// An observer, whose steps are often freed under it.
#include <algorithm>

#include "block.h"
#include "rank.h"

namespace sluice::history {
namespace {

Result<OpenStep> Open(Process& process, const Observer& observer) {
  const bool newer = process.dice().OneIn(2);
  const Timeout timeout = process.Invoke("observe", {{"newer", newer}});
  Result<OpenStep> open = newer ? observer.Next(timeout) : observer.Latest(timeout);
  if (!open) return process.Return(std::move(open));
  const StepPlan plan = PlanStep(process.options().stream, open->step());
  return process.Return(
      open, {{"step", open->step()}, {"as_declared", open->declaration() == plan.declaration}});
}

// The checker judges the answer.
void Peek(Process& process, const OpenStep& open) {
  const StreamPlan& stream = process.options().stream;
  const StepPlan plan = PlanStep(stream, open.step());
  std::vector<Block> blocks = BlocksToGet(plan, /*whole=*/false, process.dice(), process.dice());
  const Timeout timeout = process.Invoke("peek", {{"step", open.step()}});
  SharedValue shared{stream};
  const Status got = open.Get(shared.With(TargetsOf(blocks, stream)), timeout);
  const std::int64_t returned = MonotonicNs();  // Checking the bytes is not part of the call.
  const bool strayed = !std::ranges::all_of(blocks, &Block::GapsAreClear);
  std::ignore = process.Return(got, {{"ns", returned},
                                     {"cells", got ? shared.With(HashesOf(blocks)) : CellHashes{}},
                                     {"strayed", strayed}});
}

}  // namespace

Status Observe(Process& process, const Client& client) {
  return client.OpenObserver(process.options().stream.name).map([&](const Observer& observer) {
    while (!process.WindingDown()) {
      const Result<OpenStep> open = Open(process, observer);
      do {
        if (open) Peek(process, *open);
        process.Sleep(0, 60);
      } while (process.dice().OneIn(2));
    }
  });
}

}  // namespace sluice::history
