// What every role has: their settings, their record, and their bad luck.
#pragma once

#include <chrono>
#include <csignal>
#include <string>
#include <utility>

#include <nlohmann/json.hpp>

#include "plan.h"
#include "sluice/client.h"

namespace sluice::history {

using Json = nlohmann::json;

inline constexpr Timeout kPatientTimeout = std::chrono::seconds(8);

[[nodiscard]] std::int64_t MonotonicNs();

struct RankOptions {
  StreamPlan stream;
  std::string group;  // Empty for a producer, or a role that main.cpp names.
  Rank rank = 0;
  Step first_step = 0;
  std::uint64_t luck = 0;         // Seeds this process's own choices.
  Timeout pace{};                 // The least time between a producer's steps.
  std::int64_t wind_down_ns = 0;  // On the monotonic clock.
};

template <class T>
bool Failed(const Result<T>& result, Code code) {
  return !result && result.error().code == code;
}

// How a call is recorded whose outcome is unknown, though its time was not up.
inline tl::unexpected<Error> Cancelled() {
  return tl::unexpected(Error{Code::kUnavailable, "cancelled by the recorder"});
}

// Repeats `call` for as long as it fails with a retryable error.
template <class Call>
auto Persist(Call call) {
  for (;;) {
    auto result = call();
    if (result || !IsRetryable(result.error().code)) return result;
  }
}

// One process of a rank. It writes its record to standard output, a line of JSON an event, each
// flushed before the next thing happens.
class Process {
 public:
  explicit Process(RankOptions options) : options_(std::move(options)), dice_{options_.luck} {}

  [[nodiscard]] const RankOptions& options() const { return options_; }
  Dice& dice() { return dice_; }

  // From now on producers close, consumers stop waiting for them, and nobody is unlucky.
  [[nodiscard]] bool WindingDown() const;
  bool Unlucky(std::uint64_t one_in) { return dice_.OneIn(one_in) && !WindingDown(); }
  void Sleep(std::uint64_t least_ms, std::uint64_t most_ms);
  // Sleeps for about as long as a call takes, or a part of one.
  void Hesitate();

  // Now and then a very short one, which leaves the call's outcome unknown.
  Timeout DrawTimeout();
  // Records an invocation, and returns the timeout to use.
  Timeout Invoke(std::string_view op, Json details = Json::object());
  static void RecordInvocation(std::string_view op, Timeout timeout, Json details);

  // The return is stamped now, unless `details` has an "ns".
  template <class T>
  Result<T> Return(Result<T> result, Json details = Json::object()) {
    details["code"] = result ? "ok" : CodeName(result.error().code);
    if (!result) {
      details["message"] = result.error().message;
      if (result.error().step) details["step"] = details["from"] = *result.error().step;
    }
    Record("return", std::move(details));
    return result;
  }

  // Records `call(timeout)`, and repeats it until it has an answer.
  template <class Call>
  auto Do(std::string_view op, const Json& details, Call call) {
    return Persist([&] { return Return(call(Invoke(op, details))); });
  }

  // Waits for a call, unless the process is killed in the middle of it.
  template <class T>
  Result<T> Await(Pending<T> pending) {
    if (Unlucky(250)) {
      Hesitate();
      std::raise(SIGKILL);
    }
    return pending.Wait();
  }

  // The same, but it may also be cancelled, which counts as running out of time.
  template <class T>
  Result<T> AwaitOrCancel(Pending<T> pending) {
    return Unlucky(15) ? Cancel(std::move(pending)) : Await(std::move(pending));
  }

  // Drops a call or interrupts the wait for it, whether or not it has ended by then.
  template <class T>
  Result<T> Cancel(Pending<T> pending) {
    Hesitate();
    if (dice_.OneIn(2)) {
      interrupted_ = true;
      Result<T> result = pending.Wait();
      interrupted_ = false;
      if (result || result.error().code != Code::kCancelled) return result;
    }
    return Cancelled();
  }
  [[nodiscard]] bool interrupted() const { return interrupted_; }

 private:
  static void Record(std::string_view type, Json event);

  RankOptions options_;
  Dice dice_;
  bool interrupted_ = false;
};

Status GetWholeStep(Process& process, const OpenStep& open, const Json& details);

// Each runs until the stream ends, or until an error that leaves no way to go on.
Status Produce(Process& process, const Client& client);
Status Consume(Process& process, const Client& client);
Status Observe(Process& process, const Client& client);
Status WriteForSubscribers(Process& process, const Client& client);
Status Follow(Process& process, const Client& client);
Status Work(Process& process, const Client& client);
Status Couple(Process& process, const Client& client);
Status Direct(Process& process, const Client& client);
Status RestartFromCheckpoints(Process& process, const Client& client);

Result<Client> Connect(Process& process);

}  // namespace sluice::history
