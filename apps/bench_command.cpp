#include "bench_command.h"

#include <memory>

#include "base/text.h"
#include "bench/run.h"
#include "wire/cluster_file.h"
#include "wire/settings_file.h"

namespace sluice {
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
  bool async = false;
};

// An option whose text `parse` turns into `target`.
template <class T, class Parse>
CLI::Option* AddParsed(CLI::App& app, const std::string& name, T& target, Parse parse,
                       const std::string& help) {
  const auto assign = [&target, name, parse](const std::string& text) {
    const auto value = parse(text);
    if (!value) throw CLI::ValidationError(name, value.error().message);
    target = *value;
  };
  return app.add_option_function<std::string>(name, assign, help);
}

Result<std::uint32_t> ParseFragmentSize(std::string_view text) {
  return ParseSize(text).map([](std::uint64_t bytes) {
    return static_cast<std::uint32_t>(std::min<std::uint64_t>(bytes, UINT32_MAX));
  });
}

void AddRankOptions(CLI::App& app, Arguments& arguments) {
  bench::RunOptions& run = arguments.run;
  const CLI::Range ranks(1U, kMaxRanks);
  app.option_defaults()->group("Ranks");
  app.add_option("--ranks-per-process", run.spread.ranks_per_process,
                 "Default: 1, up to 512 ranks a machine")
      ->check(ranks);
  app.add_option("--ranks-per-client", run.spread.ranks_per_client,
                 "Ranks that share a thread and a client. Default: 1, up to 16,384 ranks")
      ->check(ranks);
  app.add_option("--steps", arguments.steps, "In place of the workload's; later events are dropped")
      ->check(CLI::Range(1U, bench::kMaxSteps));
  app.add_option("--compute-ms", arguments.compute_ms, "In place of the producers' compute_ms");
  app.add_flag("--async", arguments.async, "Make the producers' puts non-blocking");
}

CLI::Option* AddRunningClusterOptions(CLI::App& app, bench::RunOptions& run) {
  app.option_defaults()->group("A running cluster");
  CLI::Option* cluster = app.add_option("--cluster", run.cluster_file,
                                        "Its cluster.json. $SLUICE_CLUSTER is not consulted")
                             ->type_name("FILE");
  CLI::Option* coordinator = AddParsed(app, "--coordinator", run.coordinator, wire::ParseAddress,
                                       "Where host 0 is to listen for the others")
                                 ->type_name("HOST:PORT");
  CLI::Option* index = app.add_option("--host-index", run.spread.host_index,
                                      "Which this is, from 0. Host 0 prints the figures");
  CLI::Option* hosts =
      app.add_option("--hosts", run.spread.hosts,
                     "Spread the ranks over this many machines, each running bench")
          ->check(CLI::Range(1U, kMaxRanks))
          ->needs(cluster, coordinator, index);
  index->needs(hosts);
  coordinator->needs(hosts);
  return cluster;
}

void AddOwnClusterOptions(CLI::App& app, Arguments& arguments, CLI::Option* running_cluster) {
  bench::RunOptions& run = arguments.run;
  app.option_defaults()->group("The cluster that bench starts");
  for (CLI::Option* option : {
           app.add_option("--nodes", arguments.nodes, "In place of the workload's"),
           AddParsed(app, "--memory", arguments.memory, ParseSize, "Likewise")->type_name("SIZE"),
           AddParsed(app, "--flash", arguments.flash, ParseSize, "Likewise")->type_name("SIZE"),
           AddParsed(app, "--flash-rate", arguments.flash_rate, ParseRate, "Likewise")
               ->type_name("RATE"),
           app.add_option("--data-fragments", run.policy.data,
                          "The most in a stripe; 1 is a mirror")
               ->capture_default_str(),
           app.add_option("--parity", run.policy.parity, "Parity fragments in a stripe")
               ->capture_default_str(),
           AddParsed(app, "--min-fragment", run.policy.min_fragment_bytes, ParseFragmentSize,
                     "A small put gets fewer fragments instead of smaller ones")
               ->type_name("SIZE"),
           AddParsed(app, "--max-fragment", run.policy.max_fragment_bytes, ParseFragmentSize,
                     "A large put gets more stripes instead of larger fragments")
               ->type_name("SIZE"),
           app.add_option("--threads", run.node_threads, "Data threads of each node"),
           app.add_option("--scratch", run.scratch, "A folder on a real disk, for flash")
               ->type_name("DIR")
               ->capture_default_str(),
           app.add_option("--logs", run.logs, "Keep the nodes' logs in this folder")
               ->type_name("DIR"),
       }) {
    option->excludes(running_cluster);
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
  workload->producers.async |= arguments.async;
  bench::ClusterSize& cluster = workload->cluster;
  cluster = {.nodes = arguments.nodes.value_or(cluster.nodes),
             .memory = arguments.memory.value_or(cluster.memory),
             .flash = arguments.flash.value_or(cluster.flash),
             .flash_bytes_per_s = arguments.flash_rate.value_or(cluster.flash_bytes_per_s)};
  return workload;
}

int RunBench(const Arguments& arguments) {
  constexpr int kFailed = 1;
  constexpr int kWrongUsage = 2;
  const bench::Spread& spread = arguments.run.spread;
  const Result<bench::Workload> workload =
      spread.host_index < spread.hosts
          ? LoadWorkload(arguments)
          : Fail(Code::kInvalidArgument, "--host-index must be less than --hosts");
  if (!workload) {
    fmt::print(stderr, "sluice bench: {}\n", workload.error().message);
    return kWrongUsage;
  }

  const bool reports = spread.host_index == 0;
  std::FILE* prose = arguments.json ? stderr : stdout;
  const bench::Decomposition decomposition(*workload);
  if (reports) fmt::print(prose, "{}", bench::Introduce(*workload, decomposition));
  std::fflush(prose);
  auto [outcome, figures] = bench::Run(*workload, decomposition, arguments.run);
  if (figures) fmt::print(prose, "{}", bench::Summarize(*figures));
  if (outcome && reports)
    fmt::print(prose, "Every value was right, and nothing is left allocated.\n");
  std::fflush(prose);
  if (!outcome) fmt::print(stderr, "sluice bench: {}\n", outcome.error().message);
  if (arguments.json) {
    bench::Report report = figures.value_or(bench::Report{{"name", workload->name}});
    report["verified"] = outcome.has_value();
    if (!outcome) report["error"] = outcome.error().message;
    fmt::print("{}\n", report.dump(-1, ' ', true, bench::Report::error_handler_t::replace));
  }
  if (outcome) return 0;
  return outcome.error().code == Code::kInvalidArgument ? kWrongUsage : kFailed;
}

}  // namespace

void AddBenchCommand(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& bench = *app.add_subcommand("bench", "Run a workload, verify every value, and time it");
  bench.add_option("WORKLOAD", arguments->workload_file, "A workload's JSON file")->required();
  bench.add_flag("--json", arguments->json, "Print the figures as one line of JSON");
  AddParsed(bench, "--patience", arguments->run.patience, ParseDuration,
            "Fail when nothing moves for this long. Default: 3m")
      ->type_name("TIME");
  AddParsed(bench, "--watch", arguments->run.watch_interval, ParseDuration,
            "Time between looks at the cluster's status; 0 for none. Default: 200ms or more")
      ->type_name("TIME");
  AddRankOptions(bench, *arguments);
  AddOwnClusterOptions(bench, *arguments, AddRunningClusterOptions(bench, arguments->run));
  bench.callback([arguments, &exit_code] { exit_code = RunBench(*arguments); });
}

}  // namespace sluice
