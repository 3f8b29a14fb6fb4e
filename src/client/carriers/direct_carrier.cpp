#include "client/carriers/direct_carrier.h"

#include "io/timeline.h"
#include "transfer/jobs/commit.h"

namespace sluice::client {
namespace {

// In place of StoreFor, for a put that can only be a repeat.
Steps<void> DigestFor(wire::Commit& commit, transfer::DataPath& path, transfer::PutJob job) {
  io::Signal<Result<Digest>> done;
  const auto transfer = path.DigestOnly(std::move(job), done.Setter());
  const Result<Digest> digest = co_await done;
  co_return digest.map([&](const Digest& contents) { commit.contents = contents; });
}

}  // namespace

Steps<void> DirectCarrier::Put(Tries& tries, PreparedPut put) {
  Status outcome;
  if (put.job) {
    const io::Span span("put/store");
    auto sending = (put.repeat_only ? DigestFor : transfer::StoreFor)(put.commit, liaison_.data(),
                                                                      *std::move(put.job));
    outcome = co_await sending;
  }
  auto concluding = Conclude(tries, std::move(put), std::move(outcome));
  co_return co_await concluding;
}

Steps<void> DirectCarrier::Conclude(Tries& tries, PreparedPut put, Status outcome) {
  const wire::Commit& commit = put.commit;
  const Status judged = put.on_stored(outcome);
  if (outcome) outcome = judged;
  if (outcome) outcome = co_await Commit(tries, put);
  if (!outcome && commit.placement) liaison_.Disown(commit.generation, commit.placement->put);
  co_return outcome;
}

Steps<std::vector<core::Unaccepted>> DirectCarrier::PutBatch(Tries& tries, PreparedBatch batch) {
  wire::CommitBatch& commit = batch.commit;
  std::optional<PutId> stored;
  if (batch.job) {
    const io::Span span("put/store");
    wire::Commit whole;
    auto sending = transfer::StoreFor(whole, liaison_.data(), *std::move(batch.job));
    const Status sent = co_await sending;
    if (!sent) co_return Fail(sent.error());
    stored = whole.placement.value().put;
    commit.placement = std::move(whole.placement);
    commit.receipts = std::move(whole.receipts);
  }
  const io::Span span("put/commit");
  commit.members = core::Condense(batch.members());
  const Generation generation = commit.generation;
  auto submitted = liaison_.Submit(
      tries, wire::StreamCommand{batch.stream, batch.epoch, std::move(commit), batch.life});
  Result<wire::Outcome> outcome = co_await submitted;
  if (outcome && outcome->needs_body) outcome = Fail(Code::kUnavailable, "a batch was left out");
  if (outcome) co_return std::move(outcome->unaccepted);
  if (stored) liaison_.Disown(generation, *stored);
  co_return Fail(std::move(outcome.error()));
}

Steps<void> DirectCarrier::Commit(Tries& tries, PreparedPut& put) {
  const io::Span span("put/commit");
  for (;;) {
    put.commit.spent_ms = tries.Spent().count();
    auto submitted =
        liaison_.Submit(tries, wire::StreamCommand{put.stream, put.epoch, put.commit, put.life});
    const Result<wire::Outcome> outcome = co_await submitted;
    if (!outcome) co_return Fail(outcome.error());
    if (!outcome->needs_body && !outcome->to_check) co_return Status();
    auto amending = put.amend(*outcome);
    const Status amended = co_await amending;
    if (!amended) co_return amended;
  }
}

Steps<void> DirectCarrier::Get(Tries& tries, transfer::GetJob job, LogIndex& index) {
  io::Signal<Status> done;
  io::Signal<bool> absences;
  Steps<void> ending = AwaitEnd(tries, job.generation, absences, index);
  ending.Start(done.Setter());
  const io::Lifetime running;
  job.on_absent = running.Guard([&absences] { absences.Setter()(true); });
  const auto transfer = liaison_.data().Get(std::move(job), done.Setter());
  co_return co_await done;
}

Steps<void> DirectCarrier::AwaitEnd(Tries& tries, Generation generation, io::Signal<bool>& absences,
                                    LogIndex& index) {
  // A node that has come back empty lacks every fragment, and each of its readers asks.
  constexpr Duration kRest = 200ms;
  const wire::CheckLoss check{generation};
  for (;;) {
    co_await absences;
    absences = {};
    auto asked = liaison_.Ask<wire::Outcome>(tries.Left(), check);
    const Result<wire::Outcome> answer = co_await asked;
    if (answer && answer->error && answer->error->code == Code::kAlreadyFreed) {
      index = answer->index;
      co_return Fail(*answer->error);
    }
    if (!answer) absences.Setter()(true);
    auto rested = io::Sleep(liaison_.loop(), kRest);
    co_await rested;
  }
}

}  // namespace sluice::client
