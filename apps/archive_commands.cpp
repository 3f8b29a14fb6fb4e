// archive, convert, export, import and prune.

#include <charconv>
#include <cstdlib>
#include <fstream>

#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "archive/archive.h"
#include "archive/series/follow.h"
#include "archive/series/step_log.h"
#include "base/text.h"
#include "connection.h"
#include "convert/convert.h"

namespace sluice::cli {
namespace {

// "I/N", or "slurm" for this task of an srun.
archive::Part ParsePart(const std::string& typed) {
  std::string text = boost::erase_all_copy(typed, " ");
  if (text == "slurm") {
    const char* const task = std::getenv("SLURM_PROCID");
    const char* const tasks = std::getenv("SLURM_STEP_NUM_TASKS");
    if (task == nullptr || tasks == nullptr) {
      throw CLI::ValidationError("--part slurm needs a command that srun started");
    }
    text = fmt::format("{}/{}", task, tasks);
  }
  archive::Part part{.count = 0};
  const char* const end = text.data() + text.size();
  const auto [slash, error] = std::from_chars(text.data(), end, part.index);
  if (error == std::errc() && *slash == '/' &&
      std::from_chars(slash + 1, end, part.count).ptr == end && part.index < part.count &&
      part.count <= kMaxRanks) {
    return part;
  }
  throw CLI::ValidationError(
      fmt::format("--part: {} is neither slurm nor I/N, with I from 0 to N - 1 and N at most {}",
                  Quoted(typed), kMaxRanks));
}

// Loading the program takes longer than a quick model's first puts. The kernel's times include
// those of a script that became this program by `exec`, and so are capped.
Instant WhenStarted() {
  std::int64_t running_ns = 0;
  std::int64_t runnable_ns = 0;
  std::ifstream("/proc/self/schedstat") >> running_ns >> runnable_ns;
  const std::chrono::nanoseconds loading(running_ns + runnable_ns);
  return std::chrono::steady_clock::now() - std::min<Duration>(loading, 250ms);
}

CLI::Validator PeriodOrSteps() {
  const auto check = [](std::string& typed) -> std::string {
    if (dataset::SpanCalled(typed) || Number(1, INT32_MAX)(typed).empty()) return "";
    return Quoted(typed) + " is neither day, month, year nor a number of steps from 1 on";
  };
  return {check, "PERIOD"};
}

void Tell(const std::string& line) {
  fmt::print("{}\n", Escaped(line));
  std::fflush(stdout);
}

// What all that move steps to or from a folder have in common.
struct Movers {
  void Define(CLI::App& app) {
    app.add_option("--threads", threads, "Each moves up to 32 MiB at a time")
        ->capture_default_str()
        ->transform(Number(1, 64));
    app.add_option_function<std::string>(
           "--part", [this](const std::string& typed) { part = ParsePart(typed); },
           "Share the work: I/N for the Ith of N processes, from 0, or slurm for those of an srun")
        ->type_name("PART");
    connection.Define(app);
  }

  [[nodiscard]] archive::Options Start() {
    return {connection.Start(), threads, connection.Patience(), Tell, part};
  }

  Connection connection;
  std::size_t threads = archive::Options{}.threads;
  archive::Part part;
};

// What an export and an import have in common.
struct Transfer : Movers {
  void Define(CLI::App& app, const char* flag) {
    TakeWordsAsTheyAre(app.add_option("STREAM", streams, "Only these streams [default: all]"))
        ->check(NotEmpty());
    app.add_option(flag, folder, "The export's folder")->required()->check(NotEmpty());
    Movers::Define(app);
  }

