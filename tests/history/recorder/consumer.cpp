// A consumer that sometimes lags, reads twice, and gives an incomplete step up.
#include <algorithm>
#include <utility>

#include "block.h"
#include "rank.h"

namespace sluice::history {
namespace {

std::uint64_t SharedElements(const Box& a, const Box& b) {
  std::uint64_t elements = 1;
  for (std::size_t axis = 0; axis < a.start.size(); ++axis) {
    const std::uint64_t low = std::max(a.start[axis], b.start[axis]);
    const std::uint64_t high =
        std::min(a.start[axis] + a.count[axis], b.start[axis] + b.count[axis]);
    elements *= high > low ? high - low : 0;
  }
  return elements;
}

// Says of each cell whether `holes` cover all, none or some of it.
std::map<std::string, std::string> Coverage(const ArrayPlan& array, const std::vector<Box>& holes) {
  std::map<std::string, std::string> coverage;
  for (std::size_t row = 0; row < kCellsPerAxis; ++row) {
    for (std::size_t column = 0; column < kCellsPerAxis; ++column) {
      const Box cell = array.BoxOf({{row, row + 1}, {column, column + 1}});
      std::uint64_t covered = 0;
      for (const Box& hole : holes) covered += SharedElements(cell, hole);
      const bool all = covered == SharedElements(cell, cell);
      coverage[array.CellName(row, column)] = all ? "all" : covered == 0 ? "none" : "some";
    }
  }
  return coverage;
}

class Consumer {
 public:
  Consumer(Process& process, Reader reader) : process_(process), reader_(std::move(reader)) {}

  Status Run() {
    if (stream().swapped && process_.options().group == "archive") {
      if (Status read = ReadByNumber(); !read) return read;
    }
    for (;;) {
      MaybeLag();
      Result<OpenStep> next = Persist([&] { return Opened(reader_.StartNext(Invoke("next"))); });
      if (Failed(next, Code::kEndOfStream)) return {};
      Status handled = next ? Read(std::move(*next)) : Cope(next.error());
      if (!handled) return handled;
    }
  }

 private:
  [[nodiscard]] const StreamPlan& stream() const { return process_.options().stream; }

  void MaybeLag() {
    if (process_.Unlucky(120)) process_.Sleep(500, 4000);
  }

  // Insists on each number in turn, up to the first that the closed stream lacks.
  Status ReadByNumber() {
    for (Step step = process_.options().first_step;;) {
      MaybeLag();
      Result<OpenStep> open = Open(step);
      if (Failed(open, Code::kEndOfStream)) return {};
      const bool gone = Failed(open, Code::kAlreadyFreed) || Failed(open, Code::kAborted);
      if (!gone) {
        Status handled = open ? Read(std::move(*open)) : Cope(open.error());
        if (!handled) return handled;
      }
      if (gone || last_released_ == step) ++step;
    }
  }

  Result<OpenStep> Open(Step step) {
    return Persist([&] { return Opened(reader_.StartOpen(step, Invoke("open", step))); });
  }

  Timeout Invoke(std::string_view op) { return process_.Invoke(op); }
  Timeout Invoke(std::string_view op, Step step) { return process_.Invoke(op, {{"step", step}}); }

  Result<OpenStep> Opened(Pending<OpenStep> pending) {
    Result<OpenStep> open = process_.AwaitOrCancel(std::move(pending));
    if (!open) return process_.Return(std::move(open));
    const bool as_declared = open->declaration() == PlanStep(stream(), open->step()).declaration;
    return process_.Return(open, {{"step", open->step()}, {"as_declared", as_declared}});
  }

  Status Cope(const Error& error) {
    if (error.code == Code::kIncomplete && error.step) {
      if (process_.WindingDown() || process_.dice().OneIn(4)) {
        Status given_up = Release("give_up", *error.step);
        if (!Failed(given_up, Code::kConflict)) return given_up;
        last_released_.reset();  // The group has begun to read it after all.
      }
    } else if (error.code == Code::kDataLost && !std::exchange(told_of_loss_, true)) {
      return {};  // The checker judges it.
    } else if (error.code != Code::kProducerLost) {
      return tl::unexpected(error);
    }
    process_.Sleep(20, 100);
    return {};
  }

