// One process that plays a whole stream, with some steps unread. Now and then it aborts one, or
// restarts from a checkpoint. When it is told of a loss, it first tries its old handles and some
// new ones.
#include <algorithm>
#include <thread>

#include "block.h"
#include "writers.h"

namespace sluice::history {
namespace {

constexpr Step kMostUnread = 4;
constexpr std::size_t kHoardedOnFlash = 4;
constexpr Timeout kBriefly{500};  // for a Next that may have no step to wait for

class Restarter {
 public:
  Restarter(Process& process, Client writing, Client reading)
      : process_(process),
        writing_(std::move(writing)),
        reading_(std::move(reading)),
        writers_(process) {}

  Status Run() {
    Status status = OpenReader().and_then([&] { return writers_.Attach(writing_); });
    for (;;) {
      while (Failed(status, Code::kDataLost)) status = Recover();
      if (!status) return Failed(status, Code::kEndOfStream) ? Status{} : status;
      if (!process_.WindingDown()) std::this_thread::sleep_for(process_.options().pace);
      status = Advance();
    }
  }

 private:
  [[nodiscard]] const StreamPlan& stream() const { return process_.options().stream; }
  [[nodiscard]] StepPlan Plan(Step step) const { return PlanStep(stream(), step); }
  bool OneIn(std::uint64_t n) { return process_.dice().OneIn(n); }
  Step Between(Step low, Step high) { return process_.dice().Between(low, high); }

  Status Advance() {
    const Step unread = written_ - read_;
    if (unread == 0 && !closed_) return WriteOrClose();
    if (WantsToHoard() || (unread < kMostUnread && process_.Unlucky(2))) return WriteOrClose();
    if (process_.Unlucky(40)) return RestartFromCheckpoint("stale_put");
    if (open_) return ReadAndRelease();
    if (process_.Unlucky(20)) return Abort(Between(read_, written_ - 1));
    if (OneIn(10)) {
      if (Status opened = OpenReader(); !opened) return opened;
    }
    const Status next = Open("next");
    if (Failed(next, Code::kNotYet)) read_ = written_;  // The rest were aborted or lost.
    if (next || Failed(next, Code::kRewound)) return {};
    // The reader may only now hear of an old loss. A put shows whether there is a new one.
    return Failed(next, Code::kDataLost) || IsRetryable(next.error().code) ? WriteOrClose() : next;
  }

  Status WriteOrClose() {
    closed_ = process_.WindingDown();
    if (closed_) return writers_.Close();
    return writers_.PutAll(written_, Plan(written_)).map([&] { ++written_; });
  }

  // Until a few of its steps have left memory, or flash is half full. Records which have.
  bool WantsToHoard() {
    if (!stream().hoarded || process_.WindingDown()) return false;
    const Result<ClusterStatus> status = writing_.GetStatus(process_.Invoke("survey"));
    const ClusterStatus seen = status && status->has_quorum ? *status : ClusterStatus{};
    std::vector<Step> evicted;
    std::vector<Step> durable;
    for (const BufferStatus& buffer : seen.buffers) {
      const bool on_flash = buffer.memory_bytes == 0 && buffer.flash_bytes > 0;
      if (buffer.stream == stream().name && buffer.missing_count == 0 && on_flash) {
        evicted.push_back(buffer.step);
      }
      if (buffer.stream == stream().name && buffer.durable) durable.push_back(buffer.step);
    }
    std::ignore = process_.Return(status, {{"evicted", evicted}, {"durable", durable}});
    return evicted.size() < kHoardedOnFlash && status && status->is_protected &&
           std::ranges::all_of(seen.nodes, [](const NodeStatus& node) {
             return node.usage.flash_used < node.usage.flash_capacity / 2;
           });
  }

  Status OpenReader() {
    Process::RecordInvocation("new_reader", Timeout::zero(), Json::object());
    return process_.Return(reading_.OpenReader(stream().name, stream().groups[0].name, 0)
                               .map([&](const Reader& reader) { reader_ = reader; }));
  }

