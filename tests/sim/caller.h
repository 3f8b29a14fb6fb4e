// A client, called the way an impatient user calls it: with short timeouts, and sometimes
// cancelled.
#pragma once

#include "client/session.h"
#include "sim/fakes/world.h"
#include "sim/history.h"
#include "sim/report.h"
#include "wire/cluster_file.h"

namespace sluice::sim {

// A sequence of calls and waits. It has no result.
struct Ended {};
using Script = io::Coroutine<Ended>;

// Runs them all at once, and ends with the last.
Script Together(std::vector<Script> scripts);

// What all the actors of a run share.
struct Stage {
  World& world;
  const Plan& plan;
  const wire::ClusterFile& cluster_file;
  History& history;
  Report& report;
};

class Caller {
 public:
  Caller(const Stage& stage, FakeLoop& loop, std::string name);
  [[nodiscard]] const Stage& stage() const { return stage_; }

  [[nodiscard]] client::Session& session() { return session_; }
  [[nodiscard]] bool connected() const { return connected_; }
  [[nodiscard]] io::Signal<bool> Sleep(Duration span) { return io::Sleep(loop_, span); }
  // The call in progress or the last one, and the last error.
  [[nodiscard]] std::string Doing() const { return name_ + ": " + doing_ + last_error_; }
  void SetStep(Step step) { step_ = fmt::format(" step {}", step); }

  // Unless it has already.
  Script Connect();

  // `make` starts a call of the session's, given its Tries.
  template <class T, class Make>
  io::Coroutine<Result<T>> Try(const char* what, Make make, Timeout timeout) {
    Begin(what);
    io::Signal<Result<T>> ended;
    if (rng().Percent(stage_.plan.cancel_percent)) {
      loop_.After(rng().Between(0s, 10ms),
                  [end = ended.Setter()] { end(Fail(Code::kCancelled, "cancelled")); });
    }
    const auto watchdog = Watch(timeout);
    auto operation = session_.Run<T>(timeout, make, ended.Setter());
    Result<T> result = co_await ended;
    operation.reset();
    End(result ? nullptr : &result.error());
    co_await Sleep(result ? 0ms : rng().Between(0ms, 20ms));
    co_return result;
  }

  // Tries until the answer is final, and sometimes again after that.
  template <class T, class Make>
  io::Coroutine<Result<T>> Insist(const char* what, Make make) {
    while (true) {
      Result<T> result = co_await Try<T>(what, make, stage_.plan.call_timeout);
      if (!Again(result, std::is_void_v<T>)) co_return result;
    }
  }

  template <class T>
  [[nodiscard]] bool Again(const Result<T>& result, bool repeatable) {
    if (result) return repeatable && rng().Percent(stage_.plan.repeat_percent);
    return IsRetryable(result.error().code) || result.error().code == Code::kCancelled;
  }

  // Fails the run on an error.
  template <class T>
  bool Expect(const Result<T>& result) {
    stage_.report.Require(result.has_value(), "unexpected error: {}", Doing());
    return result.has_value();
  }

 private:
  Rng& rng() { return stage_.world.rng(); }
  void Begin(const char* what);
  void End(const Error* error);
  // Fails the run if the result is still alive well after the timeout.
  std::shared_ptr<io::Lifetime> Watch(Timeout timeout);

  const Stage& stage_;
  FakeLoop& loop_;
  std::string name_;
  bool connected_ = false;
  std::string step_;
  std::string doing_;
  std::string last_error_;
  client::Session session_;
};

}  // namespace sluice::sim
