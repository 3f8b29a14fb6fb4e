#include "sim/caller.h"

#include <spdlog/spdlog.h>

namespace sluice::sim {
namespace {

constexpr Duration kGrace = 3s;
constexpr Duration kSlice = 500ms;

// In slices, so that time for which the process was paused is not held against the call.
void AfterRunningFor(io::Loop& loop, Duration span, const io::Lifetime& call, io::Task task) {
  if (span <= 0s) return task();
  loop.After(std::min(span, kSlice), call.Guard([&loop, span, &call, task] {
    AfterRunningFor(loop, span - kSlice, call, task);
  }));
}

}  // namespace

Script Together(std::vector<Script> scripts) {
  io::Signal<bool> ended;
  std::size_t running = scripts.size();
  for (Script& script : scripts) {
    script.Start([&running, end = ended.Setter()](Ended) {
      if (--running == 0) end(true);
    });
  }
  co_await ended;
  co_return {};
}

Caller::Caller(const Stage& stage, FakeLoop& loop, std::string name)
    : stage_(stage),
      loop_(loop),
      name_(std::move(name)),
      session_(
          loop, [&stage]() -> Result<wire::ClusterFile> { return stage.cluster_file; }, name_) {
  if (ChecksumOf(std::as_bytes(std::span(name_))) % 2 == 0) session_.AlwaysAskDirectory();
  using enum transfer::Packing;
  // By the time, so that a rank's next process may repeat a put with another setting.
  Rng aside(HashOf(ChecksumOf(std::as_bytes(std::span(name_))),
                   loop.Now().time_since_epoch().count(), stage.plan.arena_bytes));
  session_.SetPacking(aside.OneOf({kNever, kForSpeed, kAlways, kAlways}));
}

Script Caller::Connect() {
  const auto connect = [this](client::Tries& tries) { return session_.Connect(tries); };
  if (connected_) co_return {};
  Status connected;
  do {
    connected = co_await Try<void>("connect", connect, stage_.plan.call_timeout);
  } while (Again(connected, false));
  connected_ = Expect(connected);
  co_return {};
}

void Caller::Begin(const char* what) { doing_ = what + step_; }

void Caller::End(const Error* error) {
  last_error_ = error != nullptr ? fmt::format(" -> {}: {}", CodeName(error->code), error->message)
                                 : std::string();
  spdlog::info("{}{}", Doing(), error != nullptr ? "" : " -> ok");
  ++stage_.report
        .counts[error != nullptr ? fmt::format("call: {}", CodeName(error->code)) : "call: ok"];
}

std::shared_ptr<io::Lifetime> Caller::Watch(Timeout timeout) {
  auto call = std::make_shared<io::Lifetime>();
  AfterRunningFor(loop_, timeout + kGrace, *call, [this] {
    stage_.report.Require(false, "promise 5: a call outlived its timeout: {}", Doing());
  });
  return call;
}

}  // namespace sluice::sim
