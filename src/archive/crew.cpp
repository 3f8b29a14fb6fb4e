#include "archive/crew.h"

#include <algorithm>
#include <atomic>
#include <future>

#include "archive/chunks.h"
#include "dataset/cluster_name.h"
#include "launch/readiness.h"
#include "protocol/declaration.h"

namespace sluice::archive {

Result<ClusterStatus> GetQuorateStatus(const Client& client, Timeout patience) {
  Result<ClusterStatus> status = client.GetStatus(patience);
  if (status && !status->has_quorum) return Fail(Code::kUnavailable, "{}", status->awaiting);
  return status;
}

Result<Connected> Connect(const Options& options) {
  const Result<Client> client = Client::Connect(options.client);
  if (!client) return Fail(client.error());
  Connected connected{*client, ""};
  const auto note_name = [&](const ClusterStatus& status) {
    connected.cluster = dataset::ClusterName(*client, status);
  };
  const auto look = [&] { return GetQuorateStatus(*client, options.patience).map(note_name); };
  return launch::Retry(options.patience, look).map([&] { return std::move(connected); });
}

Status Crew::Run(std::size_t count, const Task& task) {
  return Deal(count, [&](std::size_t number, Hand& hand) -> Status {
    if (!hand.client) {
      auto client = Client::Connect(options_.client);
      if (!client) return Fail(client.error());
      hand.client = std::move(*client);
    }
    return task(number, *hand.client, {hand.buffer.get(), kBatchBytes});
  });
}

Status Crew::RunOffline(std::size_t count,
                        const std::function<Status(std::size_t, ByteSpan)>& task) {
  return Deal(count, [&](std::size_t number, const Hand& hand) {
    return task(number, {hand.buffer.get(), kBatchBytes});
  });
}

Status Crew::Deal(std::size_t count, const std::function<Status(std::size_t, Hand&)>& task) {
  std::atomic<std::size_t> next = 0;
  const auto work = [&](Hand& hand) {
    // NOLINTNEXTLINE(*-avoid-c-arrays)
    if (!hand.buffer) hand.buffer = std::make_unique_for_overwrite<std::byte[]>(kBatchBytes);
    Status status;
    for (std::size_t number = 0; status && (number = next++) < count;) {
      const bool is_interrupted = options_.client.interrupted && options_.client.interrupted();
      status = is_interrupted ? Fail(Code::kCancelled, "interrupted") : task(number, hand);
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

void Shortfall::Note(const std::string& stream, Step step, const Error& error) {
  const std::string name = core::NameOf(stream, step);
  const bool named = error.message.find(name) != std::string::npos;
  steps_.push_back({error.code, named ? error.message : name + ": " + error.message});
}

void Shortfall::Note(const std::string& what, const Error& error) {
  streams_.push_back({error.code, what + ": " + error.message});
}

Status Shortfall::Verdict(std::string_view done) const {
  const auto listed = [](std::span<const Error> errors) {
    constexpr std::size_t kMaxNamed = 8;
    std::vector<std::string_view> named;
    for (const Error& error : errors.first(std::min(errors.size(), kMaxNamed))) {
      named.emplace_back(error.message);
    }
    if (errors.size() > kMaxNamed) named.emplace_back("and so on");
    return fmt::to_string(fmt::join(named, "; "));
  };
  std::string message = listed(streams_);
  if (!steps_.empty()) {
    message += fmt::format("{}{} {} not {}: {}", message.empty() ? "" : ". ", steps_.size(),
                           steps_.size() == 1 ? "step was" : "steps were", done, listed(steps_));
  }
  if (message.empty()) return {};
  if (!streams_.empty()) return Fail({streams_.front().code, message});
  // Scripts may excuse a step that was never finished, so any other failure goes first.
  const auto worst = std::ranges::find_if(
      steps_, [](const Error& error) { return error.code != Code::kIncomplete; });
  return Fail({worst != steps_.end() ? worst->code : Code::kIncomplete, message});
}

}  // namespace sluice::archive
