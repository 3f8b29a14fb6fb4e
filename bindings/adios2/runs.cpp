#include "runs.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <random>

#include "base/codec.h"
#include "base/text.h"
#include "catalog.h"
#include "client/archive_calls.h"
#include "held_streams.h"
#include "openers.h"
#include "patience.h"

namespace sluice::adios {
namespace {

struct Remembered {
  std::mutex mutex;
  std::map<std::pair<std::string, std::string>, Run> runs;  // By cluster and stream.
  std::map<std::uint64_t, Habits> habits;                   // By a run's key.
};

// A program may close its streams as it exits, so this is never destroyed.
Remembered& OfProcess() {
  static auto& remembered = *new Remembered;
  return remembered;
}

// What the ranks know, the latest last, since other ranks may have opened the stream before.
std::vector<Run> EarlierRuns(const std::string& stream, const Ranks& ranks,
                             const Settings& settings) {
  Bytes own;
  {
    const std::scoped_lock lock(OfProcess().mutex);
    const auto found = OfProcess().runs.find({settings.cluster_file, stream});
    if (found != OfProcess().runs.end()) own = Encode(found->second);
  }
  std::vector<Run> runs;
  for (const Bytes& bytes : ranks.AllGather(own)) {
    if (!bytes.empty()) runs.push_back(Must(Decode<Run>(bytes)));
  }
  const auto place = [](const Run& run) { return std::tuple(run.attempt, run.step, run.sent); };
  std::ranges::stable_sort(runs, {}, place);
  runs.erase(std::ranges::unique(runs, {}, place).begin(), runs.end());
  return runs;
}

Error Explain(const Client& client, const Error& error, Timeout patience) {
  if (error.code != Code::kUnavailable) return error;
  const Result<ClusterStatus> status = client.GetStatus(patience);
  if (!status || status->has_quorum) return error;
  return {Code::kUnavailable, "the cluster has no quorum: " + status->awaiting};
}

std::uint64_t Draw() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

Token TokenOf(const Run& run, std::uint32_t attempt) { return Token{HashOf(run.key, attempt)}; }

// Gives the attempt in which the run begins.
Result<std::uint32_t> MakeWay(const Client& client, const std::string& stream, const Run& run,
                              bool reopens, const Settings& settings) {
  const Timeout patience = std::max(settings.open_timeout, kLeastPatience);
  const client::ArchiveCalls calls(client);
  // Readers would be told of a rewind, so a stream that has no history is spared one.
  Result<std::uint32_t> attempt =
      calls.Read({stream}, patience)
          .and_then([&](const wire::StreamImage& image) -> Result<std::uint32_t> {
            if (image.record.empty() && image.mark.empty()) return 0;
            if (!reopens) {
              return settings.first_step ? client.NewAttempt(stream, run.step, patience)
                                         : client.NewAttemptIfRead(stream, run.step, patience);
            }
            const std::uint32_t next = core::AttemptOf(image.epoch) + 1;
            const wire::Rewind own{
                .first = run.step, .token = TokenOf(run, next), .spares_steps = true};
            return calls.Rewind(stream, own, patience).map([&] { return next; });
          });
  if (attempt) return attempt;
  if (attempt.error().code != Code::kConflict)
    return Fail(Explain(client, attempt.error(), patience));
  if (reopens) {
    return Fail(Code::kConflict,
                "stream {} has steps of this run that are not read yet, which a file would lose; "
                "open it with Append, or under another name",
                Quoted(stream));
  }
  return Fail(Code::kConflict,
              "stream {} has steps of an earlier run that are not read yet, or are lost and not "
              "yet reported; run its readers, or set the parameter FirstStep to discard them from "
              "that step on",
              Quoted(stream));
}

Result<Client> Connect(const Settings& settings, std::optional<std::uint32_t> attempt = {}) {
  return Client::Connect({settings.cluster_file, settings.open_timeout, {}, attempt});
}

Result<wire::StreamImage> WholeImage(const std::string& stream, const Settings& settings) {
  return Connect(settings).and_then([&](const Client& client) {
    return client::ArchiveCalls(client).Read({stream},
                                             std::max(settings.open_timeout, kLeastPatience));
  });
}

// Opening a writer shows first that no other run has begun, whose steps this would discard.
Result<Run> RewindToTornStep(const std::string& stream, const Run& run, const Settings& settings) {
  const Timeout patience = std::max(settings.open_timeout, kLeastPatience);
  const Run next{
      .attempt = run.attempt + 1, .step = run.step, .key = run.key, .came_back = run.came_back};
  return Connect(settings, run.attempt)
      .and_then([&](const Client& client) {
        return client.OpenWriter(stream, 0, patience).and_then([&](const Writer& /*open*/) {
          const wire::Rewind own{
              .first = run.step, .token = TokenOf(run, next.attempt), .keeps_mark = true};
          return client::ArchiveCalls(client).Rewind(stream, own, patience);
        });
      })
      .map([&] { return next; });
}

// For a step that others have followed.
Status AbortIfTorn(const std::string& stream, const Run& run, std::uint32_t attempt,
                   const Settings& settings) {
  const Timeout patience = std::max(settings.open_timeout, kLeastPatience);
  return Connect(settings, attempt).and_then([&](const Client& client) {
    return client::ArchiveCalls(client)
        .Read({stream, run.step}, patience)
        .and_then([&](const wire::StreamImage& image) {
          const bool torn =
              !image.steps.empty() && !image.steps.front().complete && image.declared == run.sent;
          return torn ? client.Abort(stream, run.step, patience) : Status();
        });
  });
}

// Ranks that are not here may have appended meanwhile, so the ledger says where the run stands.
Result<Run> GoOn(const std::string& stream, const Run& run, const Settings& settings) {
  const Timeout patience = std::max(settings.open_timeout, kLeastPatience);
  const Result<wire::StreamImage> image = Connect(settings).and_then([&](const Client& client) {
    return client::ArchiveCalls(client).Read({stream, run.step}, patience);
  });
  if (!image) return Fail(image.error());
  const std::uint32_t attempt = core::AttemptOf(image->epoch);
  // If another run has begun, opening the writers says so.
  if (attempt != run.attempt && image->rewound_by != TokenOf(run, attempt)) return run;

  const Step least = attempt == run.attempt ? run.step : settings.first_step.value_or(0);
  Run after_all{attempt, std::max(least, image->end), run.key};
  after_all.came_back = !run.torn || run.came_back;
  const bool forgotten = image->declared == Digest{};
  if (!run.sent || (!forgotten && image->declared.value_or(*run.sent) != *run.sent)) {
    return after_all;
  }
  if (attempt == run.attempt && image->end <= run.step + 1) {
    if (!forgotten || run.by_whole_job) return RewindToTornStep(stream, run, settings);
    after_all.passes_unknown_step = true;
    return after_all;
  }
  return AbortIfTorn(stream, run, attempt, settings).map([&] { return after_all; });
}

Result<Run> GoOn(const std::string& stream, std::span<const Run> runs, const Settings& settings) {
  Result<Run> next = GoOn(stream, runs.back(), settings);
  for (const Run& earlier : runs.first(runs.size() - 1)) {
    if (!next || !earlier.sent) continue;
    next = AbortIfTorn(stream, earlier, next->attempt, settings).map([&] { return *next; });
  }
  return next;
}

// Without FirstStep nothing is discarded, so the job's other ranks need no mark. A program that
// has opened the stream before keeps its `key`, so that they can follow.
Result<Run> BeginAnew(const std::string& stream, std::optional<std::uint64_t> key,
                      const Openers& openers, const Settings& settings) {
  Run run{0, settings.first_step.value_or(0), key.value_or(Draw())};
  const Result<std::uint32_t> attempt = Connect(settings).and_then([&](const Client& client) {
    return MakeWay(client, stream, run, key.has_value(), settings);
  });
  if (!attempt) return Fail(attempt.error());
  run.attempt = *attempt;
  if (!settings.first_step || openers.AreWholeJob()) return run;
  return Connect(settings, run.attempt)
      .and_then([&](const Client& client) {
        return client::ArchiveCalls(client).Mark(stream,
                                                 {Encode(openers.MarkOf(run.key, run.step))},
                                                 std::max(settings.open_timeout, kLeastPatience));
      })
      .map([&] { return run; });
}

// For ranks of which none has opened the stream. Others of their job may have.
Result<Run> BeginOrJoin(const std::string& stream, bool appends, const Openers& openers,
                        const Settings& settings) {
  if (!settings.first_step || openers.AreWholeJob()) {
    return BeginAnew(stream, std::nullopt, openers, settings);
  }
  const Step first = *settings.first_step;
  const Timeout patience = std::max(settings.open_timeout, kLeastPatience);
  const Result<wire::StreamImage> image = Connect(settings).and_then([&](const Client& client) {
    return client::ArchiveCalls(client)
        .Read({stream, first}, patience)
        .map_error([&](const Error& why) { return Explain(client, why, patience); });
  });
  if (!image) return Fail(image.error());
  const Result<RunMark> mark = Decode<RunMark>(image->mark);
  const Kinship kinship = mark ? openers.KinshipTo(*mark, first) : Kinship::kOtherRun;
  if (kinship == Kinship::kSameRun && appends) {
    return Run{.attempt = core::AttemptOf(image->epoch),
               .step = std::max(first, image->end),
               .key = mark->key,
               .came_back = true};
  }
  if (kinship == Kinship::kSameRun) return BeginAnew(stream, mark->key, openers, settings);
  if (kinship == Kinship::kOtherRun) return BeginAnew(stream, std::nullopt, openers, settings);
  // Either answer is right if no step is discarded, and none would have been appended to. With a
  // key, it discards no step that has come since the look. That must not be the marked run's.
  if (image->end <= first || !appends) {
    Result<Run> run = BeginAnew(stream, Draw(), openers, settings);
    if (run || run.error().code != Code::kConflict) return run;
  }
  return Fail(
      Code::kConflict,
      "the steps of stream {} from {} on may be from other ranks of this job, and FirstStep "
      "would discard them. Start the program with `sluice run -- COMMAND`, which gives "
      "each launch its own name",
      Quoted(stream), first);
}

}  // namespace

Run BeginRun(const std::string& stream, bool appends, const Ranks& ranks,
             const Settings& settings) {
  const std::vector<Run> earlier = EarlierRuns(stream, ranks, settings);
  if (appends && earlier.empty() && !settings.first_step) {
    Refuse("to append to an earlier run, set the parameter FirstStep to the step that comes next");
  }
  const Openers openers(ranks, settings);
  Result<Run> found;
  if (ranks.rank() == 0) {
    if (earlier.empty()) {
      found = BeginOrJoin(stream, appends, openers, settings);
    } else {
      found = appends ? GoOn(stream, earlier, settings)
                      : BeginAnew(stream, earlier.back().key, openers, settings);
    }
    // Ranks that have appended since have taken the hold over.
    const bool is_held = found && !earlier.empty() && earlier.back().step == found->step &&
                         HoldsStream(stream, settings);
    const bool was_torn = !earlier.empty() && earlier.back().torn;
    if (found && found->came_back && !was_torn && settings.stream_end == StreamEnd::kExit &&
        !is_held) {
      found =
          WholeImage(stream, settings).map([run = *found](const wire::StreamImage& image) mutable {
            run.had_ended = !image.has_live_writer;
            return run;
          });
    }
    if (found) {
      found->opening = Draw();
      found->by_whole_job = openers.AreWholeJob();
      found->job_has_opened =
          found->by_whole_job || std::ranges::any_of(earlier, &Run::job_has_opened);
    }
  }
  MustAll(ranks, found);
  const auto run = Must(Decode<Run>(ranks.Broadcast(Encode(*found))));
  // Its rewind stands, also if the writers then fail to open.
  RememberRun(stream, settings, run);
  if (run.passes_unknown_step) {
    Refuse(
        "step {} of stream {} has been read, and may be the one that these ranks failed to put, "
        "or other ranks'; the next Append goes on after it",
        run.step - 1, Quoted(stream));
  }
  return run;
}

Status CheckNoReaderHasLeft(const std::string& stream, const Run& run, const Ranks& ranks,
                            const Settings& settings) {
  if (ranks.rank() != 0 || !run.had_ended) return {};
  const Result<wire::StreamImage> image = WholeImage(stream, settings);
  if (!image) return Fail(image.error());
  const auto is_unread = [](const wire::StepImage& step) {
    return std::ranges::all_of(
        step.releases, [](const core::GroupReleases& group) { return group.ranks.empty(); });
  };
  const bool has_unread =
      image->read_to ? image->read_to < image->end : std::ranges::any_of(image->steps, is_unread);
  if (image->end == 0 || has_unread) return {};
  return Fail(Code::kConflict,
              "stream {} ended with the ranks that wrote it last, and a reader has come to that "
              "end. Keep them from MPI_Finalize until the last output, as by a barrier",
              Quoted(stream));
}

Habits& HabitsOfRun(const Run& run) {
  const std::scoped_lock lock(OfProcess().mutex);
  return OfProcess().habits[run.key];
}

void RememberRun(const std::string& stream, const Settings& settings, Run run) {
  const std::scoped_lock lock(OfProcess().mutex);
  OfProcess().runs[{settings.cluster_file, stream}] = run;
}

}  // namespace sluice::adios
