// bench.

#include "base/text.h"
#include "harness/run.h"
#include "node_flags.h"
#include "wire/settings_file.h"

namespace sluice::cli {
namespace {

struct Arguments {
  std::string workload_file;
  bool json = false;
  bench::RunOptions run;
  std::optional<std::uint32_t> steps;
  std::optional<std::uint32_t> compute_ms;
  std::optional<std::uint32_t> nodes;
  std::optional<std::uint64_t> memory;
  std::optional<std::uint64_t> flash;
  std::optional<std::uint64_t> flash_rate;
  std::optional<bench::ValueKind> values;
  bool async = false;
  bool no_barrier = false;
};

void AddRankOptions(CLI::App& app, Arguments& arguments) {
  bench::Spread& spread = arguments.run.spread;
  app.option_defaults()->group("Ranks");
  app.add_option("--ranks-per-process", spread.ranks_per_process,
                 "[default: 1, up to 512 ranks a machine]")
      ->transform(Number(1, kMaxRanks));
  app.add_option("--ranks-per-client", spread.ranks_per_client,
                 "Those that share a thread too [default: 1, up to 16,384 ranks]")
      ->transform(Number(1, kMaxRanks));
  app.add_option("--steps", arguments.steps, "In place of the workload's; later events are dropped")
      ->transform(Number(1, bench::kMaxSteps));
  app.add_option("--compute-ms", arguments.compute_ms, "In place of the producers' compute_ms")
      ->transform(Number(0, INT32_MAX));
  const std::vector<std::string> kinds(bench::kValueKindNames.begin(),
                                       bench::kValueKindNames.end());
  const auto set_values = [&arguments, kinds](const std::string& name) {
    arguments.values =
        static_cast<bench::ValueKind>(std::ranges::find(kinds, name) - kinds.begin());
  };
  app.add_option_function<std::string>("--values", set_values, "In place of the workload's")
      ->check(CLI::IsMember(kinds));
  app.add_flag("--async", arguments.async, "Make the producers' puts non-blocking");
  app.add_flag("--no-barrier", arguments.no_barrier, "Producers do not meet after each step");
}

void AddRunningClusterOptions(CLI::App& app, bench::RunOptions& run) {
  app.option_defaults()->group("A running cluster");
  CLI::Option* cluster =
      app.add_option("--cluster", run.cluster_file, "Its file; $SLUICE_CLUSTER is not consulted")
          ->type_name("FILE")
          ->take_last();
  // The program's own --cluster, given before the command's name, is under the same rules.
  app.preparse_callback([&app, cluster](std::size_t /*words*/) {
    cluster->add_result(app.get_parent()->get_option("--cluster")->results());
  });
  const auto set_coordinator = [&run](const std::string& text) {
    RequireUsage(
        wire::ParseAddress(text).map([&](Address at) { run.coordinator = std::move(at); }));
  };
  CLI::Option* hosts =
      app.add_option("--hosts", run.spread.hosts, "Spread the ranks over this many machines")
          ->transform(Number(1, kMaxRanks));
  CLI::Option* index =
      app.add_option("--host-index", run.spread.host_index, "Which this is; 0 prints the figures")
          ->transform(Number(0, kMaxRanks));
  CLI::Option* coordinator = app.add_option_function<std::string>(
      "--coordinator", set_coordinator, "HOST:PORT, where host 0 listens for the others");
  hosts->needs(cluster, index, coordinator);
  index->needs(hosts);
  coordinator->needs(hosts);
}

void AddOwnClusterOptions(CLI::App& app, Arguments& arguments) {
  bench::RunOptions& run = arguments.run;
  const std::size_t options_before = app.get_options().size();
  app.option_defaults()->group("The cluster that bench starts, in place of the workload's");
  AddNodeCount(app, arguments.nodes, "How many");
  app.add_option("--memory", arguments.memory, "Of each")->transform(Size(node::kMinMemoryBytes));
  app.add_option("--flash", arguments.flash, "Of each")->transform(Size());
  app.add_option("--flash-rate", arguments.flash_rate, "Of each")->transform(Rate());
  app.add_option("--threads", run.node_threads, "Data threads of each")->transform(Number(1, 64));
  app.add_option("--scratch", run.scratch, "A folder on a real disk, for flash")
      ->type_name("DIR")
      ->capture_default_str();
  app.add_option("--logs", run.logs, "Keep the nodes' logs here")->type_name("DIR");
  AddStripeFlags(app, run.policy);
  const std::vector<CLI::Option*> options = app.get_options();
  for (CLI::Option* option : std::span(options).subspan(options_before)) {
    option->excludes("--cluster");
  }
}

Result<bench::Workload> LoadWorkload(const Arguments& arguments) {
  const Result<std::string> text = wire::ReadText(arguments.workload_file);
  if (!text) return Fail(text.error());
  Result<bench::Workload> workload = bench::ParseWorkload(*text);
  if (!workload) {
    return Fail(Code::kInvalidArgument, "{}: {}", Quoted(arguments.workload_file),
                workload.error().message);
  }
  workload->steps = arguments.steps.value_or(workload->steps);
  std::erase_if(workload->events,
                [&](const bench::Event& event) { return event.step >= workload->steps; });
  if (arguments.compute_ms) workload->producers.compute = Timeout(*arguments.compute_ms);
  workload->values = arguments.values.value_or(workload->values);
  workload->producers.async |= arguments.async;
  workload->producers.barrier = !arguments.no_barrier;
  if (arguments.no_barrier && !workload->events.empty()) {
    return Fail(Code::kInvalidArgument, "--no-barrier does not suit a workload that has events");
  }
  bench::ClusterSize& cluster = workload->cluster;
  cluster = {.nodes = arguments.nodes.value_or(cluster.nodes),
             .memory = arguments.memory.value_or(cluster.memory),
             .flash = arguments.flash.value_or(cluster.flash),
             .flash_bytes_per_s = arguments.flash_rate.value_or(cluster.flash_bytes_per_s)};
  return workload;
}

void PrintJson(const bench::Workload& workload, const bench::RunResult& result) {
  bench::Report report = result.report.value_or(bench::Report{{"name", workload.name}});
  report["verified"] = result.outcome.has_value();
  if (!result.outcome) report["error"] = result.outcome.error().message;
  fmt::print("{}\n", report.dump(-1, ' ', true, bench::Report::error_handler_t::replace));
}

Status RunBench(const Arguments& arguments, const bench::Workload& workload) {
  const bool first_host = arguments.run.spread.host_index == 0;
  const auto say = [&](const std::string& text) {
    std::FILE* stream = arguments.json ? stderr : stdout;
    if (first_host) fmt::print(stream, "{}", text);
    std::fflush(stream);
  };
  const bench::Decomposition decomposition(workload);
  say(bench::Introduce(workload, decomposition));
  const bench::RunResult result = bench::Run(workload, decomposition, arguments.run);
  if (result.report) say(bench::Summarize(*result.report));
  if (result.outcome) say("Every value was right, and nothing is left allocated.\n");
  if (arguments.json) PrintJson(workload, result);
  return result.outcome;
}

class Bench {
 public:
  void Define(CLI::App& app) {
    bench::RunOptions& run = arguments_.run;
    app.add_option("WORKLOAD", arguments_.workload_file, "A workload's JSON file")->required();
    app.add_flag("--json", arguments_.json, "Print the figures as one line of JSON");
    AddDuration(app, "--patience", run.patience, "Fail when nothing moves for this long");
    AddDuration(app, "--watch", run.watch_interval,
                "The least time between looks at the cluster's status; 0 for none");
    AddRankOptions(app, arguments_);
    AddRunningClusterOptions(app, run);
    AddOwnClusterOptions(app, arguments_);
  }

  Status Run() {
    const Result<bench::Workload> workload = LoadWorkload(arguments_);
    RequireUsage(workload.and_then([&](const bench::Workload& loaded) {
      return bench::CheckOptions(loaded, arguments_.run);
    }));
    // A run has done its own retrying, so every failure is final.
    return RunBench(arguments_, *workload).map_error([](const Error& error) {
      return Error{Code::kSystem, error.message};
    });
  }

 private:
  Arguments arguments_;
};

}  // namespace

void AddBenchCommand(const CommandGroup& group) {
  group.Add<Bench>("bench", "Run a workload, verify every value, and time it");
}

}  // namespace sluice::cli
