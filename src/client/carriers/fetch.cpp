#include "client/carriers/fetch.h"

#include "base/codec.h"
#include "io/timeline.h"
#include "transfer/jobs/whereabouts.h"

namespace sluice::client {

Steps<void> Fetch(Liaison& liaison, Carrier& carrier, Tries& tries, const std::string& stream,
                  std::string_view group, LogIndex& index,
                  std::function<Steps<transfer::GetJob>()> prepare,
                  std::function<Steps<void>(transfer::Whereabouts&)> follow) {
  Status outcome;
  // Fragments also go missing because they have moved. They are lost only if the ledger, asked
  // afterwards, still places them where they were sought, and knows of no other copy.
  std::optional<std::pair<Bytes, std::uint64_t>> missed;
  const auto errand = std::make_shared<transfer::Errand>(stream, group);
  tries.Follow(errand);
  for (std::optional<Instant> redo_until;;) {
    io::Span planning("get/plan");
    auto prepared = prepare();
    Result<transfer::GetJob> job = co_await prepared;
    planning.End();
    if (!job) co_return Fail(job.error());
    if (job->parts.empty()) co_return Status();
    std::pair sought(Encode(job->puts), liaison.gateway().map_version());
    if (std::exchange(missed, std::nullopt) == sought) co_return outcome;

    const wire::CheckLoss check{job->generation};
    job->errand = errand;
    const auto whereabouts = std::make_shared<transfer::Whereabouts>();
    job->whereabouts = whereabouts;
    std::optional<Steps<void>> following;
    if (follow) following.emplace(follow(*whereabouts)).Start([](const Status& /*ended*/) {});
    io::Span fetching("get/fetch");
    auto running = carrier.Get(tries, std::move(*job), index);
    outcome = co_await running;
    fetching.End();
    following.reset();
    if (outcome) co_return outcome;
    if (outcome.error().code == Code::kDataLost) {
      const Result<wire::Outcome> synced = co_await liaison.Sync(tries, stream);
      if (!synced) co_return Fail(synced.error());
      auto checking = liaison.Insist<wire::Outcome>(tries, check);
      const Result<wire::Outcome> checked = co_await checking;
      if (!checked) co_return Fail(checked.error());
      index = checked->index;
      if (!checked->error) {
        missed = std::move(sought);
        continue;
      }
      outcome = Fail(*checked->error);
    }
    // The next `prepare` fails, and says how it ended.
    if (outcome.error().code == Code::kAlreadyFreed) outcome.error().code = Code::kUnavailable;
    const bool again = co_await tries.Redo(outcome.error(), redo_until);
    if (!again) co_return outcome;
  }
}

}  // namespace sluice::client