  Status Read(OpenStep open) {
    const Step step = open.step();
    const StepPlan plan = PlanStep(stream(), step);
    // The first rank of a group reads everything, so that no acknowledged byte goes unchecked.
    const Rank rank = process_.options().rank;
    Dice habit{rank, step / stream().steady_steps, stream().seed};
    Dice usual_layouts{habit.Bits()};
    Dice& layouts = process_.dice().OneIn(4) ? process_.dice() : usual_layouts;
    if (Status got = Get(open, BlocksToGet(plan, rank == 0, habit, layouts)); !got) return got;
    if (!stream().listed && process_.Unlucky(8)) AskForHoles(open, plan.arrays.back());
    if (process_.Unlucky(150)) process_.Sleep(500, 2500);
    if (process_.Unlucky(5)) {
      if (Status got = GetAnything(open, plan); !got) return got;
    }
    if (process_.Unlucky(10)) {
      if (Status got = ReopenAndGet(std::move(open), plan); !got) return got;
    }
    return Release("release", step).and_then([&] {
      return process_.Unlucky(10) ? Release("release", step) : Status{};
    });
  }

  Status ReopenAndGet(OpenStep open, const StepPlan& plan) {
    const Step step = open.step();
    const Status unpinned = Unpin(std::move(open));
    return unpinned.and_then([&] { return Open(step); }).and_then([&](const OpenStep& again) {
      return GetAnything(again, plan);
    });
  }

  // Or only drops the handle, so that the pin's end races with the next open.
  Status Unpin(OpenStep open) {  // NOLINT(performance-unnecessary-value-param): the last copy
    const bool waits = process_.dice().OneIn(2);
    return Persist([&] {
      const Timeout timeout = Invoke("unpin", open.step());
      return process_.Return(waits ? open.Unpin(timeout) : Status{});
    });
  }

  Status GetAnything(const OpenStep& open, const StepPlan& plan) {
    return Get(open, BlocksToGet(plan, /*whole=*/false, process_.dice(), process_.dice()));
  }

  Status Get(const OpenStep& open, std::vector<Block> blocks) {
    SharedValue shared{stream()};
    const std::vector<Target> pieces = shared.With(TargetsOf(blocks, stream()));
    return Persist([&] {
      const Timeout timeout = Invoke("get", open.step());
      const Status got = process_.dice().OneIn(2)
                             ? open.Get(pieces, timeout)
                             : process_.AwaitOrCancel(open.StartGet(pieces, timeout));
      const std::int64_t returned = MonotonicNs();  // Checking a huge get takes seconds.
      const bool strayed =
          !std::ranges::all_of(blocks, &Block::GapsAreClear) || (!got && IsStillWrittenTo(blocks));
      return process_.Return(got, {{"ns", returned},
                                   {"cells", got ? shared.With(HashesOf(blocks)) : CellHashes{}},
                                   {"bytes", PayloadOf(blocks)},
                                   {"boxes", pieces.size()},
                                   {"strided", AreStrided(blocks)},
                                   {"strayed", strayed}});
    });
  }

  bool IsStillWrittenTo(std::vector<Block>& blocks) {
    for (Block& block : blocks) block.Clear();
    process_.Hesitate();
    return !std::ranges::all_of(blocks, &Block::IsClear);
  }

  void AskForHoles(const OpenStep& open, const ArrayPlan& array) {
    const auto holes = open.Holes(array.spec.name, Invoke("holes", open.step()));
    std::ignore =
        process_.Return(holes, {{"cells", holes ? Coverage(array, *holes) : CellHashes{}}});
  }

  Status Release(std::string_view op, Step step) {
    last_released_ = step;
    return Persist([&] { return process_.Return(reader_.Release(step, Invoke(op, step))); });
  }

  Process& process_;
  Reader reader_;
  bool told_of_loss_ = false;
  std::optional<Step> last_released_;
};

}  // namespace

Status Consume(Process& process, const Client& client) {
  const RankOptions& options = process.options();
  return client.OpenReader(options.stream.name, options.group, options.rank)
      .and_then([&](const Reader& reader) { return Consumer(process, reader).Run(); });
}

}  // namespace sluice::history
