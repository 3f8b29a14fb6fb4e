#include "archive/crew.h"

#include <algorithm>
#include <atomic>
#include <future>

#include "archive/chunks.h"
#include "protocol/declaration.h"

namespace sluice::archive {

Status Crew::Run(std::size_t count, const Task& task) {
  std::atomic<std::size_t> next = 0;
  const auto work = [&](Hand& hand) {
    Status status;
    for (std::size_t number = 0; status && (number = next++) < count;) {
      status = Perform(hand, number, task);
    }
    next = count;
    return status;
  };
  std::vector<std::future<Status>> outcomes;
  for (Hand& hand : std::span(hands_).first(std::min(count, hands_.size()))) {
    outcomes.push_back(std::async(std::launch::async, work, std::ref(hand)));
  }
  Status first;
  for (std::future<Status>& outcome : outcomes) {
    if (Status status = outcome.get(); first) first = std::move(status);
  }
  return first;
}

Status Crew::Perform(Hand& hand, std::size_t number, const Task& task) const {
  if (options_.client.interrupted && options_.client.interrupted()) {
    return Fail(Code::kCancelled, "interrupted");
  }
  if (!hand.client) {
    auto client = Client::Connect(options_.client);
    if (!client) return Fail(client.error());
    hand = {std::move(*client),
            std::make_unique_for_overwrite<std::byte[]>(kBatchBytes)};  // NOLINT(*-avoid-c-arrays)
  }
  return task(number, *hand.client, {hand.buffer.get(), kBatchBytes});
}

void Shortfall::Note(const std::string& stream, Step step, const Error& error) {
  const std::string name = core::NameOf(stream, step);
  const bool named = error.message.find(name) != std::string::npos;
  errors_.push_back({error.code, named ? error.message : name + ": " + error.message});
}

Status Shortfall::Verdict(std::string_view done) const {
  if (errors_.empty()) return {};
  constexpr std::size_t kMaxNamed = 8;
  std::vector<std::string_view> named;
  for (const Error& error : std::span(errors_).first(std::min(errors_.size(), kMaxNamed))) {
    named.emplace_back(error.message);
  }
  // Scripts may excuse a step that was never finished, so any other failure goes first.
  const auto worst = std::ranges::find_if(
      errors_, [](const Error& error) { return error.code != Code::kIncomplete; });
  return Fail(worst != errors_.end() ? worst->code : Code::kIncomplete, "{} {} not {}: {}{}",
              errors_.size(), errors_.size() == 1 ? "step was" : "steps were", done,
              fmt::join(named, "; "), errors_.size() > kMaxNamed ? "; and so on" : "");
}

}  // namespace sluice::archive
