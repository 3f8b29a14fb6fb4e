// One process that plays a whole stream, and discards steps under its own reader. The reader has a
// client to itself, and makes the same get step after step.
#include <thread>

#include "block.h"
#include "rank.h"

namespace sluice::history {
namespace {

enum class Discard : std::uint8_t { kAbort, kRelease, kRetire, kRewind };

class Director {
 public:
  Director(Process& process, Client client, Reader reader)
      : process_(process), client_(std::move(client)), reader_(std::move(reader)) {}

  Status Run() {
    Status status = Attach();
    while (status && !process_.WindingDown()) {
      std::this_thread::sleep_for(process_.options().pace);
      status = PlayStep();
    }
    // A step that was put again after a rewind is still there.
    return status.and_then([&] { return is_put_ ? PlayStep() : Status{}; }).and_then([&] {
      return Close();
    });
  }

 private:
  [[nodiscard]] const StreamPlan& stream() const { return process_.options().stream; }
  [[nodiscard]] StepPlan Plan() const { return PlanStep(stream(), step_ + rewinds_); }

  // Records `call(timeout)`, and repeats it until it has an answer.
  template <class Call>
  auto Do(std::string_view op, Call call, Json details = Json::object()) {
    details["step"] = step_;
    return Persist([&] { return process_.Return(call(process_.Invoke(op, details))); });
  }

  Status Attach() {
    return Do("attach", [&](Timeout timeout) -> Status {
      std::vector<Pending<Writer>> opening;
      opening.reserve(stream().participants);
      for (Rank rank = 0; rank < stream().participants; ++rank) {
        opening.push_back(client_.StartOpenWriter(stream().name, rank, timeout));
      }
      writers_.clear();
      for (Pending<Writer>& pending : opening) {
        Result<Writer> writer = pending.Wait();
        if (!writer) return tl::unexpected(writer.error());
        writers_.push_back(*writer);
      }
      return {};
    });
  }

  Status Close() {
    return Do("close", [&](Timeout timeout) {
      std::vector<Pending<void>> closing;
      closing.reserve(writers_.size());
      for (const Writer& writer : writers_) closing.push_back(writer.StartClose(timeout));
      Status closed;
      for (Pending<void>& pending : closing)
        closed = closed.and_then([&] { return pending.Wait(); });
      return closed;
    });
  }

  Status Put(Rank rank) {
    const StepPlan plan = Plan();
    std::vector<Block> blocks;
    for (const ArrayPlan& array : plan.arrays) {
      for (const Tile& tile : array.tiles) {
        if (tile.owner != rank) continue;
        blocks.emplace_back(array, tile.cells, 0).FillWithNoise(process_.dice().Bits());
      }
    }
    const std::vector<Source> pieces = SourcesOf(blocks, stream());
    const auto put = [&](Timeout timeout) {
      return writers_[rank].Put(step_, plan.declaration, pieces, {.timeout = timeout});
    };
    return Do("put", put, {{"cells", HashesOf(blocks)}});
  }

  Status PutStep() {
    Status put;
    for (Rank rank = 0; put && !is_put_ && rank < stream().participants; ++rank) put = Put(rank);
    is_put_ = true;
    return put;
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
      Dice habit{stream().seed};
      std::vector<Block> blocks = BlocksToGet(plan, /*whole=*/true, habit);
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
    return process_.Return(got, {{"cells", got ? HashesOf(blocks) : CellHashes{}}});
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
          std::ignore = Put(0);  // from a writer of the discarded attempt
          return Attach();
        })
        .and_then([&] { return PutStep(); });
  }

  Process& process_;
  Client client_;
  Reader reader_;
  std::vector<Writer> writers_;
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
