// One of a group of workers. It drops some steps, and lets go of others before it has finished.
#include "rank.h"

namespace sluice::history {
namespace {

class Worker {
 public:
  Worker(Process& process, Client client) : process_(process), client_(std::move(client)) {}

  Status Run() {
    Status status;
    while (status) {
      const Result<Reader> worker = process_.Do("join", Json::object(), [&](Timeout timeout) {
        return client_.OpenWorker(process_.options().stream.name, "pool", {}, timeout);
      });
      status = worker.and_then([&](const Reader& reader) { return WorkUntilItDrops(reader); });
    }
    return Failed(status, Code::kEndOfStream) ? Status() : status;
  }

 private:
  Result<OpenStep> Take(const Reader& worker) {
    const Timeout timeout = process_.Invoke("next");
    Result<OpenStep> open = process_.dice().OneIn(3)
                                ? client_.NextOfAny({&worker, 1}, timeout).step
                                : process_.AwaitOrCancel(worker.StartNext(timeout));
    if (!open) return process_.Return(std::move(open));
    return process_.Return(open, {{"step", open->step()}, {"delivery", open->delivery()}});
  }

  Status WorkUntilItDrops(const Reader& worker) {
    for (;;) {
      const Result<OpenStep> open = Persist([&] { return Take(worker); });
      if (Failed(open, Code::kIncomplete) || Failed(open, Code::kProducerLost)) {
        process_.Sleep(20, 100);
        continue;
      }
      if (!open) return tl::unexpected(open.error());
      if (process_.Unlucky(20)) return {};
      const Json step{{"step", open->step()}, {"delivery", open->delivery()}};
      if (process_.Unlucky(10)) {
        std::ignore = process_.Return(open->Unpin(process_.Invoke("unpin", step)));
        process_.Sleep(0, 300);
      }
      // The check judges their answers.
      std::ignore = GetWholeStep(process_, *open, step);
      std::ignore =
          process_.Do("release", step, [&](Timeout timeout) { return open->Release(timeout); });
    }
  }

  Process& process_;
  Client client_;
};

}  // namespace

Status Work(Process& process, const Client& client) { return Worker(process, client).Run(); }

}  // namespace sluice::history
