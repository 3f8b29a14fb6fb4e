#include "rank.h"

#include <iostream>
#include <thread>

#include "starvation.h"

namespace sluice::history {

std::int64_t MonotonicNs() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

bool Process::WindingDown() const { return MonotonicNs() >= options_.wind_down_ns; }

void Process::Sleep(std::uint64_t least_ms, std::uint64_t most_ms) {
  std::this_thread::sleep_for(Timeout(dice_.Between(least_ms, most_ms)));
}

Timeout Process::DrawTimeout() {
  return Unlucky(8) ? Timeout(1U << dice_.Between(0, 8)) : kPatientTimeout;
}

Timeout Process::Invoke(std::string_view op, Json details) {
  const Timeout timeout = DrawTimeout();
  RecordInvocation(op, timeout, std::move(details));
  return timeout;
}

void Process::RecordInvocation(std::string_view op, Timeout timeout, Json details) {
  details["op"] = op;
  details["timeout_ms"] = timeout.count();
  Record("invoke", std::move(details));
}

void Process::Record(std::string_view type, Json event) {
  event["type"] = type;
  event.emplace("ns", MonotonicNs());
  event[std::string(type) + "_starved_ms"] = TimeStarved().count();
  std::cout << event << '\n' << std::flush;
}

void Process::Hesitate() {
  std::this_thread::sleep_for(std::chrono::microseconds(1U << dice_.Between(4, 13)));
}

Result<Client> Connect(Process& process) {
  return Persist([&] {
    return process.Return(
        Client::Connect({.connect_timeout = process.Invoke("connect"),
                         .interrupted = [&process] { return process.interrupted(); }}));
  });
}

}  // namespace sluice::history
