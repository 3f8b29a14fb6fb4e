// Times the members of an ensemble: alone, among the others, and beside a greedy neighbour.
#include <algorithm>
#include <cstdio>
#include <random>

#include <CLI/CLI.hpp>

#include "ensemble/trial.h"

namespace sluice::ensemble {
namespace {

struct Setting {
  const char* name = nullptr;
  bool alone = false;
  bool together = false;
  bool neighbour = false;
};

constexpr std::array kSettings{
    Setting{.name = "alone", .alone = true}, Setting{.name = "staggered"},
    Setting{.name = "staggered+neighbour", .neighbour = true},
    Setting{.name = "together", .together = true},
    Setting{.name = "together+neighbour", .together = true, .neighbour = true}};

Plan PlanFor(Plan plan, const Setting& setting) {
  constexpr std::uint32_t kMoreStepsAlone = 5;  // Or its median would be of very few.
  plan.prefix = fmt::format("bench-{:08x}", std::random_device()());
  plan.together = setting.together;
  if (!setting.neighbour) plan.neighbour_processes = 0;
  if (!setting.alone) return plan;
  plan.members = 1;
  plan.deaths = 0;
  plan.steps = std::min(plan.steps * kMoreStepsAlone, kMostSteps);
  plan.period_ms /= 2 * kMoreStepsAlone;
  return plan;
}

void AddOptions(CLI::App& app, Plan& plan) {
  const CLI::AsSizeValue size(/*kb_is_1000=*/true);
  app.option_defaults()->always_capture_default();
  app.add_option("--members", plan.members)->check(CLI::Range(1U, kMostMembers));
  app.add_option("--ranks", plan.ranks, "Of each member")->check(CLI::Range(2U, kMaxRanks));
  app.add_option("--ranks-per-client", plan.ranks_per_client)->check(CLI::PositiveNumber);
  app.add_option("--rank-bytes", plan.rank_bytes)->transform(size)->check(CLI::PositiveNumber);
  app.add_option("--steps", plan.steps, "After an untimed one")->check(CLI::Range(1U, kMostSteps));
  app.add_option("--period-ms", plan.period_ms, "From one step to the next");
  app.add_option("--deaths", plan.deaths, "Members that are killed in each step");
  app.add_option("--readers", plan.readers, "Ranks of the reader")->check(CLI::PositiveNumber);
  app.add_option("--neighbour-processes", plan.neighbour_processes, "Of eight ranks each")
      ->check(CLI::PositiveNumber);
  app.add_option("--neighbour-rank-bytes", plan.neighbour_rank_bytes)
      ->transform(size)
      ->check(CLI::PositiveNumber);
  app.add_option("--member-hosts", plan.member_hosts, "Network namespaces, as /proc/PID/ns/net");
  app.add_option("--reader-hosts", plan.reader_hosts, "Likewise");
  app.add_option("--neighbour-hosts", plan.neighbour_hosts, "Likewise");
}

}  // namespace
}  // namespace sluice::ensemble

int main(int argc, char** argv) {    // NOLINT(bugprone-exception-escape)
  using namespace sluice::ensemble;  // NOLINT(google-build-using-namespace)
  CLI::App app(
      "An ensemble on the cluster of $SLUICE_CLUSTER. Prints a line of JSON for each trial");
  Plan plan;
  AddOptions(app, plan);
  std::vector<std::string> trials(kSettings.size());
  std::ranges::transform(kSettings, trials.begin(), &Setting::name);
  app.add_option("--trials", trials)->check(CLI::IsMember(trials));
  CLI11_PARSE(app, argc, argv);

  for (const Setting& setting : kSettings) {
    if (std::ranges::count(trials, setting.name) == 0) continue;
    const auto figures = RunTrial(PlanFor(plan, setting));
    if (!figures) {
      fmt::print(stderr, "{}: {}\n", setting.name, figures.error().message);
      return 1;
    }
    sluice::bench::Report report{{"trial", setting.name}};
    report.update(*figures);
    fmt::print("{}\n", report.dump());
    std::ignore = std::fflush(stdout);
  }
}
