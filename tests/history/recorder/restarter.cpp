// One process that plays a whole stream, with a few steps unread. When it is told that they were
// lost, it tries its old handles and some new ones, and restarts from a checkpoint.
#include <thread>

#include "block.h"
#include "writers.h"

namespace sluice::history {
namespace {

constexpr Step kMostUnread = 4;
constexpr Timeout kBriefly{300};  // for a Next that may have no step to wait for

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
      if (!status) return status;
      std::this_thread::sleep_for(process_.options().pace);
      const bool done = process_.WindingDown() && read_ == written_;
      status = done ? writers_.Close() : Advance();
      if (done && status) return status;
    }
  }

 private:
  [[nodiscard]] const StreamPlan& stream() const { return process_.options().stream; }
  [[nodiscard]] StepPlan Plan(Step step) const { return PlanStep(stream(), step); }
  bool OneIn(std::uint64_t n) { return process_.dice().OneIn(n); }

  Status Advance() {
    const Step unread = written_ - read_;
    if (unread == 0 || (unread < kMostUnread && process_.Unlucky(2))) return Write();
    if (open_) return Get().and_then([&] { return Release(); });
    if (OneIn(10)) {
      if (Status opened = OpenReader(); !opened) return opened;
    }
    const Status next = Next(kPatientTimeout);
    // The reader may only now hear of an old loss. A put shows whether there is a new one.
    if (Failed(next, Code::kDataLost)) return Write();
    return Failed(next, Code::kRewound) || (!next && IsRetryable(next.error().code)) ? Status{}
                                                                                     : next;
  }

  Status Write() {
    return writers_.PutAll(written_, Plan(written_)).map([&] { ++written_; });
  }

  Status OpenReader() {
    return process_.Do("new_reader", Json::object(), [&](Timeout /*timeout*/) {
      return reading_.OpenReader(stream().name, stream().groups[0].name, 0)
          .map([&](const Reader& reader) { reader_ = reader; });
    });
  }

  Status Next(Timeout timeout) {
    Process::RecordInvocation("next", timeout, Json::object());
    const Result<OpenStep> next =
        process_.Unlucky(6) ? process_.Cancel(reader_->StartNext(timeout)) : reader_->Next(timeout);
    return process_.Return(next, next ? Json{{"step", next->step()}} : Json::object())
        .map([&](const OpenStep& open) { open_ = open; });
  }

  Status Get() {
    const StepPlan plan = Plan(open_->step());
    std::vector<Block> blocks = BlocksToGet(plan, /*whole=*/true, process_.dice(), process_.dice());
    return Persist([&] {
      const Timeout timeout = process_.Invoke("get", {{"step", open_->step()}});
      const Status got = open_->Get(TargetsOf(blocks, stream()), timeout);
      return process_.Return(got, {{"cells", got ? HashesOf(blocks) : CellHashes{}}});
    });
  }

  Status Release() {
    const OpenStep open = *std::exchange(open_, std::nullopt);
    read_ = open.step() + 1;
    return process_.Do("release", {{"step", open.step()}},
                       [&](Timeout timeout) { return open.Release(timeout); });
  }

  // The checker judges the answers that this ignores.
  Status Recover() {
    if (!OneIn(4)) process_.Sleep(300, 1200);
    Writers old = writers_;
    const auto put_as_before = [&] {
      if (old.attached()) std::ignore = old.Put(0, written_, Plan(written_), "old_put");
    };
    put_as_before();
    if (open_) {
      std::ignore = Get();
      std::ignore = Release();
    }
    if (OneIn(2)) std::ignore = Writers(process_).Attach(writing_);
    if (OneIn(4)) std::ignore = OpenReader();
    for (int i = 0; i < 2 && !open_ && OneIn(2); ++i) std::ignore = Next(kBriefly);
    open_.reset();

    const Step first_unread = read_;
    if (OneIn(2)) written_ = process_.dice().Between(read_ - std::min<Step>(read_, 1), written_);
    read_ = written_;
    return Rewind().and_then([&] { return writers_.Attach(writing_); }).map([&] {
      if (OneIn(2)) put_as_before();
      if (first_unread < read_) OpenAfresh(process_.dice().Between(first_unread, read_ - 1));
      if (OneIn(2)) std::ignore = OpenReader();
    });
  }

  Status Rewind() {
    return process_.Do("rewind", {{"step", written_}}, [&](Timeout timeout) {
      return writing_.Rewind(stream().name, written_, timeout);
    });
  }

  // Through a reader of its own, which leaves the other as it was.
  void OpenAfresh(Step step) {
    std::ignore = process_.Do("open", {{"step", step}}, [&](Timeout timeout) {
      return reading_.OpenReader(stream().name, stream().groups[0].name, 0)
          .and_then([&](const Reader& reader) { return reader.Open(step, timeout); });
    });
  }

  Process& process_;
  Client writing_;
  Client reading_;
  Writers writers_;
  std::optional<Reader> reader_;
  std::optional<OpenStep> open_;
  Step read_ = 0;     // the first step that is not released
  Step written_ = 0;  // the first that is not wholly put
};

}  // namespace

Status RestartAfterSalvages(Process& process, const Client& client) {
  return Connect(process).and_then(
      [&](const Client& reading) { return Restarter(process, client, reading).Run(); });
}

}  // namespace sluice::history