  Status Open(std::string_view op, std::optional<Step> step = std::nullopt) {
    Process::RecordInvocation(op, kBriefly, step ? Json{{"step", *step}} : Json::object());
    Pending<OpenStep> opening =
        step ? reader_->StartOpen(*step, kBriefly) : reader_->StartNext(kBriefly);
    const Result<OpenStep> open =
        process_.Unlucky(6) ? process_.Cancel(std::move(opening)) : opening.Wait();
    const Json opened =
        open ? Json{{"step", open->step()}, {"attempt", open->attempt()}} : Json::object();
    return process_.Return(open, opened).map([&](const OpenStep& each) { open_ = each; });
  }

  // A step whose get says that it is lost is released as well.
  Status ReadAndRelease() {
    const OpenStep open = *std::exchange(open_, std::nullopt);
    const StepPlan plan = Plan(open.step());
    std::vector<Block> blocks = BlocksToGet(plan, /*whole=*/true, process_.dice(), process_.dice());
    Status read = Persist([&] {
      const Timeout timeout = process_.Invoke("get", {{"step", open.step()}});
      const Status got = open.Get(TargetsOf(blocks, stream()), timeout);
      const std::int64_t returned = MonotonicNs();
      return process_.Return(got,
                             {{"ns", returned}, {"cells", got ? HashesOf(blocks) : CellHashes{}}});
    });
    if (!read && !Failed(read, Code::kDataLost)) return read;
    read_ = std::max(read_, open.step() + 1);
    return process_.Do("release", {{"step", open.step()}},
                       [&](Timeout timeout) { return open.Release(timeout); });
  }

  // From here on, the checker judges the answers that are ignored.
  Status Abort(Step step) {
    std::ignore = process_.Do("abort", {{"step", step}}, [&](Timeout timeout) {
      return writing_.Abort(stream().name, step, timeout);
    });
    return {};
  }

  Status Recover() {
    if (!OneIn(4)) process_.Sleep(300, 1200);
    if (writers_.attached() && !closed_) {
      std::ignore = writers_.Put(0, written_, Plan(written_), "lost_put");
    }
    if (open_) std::ignore = ReadAndRelease();
    if (OneIn(2)) std::ignore = Writers(process_).Attach(writing_);
    if (OneIn(4)) std::ignore = OpenReader();
    for (int i = 0; i < 2 && !open_ && OneIn(2); ++i) std::ignore = Open("next");
    return RestartFromCheckpoint("lost_put");
  }

  // Half the time from where it was, so that the unread steps stay, or leave a gap. Half the time
  // the consumer restarts too. `old_put` names a put that the old writers then try.
  Status RestartFromCheckpoint(std::string_view old_put) {
    // A reader that has dropped a step is not offered it again.
    const bool consumer_restarts = std::exchange(open_, std::nullopt) || OneIn(2);
    if (OneIn(2)) written_ = Between(read_ - std::min<Step>(read_, 2), written_);
    read_ = std::min(read_, written_);
    Writers old = std::exchange(closed_, false) ? Writers(process_) : writers_;
    Status rewound = process_.Do("rewind", {{"step", written_}}, [&](Timeout timeout) {
      return writing_.Rewind(stream().name, written_, timeout);
    });
    if (!rewound) return rewound;
    if (old.attached() && OneIn(2)) std::ignore = old.Put(0, written_, Plan(written_), old_put);
    writers_ = Writers(process_);
    if (consumer_restarts) std::ignore = OpenReader();
    return writers_.Attach(writing_).map([&] {
      if (read_ < written_ && OneIn(2)) OpenAfresh(Between(read_, written_ - 1));
    });
  }

  // Through a reader that is then dropped, so that Next still offers the step.
  void OpenAfresh(Step step) {
    std::ignore = OpenReader();
    for (int tries = 0; tries < 3 && !open_; ++tries) std::ignore = Open("open", step);
    open_.reset();
    std::ignore = OpenReader();
  }

  Process& process_;
  Client writing_;
  Client reading_;
  Writers writers_;
  std::optional<Reader> reader_;
  std::optional<OpenStep> open_;
  Step read_ = 0;     // the first step that is not released
  Step written_ = 0;  // the first that is not wholly put
  bool closed_ = false;
};

}  // namespace

Status RestartFromCheckpoints(Process& process, const Client& client) {
  return Connect(process).and_then(
      [&](const Client& reading) { return Restarter(process, client, reading).Run(); });
}

}  // namespace sluice::history
