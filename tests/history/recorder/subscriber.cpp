// A model that names no consumers, and the groups that subscribe to it. Each is one process, which
// plays all its ranks.
#include <thread>

#include "block.h"
#include "writers.h"

namespace sluice::history {
namespace {

std::vector<Step> StepsIn(const std::vector<StepRange>& ranges) {
  std::vector<Step> steps;
  for (const auto& [first, last, stride] : ranges) {
    for (Step step = first; step <= last; step += stride) steps.push_back(step);
  }
  return steps;
}

class Subscriber {
 public:
  Subscriber(Process& process, Client client) : process_(process), client_(std::move(client)) {
    const std::array<Subscription, 4> kinds{
        {{}, {.every = 3, .from_oldest = true}, {.max_lag = 2}, {.arrays = {"c"}, .max_lag = 500}}};
    terms_ = kinds.at(process.options().rank % kinds.size());
  }

  Status Run() {
    Status status = Subscribe();
    while (status) {
      if (process_.Unlucky(terms_.max_lag ? 15 : 120)) process_.Sleep(100, 1500);
      status = process_.Unlucky(40) ? LeaveAndReturn() : TakeStep();
    }
    if (!Failed(status, Code::kEndOfStream)) return status;
    return Persist([&] {
      const auto skipped = readers_[0].Skipped(process_.Invoke("skipped"));
      return process_.Return(skipped.map([](const auto&) {}),
                             {{"skipped", StepsIn(skipped.value_or(std::vector<StepRange>()))}});
    });
  }

 private:
  [[nodiscard]] const StreamPlan& stream() const { return process_.options().stream; }
  [[nodiscard]] std::string group() const { return std::to_string(process_.options().rank); }

  Status Subscribe() {
    terms_.ranks = process_.dice().Between(1, 3);
    Status joined = Join(terms_.from_oldest);
    // Steps are waiting for a group that wants them all.
    return Failed(joined, Code::kConflict) ? Join(/*from_oldest=*/true) : joined;
  }

  Status Join(bool from_oldest) {
    Subscription terms = terms_;
    terms.from_oldest = from_oldest;
    const Json asked{{"ranks", terms_.ranks},
                     {"every", terms_.every},
                     {"arrays", terms_.arrays},
                     {"from_oldest", from_oldest},
                     {"may_skip", terms_.max_lag.has_value()}};
    const Result<Step> first = Persist([&] {
      const Result<Step> told =
          client_.Subscribe(stream().name, group(), terms, process_.Invoke("subscribe", asked));
      return process_.Return(told, {{"first", told.value_or(0)}});
    });
    readers_.clear();
    return first.map([&](Step) {
      for (Rank rank = 0; rank < terms_.ranks; ++rank) {
        readers_.push_back(client_.OpenReader(stream().name, group(), rank).value());
      }
    });
  }

  Status LeaveAndReturn() {
    const Status left = process_.Do("unsubscribe", Json::object(), [&](Timeout timeout) {
      return client_.Unsubscribe(stream().name, group(), timeout);
    });
    process_.Sleep(0, 500);
    return left.and_then([&] { return Subscribe(); });
  }

  Result<OpenStep> Opened(Pending<OpenStep> pending) {
    Result<OpenStep> open = process_.AwaitOrCancel(std::move(pending));
    if (!open) return process_.Return(std::move(open));
    return process_.Return(open, {{"step", open->step()}, {"skipped", StepsIn(open->skipped())}});
  }

  // Rank 0 opens first and releases last, so a new process resumes where the group was.
  Status TakeStep() {
    const Result<OpenStep> lead =
        Persist([&] { return Opened(readers_[0].StartNext(process_.Invoke("next"))); });
    if (Failed(lead, Code::kIncomplete) || Failed(lead, Code::kProducerLost)) {
      process_.Sleep(20, 100);
      return {};
    }
    if (!lead) return tl::unexpected(lead.error());
    const Step step = lead->step();
    for (const Reader& reader : std::span(readers_).subspan(1)) {
      const Result<OpenStep> same = Persist([&] {
        return Opened(reader.StartOpen(step, process_.Invoke("open", {{"step", step}})));
      });
      if (Failed(same, Code::kAlreadyFreed)) continue;
      Status read = same.and_then([&](const OpenStep& open) { return ReadAndRelease(open); });
      if (!read) return read;
    }
    return process_.Unlucky(20) ? Subscribe() : ReadAndRelease(*lead);
  }

  Status ReadAndRelease(const OpenStep& open) {
    const Json step{{"step", open.step()}};
    return GetWholeStep(process_, open, step).and_then([&] {
      return process_.Do("release", step, [&](Timeout timeout) { return open.Release(timeout); });
    });
  }

  Process& process_;
  Client client_;
  Subscription terms_;
  std::vector<Reader> readers_;
};

}  // namespace

Status GetWholeStep(Process& process, const OpenStep& open, const Json& details) {
  const StreamPlan& stream = process.options().stream;
  const StepPlan plan = PlanStep(stream, open.step());
  std::vector<Block> blocks = BlocksToGet(plan, /*whole=*/true, process.dice(), process.dice());
  return Persist([&] {
    const Status got = open.Get(TargetsOf(blocks, stream), process.Invoke("get", details));
    const std::int64_t returned = MonotonicNs();
    return process.Return(got,
                          {{"ns", returned}, {"cells", got ? HashesOf(blocks) : CellHashes{}}});
  });
}

Status Follow(Process& process, const Client& client) { return Subscriber(process, client).Run(); }

Status WriteForSubscribers(Process& process, const Client& client) {
  const StreamPlan& stream = process.options().stream;
  Writers writers(process);
  Status status = writers.Attach(client);
  for (Step step = 0; status && !process.WindingDown(); ++step) {
    const StepPlan plan = PlanStep(stream, step);
    Json details{{"step", step}};
    for (const ArraySpec& array : plan.declaration.arrays) details["arrays"].push_back(array.name);
    status = process.Do("declare", details, [&](Timeout timeout) {
      return client.Declare(stream.name, step, plan.declaration, timeout);
    });
    if (status) status = writers.PutAll(step, plan);
    std::this_thread::sleep_for(process.options().pace);
  }
  return status.and_then([&] { return writers.Close(); });
}

}  // namespace sluice::history
