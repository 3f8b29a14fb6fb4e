// How long each put has waited for another run's parts to be repeated.
//
// The time outlasts the call. Otherwise a put whose timeout is shorter than the wait would be told
// to call again for ever, and its tries would keep readers from hearing that the step is late.
#pragma once

#include <map>

#include "base/checksum.h"
#include "core/steps/runs.h"
#include "wire/put_messages.h"

namespace sluice::node {

class HeldPuts {
 public:
  // Since the objection last changed.
  [[nodiscard]] Timeout Waited(const wire::Begin& begin, const core::Objection& objection,
                               Instant now) {
    const Terms terms(objection.patience, objection.progress);
    Wait& wait = waits_.try_emplace(KeyOf(begin), Wait{terms, now, now}).first->second;
    if (std::exchange(wait.terms, terms) != terms) wait.since = now;
    wait.tried_at = now;
    return std::chrono::floor<Timeout>(now - wait.since);
  }
  void Forget(const wire::Begin& begin) { waits_.erase(KeyOf(begin)); }
  void Tick(Instant now) {
    std::erase_if(waits_, [&](const auto& each) { return now - each.second.tried_at > kKeptFor; });
  }

 private:
  static constexpr Duration kKeptFor = 60s;  // A script may sleep between its tries.

  using Terms = std::pair<Timeout, std::uint64_t>;
  struct Wait {
    Terms terms;
    Instant since;
    Instant tried_at;
  };

  static std::uint64_t KeyOf(const wire::Begin& begin) {
    const auto of = [](std::string_view name) {
      return ChecksumOf(std::as_bytes(std::span(name)));
    };
    return HashOf(of(begin.stream), begin.epoch, begin.declare.step, begin.participant,
                  begin.author.tenure, of(begin.author.run));
  }

  std::map<std::uint64_t, Wait> waits_;
};

}  // namespace sluice::node
