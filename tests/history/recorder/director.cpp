// One process that plays a whole stream, and discards steps under its own reader. The reader has a
// client to itself, and makes the same get step after step.
#include <algorithm>
#include <thread>

#include "block.h"
#include "writers.h"

namespace sluice::history {
namespace {

enum class Discard : std::uint8_t { kAbort, kRelease, kRetire, kRewind };

class Director {
 public:
  Director(Process& process, Client client, Reader reader)
      : process_(process),
        client_(std::move(client)),
        reader_(std::move(reader)),
        writers_(process) {}

  Status Run() {
    Status status = writers_.Attach(client_);
    while (status && !process_.WindingDown()) {
      std::this_thread::sleep_for(process_.options().pace);
      status = PlayStep();
    }
    // A step that was put again after a rewind is still there.
    return status.and_then([&] { return is_put_ ? PlayStep() : Status{}; }).and_then([&] {
      return writers_.Close();
    });
  }

 private:
  [[nodiscard]] const StreamPlan& stream() const { return process_.options().stream; }
  [[nodiscard]] StepPlan Plan() const { return PlanStep(stream(), step_ + rewinds_); }

  template <class Call>
  Status Do(std::string_view op, Call call) {
    return process_.Do(op, {{"step", step_}}, call);
  }

  Status PutStep() {
    return std::exchange(is_put_, true) ? Status{} : writers_.PutAll(step_, Plan());
  }

  Result<OpenStep> Next() {
    for (;;) {
      const Timeout timeout = process_.Invoke("next");
      Result<OpenStep> open =
          process_.Unlucky(4) ? process_.Cancel(reader_.StartNext(timeout)) : reader_.Next(timeout);
      std::ignore = process_.Return(open, open ? Json{{"step", open->step()}} : Json::object());
      if (open || !(IsRetryable(open.error().code) || Failed(open, Code::kRewound))) return open;
    }
  }

  Status PlayStep() {
    return PutStep().and_then([&] { return Next(); }).and_then([&](const OpenStep& open) {
      const StepPlan plan = Plan();
      Dice habit{stream().seed, step_ / stream().steady_steps};
      std::vector<Block> blocks = BlocksToGet(plan, /*whole=*/true, habit, habit);
      if (process_.Unlucky(4)) return DiscardUnder(open, blocks);
      return Persist([&] { return Finish(StartGet(open, blocks), open, blocks); }).and_then([&] {
        return Apply(Discard::kRelease, open);
      });
    });
  }

  // The get races with the discard, or follows it. The checker judges the answers.
  Status DiscardUnder(const OpenStep& open, std::vector<Block>& blocks) {
    std::optional<Pending<void>> racing;
    if (process_.dice().OneIn(2)) racing = StartGet(open, blocks);
    if (process_.dice().OneIn(2)) process_.Hesitate();
    Status discarded = Apply(static_cast<Discard>(process_.dice().Between(0, 3)), open);
    if (racing) std::ignore = Finish(std::move(*racing), open, blocks, "racing_get");
    if (process_.dice().OneIn(2)) std::ignore = Finish(StartGet(open, blocks), open, blocks);
    // This must not release the step of the same number that has been put since.
    if (is_put_ && process_.dice().OneIn(2)) {
      std::ignore = Do("stale_release", [&](Timeout timeout) { return open.Release(timeout); });
    }
    return discarded;
  }

  Pending<void> StartGet(const OpenStep& open, std::vector<Block>& blocks) const {
    return open.StartGet(TargetsOf(blocks, stream()), kPatientTimeout);
  }

  // The record has one call at a time, so a get appears in it once it is waited for.
  Status Finish(Pending<void> get, const OpenStep& open, const std::vector<Block>& blocks,
                std::string_view op = "get") {
    Process::RecordInvocation(op, kPatientTimeout, {{"step", open.step()}});
    const Status got = get.Wait();
    const std::int64_t returned = MonotonicNs();
    return process_.Return(got, {{"ns", returned},
                                 {"cells", got ? HashesOf(blocks) : CellHashes{}},
                                 {"strayed", !std::ranges::all_of(blocks, &Block::GapsAreClear)}});
  }

  Status Apply(Discard discard, const OpenStep& open) {
    is_put_ = false;
    Status done;
    switch (discard) {
      case Discard::kRelease:
        done = Do("release", [&](Timeout timeout) { return open.Release(timeout); });
        break;
      case Discard::kAbort:
        done = Do("abort",
                  [&](Timeout timeout) { return client_.Abort(stream().name, step_, timeout); });
        break;
      case Discard::kRetire:
        // Only a rewind brings the reader back.
        return Do("retire",
                  [&](Timeout timeout) {
                    return client_.Retire(stream().name, stream().groups[0].name, 0, timeout);
                  })
            .and_then([&] { return RewindAndPutAgain(); });
      case Discard::kRewind:
        return RewindAndPutAgain();
    }
    ++step_;
    return done;
  }

  Status RewindAndPutAgain() {
    ++rewinds_;
    return Do("rewind",
              [&](Timeout timeout) { return client_.Rewind(stream().name, step_, timeout); })
        .and_then([&] {
          std::ignore = writers_.Put(0, step_, Plan());  // from a writer of the discarded attempt
          return writers_.Attach(client_);
        })
        .and_then([&] { return PutStep(); });
  }

  Process& process_;
  Client client_;
  Reader reader_;
  Writers writers_;
  Step step_ = 0;
  bool is_put_ = false;
  std::uint64_t rewinds_ = 0;
};

}  // namespace

Status Direct(Process& process, const Client& client) {
  const StreamPlan& stream = process.options().stream;
  return Connect(process)
      .and_then(
          [&](const Client& own) { return own.OpenReader(stream.name, stream.groups[0].name, 0); })
      .and_then([&](const Reader& reader) { return Director(process, client, reader).Run(); });
}

}  // namespace sluice::history
