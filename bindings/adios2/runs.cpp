#include "runs.h"

#include <map>
#include <mutex>

#include "base/codec.h"
#include "base/text.h"
#include "catalog.h"
#include "client/porter.h"
#include "patience.h"

namespace sluice::adios {
namespace {

struct Remembered {
  std::mutex mutex;
  std::map<std::pair<std::string, std::string>, Run> runs;  // By cluster and stream.
};

// A program may close its streams as it exits, so this is never destroyed.
Remembered& OfProcess() {
  static auto& remembered = *new Remembered;
  return remembered;
}

// The latest that any rank knows, since other ranks may have opened the stream before.
std::optional<Run> EarlierRun(const std::string& stream, const Ranks& ranks,
                              const Settings& settings) {
  Bytes own;
  {
    const std::scoped_lock lock(OfProcess().mutex);
    const auto found = OfProcess().runs.find({settings.cluster_file, stream});
    if (found != OfProcess().runs.end()) own = Encode(found->second);
  }
  std::optional<Run> latest;
  for (const Bytes& bytes : ranks.AllGather(own)) {
    if (bytes.empty()) continue;
    const auto run = Must(Decode<Run>(bytes));
    if (!latest || std::pair(latest->attempt, latest->step) < std::pair(run.attempt, run.step)) {
      latest = run;
    }
  }
  return latest;
}

Result<std::uint32_t> MakeWay(const Client& client, const std::string& stream, bool reopens,
                              const Settings& settings) {
  const Step first = settings.first_step.value_or(0);
  const Timeout patience = std::max(settings.open_timeout, kLeastPatience);
  // Readers would be told of a rewind, so a stream that has no history is spared one.
  Result<std::uint32_t> attempt =
      client::Porter(client)
          .Read({stream}, patience)
          .and_then([&](const wire::StreamImage& image) -> Result<std::uint32_t> {
            if (image.record.empty()) return 0;
            if (settings.first_step && !reopens) return client.NewAttempt(stream, first, patience);
            return client.NewAttemptIfRead(stream, first, patience);
          });
  if (!attempt && attempt.error().code == Code::kUnavailable) {
    if (const Result<ClusterStatus> status = client.GetStatus(patience);
        status && !status->has_quorum) {
      return Fail(Code::kUnavailable, "the cluster has no quorum: {}", status->awaiting);
    }
  }
  if (attempt || attempt.error().code != Code::kConflict) return attempt;
  if (reopens) {
    return Fail(Code::kConflict,
                "stream {} has steps of this run that are not read yet, which a file would lose; "
                "open it with Append, or under another name",
                Quoted(stream));
  }
  return Fail(Code::kConflict,
              "stream {} has steps of an earlier run that are not read yet; read them, or set the "
              "parameter FirstStep to discard them from that step on",
              Quoted(stream));
}

// Opening a writer shows first that no other run has begun, whose steps this would discard.
Result<std::uint32_t> DiscardTornStep(const std::string& stream, const Run& run,
                                      const Settings& settings) {
  const Timeout patience = std::max(settings.open_timeout, kLeastPatience);
  return Client::Connect({settings.cluster_file, settings.open_timeout, {}, run.attempt})
      .and_then([&](const Client& client) {
        return client.OpenWriter(stream, 0, patience).and_then([&](const Writer& /*open*/) {
          return client.NewAttempt(stream, run.step, patience);
        });
      });
}

}  // namespace

Run BeginRun(const std::string& stream, bool appends, const Ranks& ranks,
             const Settings& settings) {
  const std::optional<Run> earlier = EarlierRun(stream, ranks, settings);
  const bool goes_on = appends && earlier;
  if (goes_on && !earlier->torn) return *earlier;
  if (appends && !earlier && !settings.first_step) {
    Refuse("to append to an earlier run, set the parameter FirstStep to the step that comes next");
  }
  Result<std::uint32_t> attempt;
  if (ranks.rank() == 0 && goes_on) {
    attempt = DiscardTornStep(stream, *earlier, settings);
  } else if (ranks.rank() == 0) {
    attempt = Client::Connect({settings.cluster_file, settings.open_timeout})
                  .and_then([&](const Client& client) {
                    return MakeWay(client, stream, earlier.has_value(), settings);
                  });
  }
  MustAll(ranks, attempt);
  return {Must(Decode<std::uint32_t>(ranks.Broadcast(Encode(*attempt)))),
          goes_on ? earlier->step : settings.first_step.value_or(0)};
}

void RememberRun(const std::string& stream, const Settings& settings, Run run) {
  const std::scoped_lock lock(OfProcess().mutex);
  OfProcess().runs[{settings.cluster_file, stream}] = run;
}

}  // namespace sluice::adios