  std::string folder;
  std::set<std::string> streams;
};

class Archive {
 public:
  void Define(CLI::App& app) {
    using archive::Statistic;
    AddStream(app, recipe_.stream);
    app.add_option("--to", folder_, "The archive's folder")->required()->check(NotEmpty());
    app.add_option("--arrays", arrays_,
                   "Only these arrays, as in t,u,v, and their coordinates [default: all]")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->check(NotEmpty());
    app.add_flag("--no-coordinates{false}", recipe_.takes_coordinates,
                 "Take no time, coordinates or bounds that --arrays does not name")
        ->needs("--arrays");
    app.add_option("--every", recipe_.every, "Only the steps whose numbers are multiples of N")
        ->transform(Number(1, INT32_MAX));
    for (const auto& [statistic, plural] : {std::pair(Statistic::kMean, "means"),
                                            {Statistic::kMin, "minima"},
                                            {Statistic::kMax, "maxima"},
                                            {Statistic::kSum, "sums"}}) {
      app.add_option(
             fmt::format("--{}", NameOf(statistic)), periods_[statistic],
             fmt::format("Write the {} of each day, month or year, or of each N steps", plural))
          ->transform(PeriodOrSteps());
    }
    app.add_flag("--skip-missing", recipe_.skips_missing,
                 "Take those of the values that are there, and not none if one is missing");
    app.add_option("--period-start", recipe_.period_start,
                   "A step at which a period begins [default: the stream's first]")
        ->transform(Number(0, kMaxStep));
    app.add_option(
           "--restart-points", choices_.restart_points,
           "For how many steps to keep sums, in case the model restarts there [default: two "
           "periods and at least 48, or 8 announced checkpoints]")
        ->transform(Number(0, INT32_MAX));
    app.add_flag(
        "--replace", choices_.replace,
        "The model has restarted in a new cluster: its steps and rewinds replace the old steps");
    app.add_flag(
        "--take-over", choices_.take_over,
        "Take the group from the folder or the program that has it, which gets no more steps");
    app.add_flag("--trust-filters", choices_.trust_filters,
                 "Release steps even before --every, and each name of --arrays, has matched one");
    app.add_flag(
        "--exact-integers", choices_.exact_integers,
        "Among integers beyond 2^53, store a number that xarray does not mask for what is missing");
    app.add_option("--accept-missed-before", choices_.accept_missed_before,
                   "Succeed though the archive came too late for steps before this one")
        ->transform(Number(0, archive::kNoStep));
    app.add_option("--group", choices_.group, "The consumer group that the archive is")
        ->capture_default_str()
        ->check(NotEmpty());
    // For `sluice run`, whose archives take turns.
    app.add_flag("--stop-quietly", stops_quietly_)->group("");
    movers_.Define(app);
  }

  Status Run() {
    for (const std::string& name : arrays_) recipe_.arrays.insert(boost::trim_copy(name));
    std::erase_if(periods_, [](const auto& each) { return each.second.empty(); });
    if (periods_.empty() &&
        (recipe_.period_start || choices_.restart_points || recipe_.skips_missing)) {
      throw CLI::ValidationError(
          "--period-start, --restart-points and --skip-missing need --mean, --min, --max or --sum");
    }
    if (!periods_.empty()) recipe_.statistics.clear();
    for (const auto& [statistic, period] : periods_) {
      if (period != periods_.begin()->second) {
        throw CLI::ValidationError(
            "--mean, --min, --max and --sum share the rows, so they need the same N or period. For "
            "another, run a second archive with its own --to and --group");
      }
      recipe_.statistics.push_back(statistic);
      recipe_.span = dataset::SpanCalled(period);
      if (!recipe_.span) recipe_.period = std::stoull(period);
    }
    if (recipe_.span && (recipe_.period_start || !recipe_.takes_coordinates)) {
      throw CLI::ValidationError(
          "days, months and years go by the time, so leave out --period-start and "
          "--no-coordinates");
    }
    choices_.given_at = WhenStarted();
    Status followed = archive::Follow(folder_, recipe_, choices_, movers_.Start());
    if (stops_quietly_ && !followed && followed.error().code == Code::kCancelled)
      throw CLI::RuntimeError(kRetryLater);
    return followed;
  }

 private:
  std::string folder_;
  std::vector<std::string> arrays_;
  std::map<archive::Statistic, std::string> periods_;
  archive::Recipe recipe_;
  archive::FollowChoices choices_;
  bool stops_quietly_ = false;
  Movers movers_;
};

class Convert {
 public:
  void Define(CLI::App& app) {
    app.add_option("ARCHIVE", folder_, "The archive's folder")->required()->check(NotEmpty());
    app.add_option("--to", file_, "The netCDF file")->required()->check(NotEmpty());
    app.add_option_function<std::string>(
           "--per",
           [this](const std::string& typed) {
             choices_.per = dataset::SpanCalled(typed);
             if (!choices_.per) throw CLI::ValidationError("--per takes day, month or year");
           },
           "A file for each day, month or year, with the date in its name")
        ->type_name("PERIOD");
    CLI::Option* const follow =
        app.add_flag("--follow", choices_.follow,
                     "Write each file once it is complete, until the archive's stream ends");
    AddDuration(app, "--wait", options_.patience,
                "How long to follow a folder in which no archive is at work")
        ->needs(follow);
    app.add_option("--deflate", choices_.deflate, "From 0, for no compression, to 9")
        ->capture_default_str()
        ->transform(Number(0, 9));
    app.add_flag("--replace", choices_.replace,
                 "Overwrite files that were not made from this archive");
    app.add_option("--threads", options_.threads, "Each takes about 20 MiB")
        ->capture_default_str()
        ->transform(Number(1, 256));
  }

  Status Run() {
    choices_.archive = folder_;
    choices_.to = file_;
    return convert::Convert(choices_, options_);
  }

 private:
  std::string folder_;
  std::string file_;
  convert::Choices choices_;
  archive::Options options_{.patience = 10min, .tell = Tell};
};

class Export {
 public:
  void Define(CLI::App& app) { transfer_.Define(app, "--to"); }

  Status Run() { return archive::Export(transfer_.folder, transfer_.streams, transfer_.Start()); }

 private:
  Transfer transfer_;
};

class Import {
 public:
  void Define(CLI::App& app) {
    transfer_.Define(app, "--from");
    app.add_flag("--skip-gaps", choices_.skip_gaps, "Go on past a step that is missing or damaged");
    app.add_flag("--keep-open", choices_.keep_open,
                 "Close no stream, since a model will go on with it");
    CLI::Option* const restore = app.add_flag(
        "--restore", choices_.restore,
        "Take rewound steps too, and rewind a stream to the first step that the cluster has lost");
    app.add_option("--of-attempt", choices_.attempt,
                   "Take STREAM's rewound steps of this attempt, though a later one has gone on")
        ->transform(Number(0, UINT32_MAX))
        ->needs(restore, "STREAM");
  }

  Status Run() {
    return archive::Import(transfer_.folder, transfer_.streams, choices_, transfer_.Start());
  }

 private:
  Transfer transfer_;
  archive::ImportChoices choices_;
};

class Prune {
 public:
  void Define(CLI::App& app) {
    TakeWordsAsTheyAre(app.add_option("STREAM", streams_, "Only these streams [default: all]"))
        ->check(NotEmpty());
    app.add_option("--from", folder_, "The folder of an export or an archive")
        ->required()
        ->check(NotEmpty());
  }

  Status Run() {
    if (archive::IsArchive(folder_))
      return archive::PruneArchive(folder_, streams_, {.tell = Tell});
    return archive::Prune(folder_, streams_, {.tell = Tell});
  }

 private:
  std::string folder_;
  std::set<std::string> streams_;
};

}  // namespace

void AddArchiveCommands(const CommandGroup& group) {
  group.Add<Archive>("archive", "Follow a stream into one compressed Zarr store, or its means");
  group.Add<Convert>("convert", "Write an archive as compressed netCDF-4 files");
  group.Add<Export>("export", "Save the unreleased steps in a folder, as Zarr, and verify them");
  group.Add<Import>("import", "Put the steps of an export into this cluster");
  group.Add<Prune>("prune", "Delete an export's rewound steps, or an archive's, and its old sums");
}

}  // namespace sluice::cli
