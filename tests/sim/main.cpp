// Runs seeds of the simulator on many cores. Each runs in a process of its own, so that a crash or
// a hang is reported like any other failure.
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <cstring>
#include <thread>

#include <CLI/CLI.hpp>

#include "base/codec.h"
#include "io/descriptor.h"
#include "sim/plan.h"
#include "sim/simulation.h"

namespace sluice::sim {
namespace {

struct Options {
  std::uint64_t first = 1;
  std::uint64_t count = 1;
  std::size_t jobs = std::thread::hardware_concurrency();
  std::uint64_t replay_every = 20;
  std::size_t max_failures = 20;
  Variant variant;
  bool only_recovery = false;
  bool only_mounts = false;
  bool verbose = false;
  bool traces = false;
};

struct Child {
  std::uint64_t seed = 0;
  io::Descriptor output;
};

struct Total {
  std::uint64_t times = 0;
  std::uint64_t seeds = 0;
};

// A report is far smaller than a pipe's buffer, so the child never waits for it to be read.
constexpr std::size_t kMaxReportBytes = 64 * kKiB;
constexpr rlim_t kCpuSecondsPerSeed = 120;

// Whether a fifth or more of the seed's faults reboot hosts or wipe them.
bool DwellsOnRecovery(std::uint64_t seed) {
  Rng rng(seed);
  const std::vector<Fault> faults = Plan::Draw(rng).faults;
  const auto kinds = std::ranges::count_if(faults, [](Fault fault) {
    return fault == Fault::kRebootMost || fault == Fault::kOutlast || fault == Fault::kLoseDisk ||
           fault == Fault::kLoseLedger || fault == Fault::kBootBeforeMounts;
  });
  return kinds > 0 && 5 * kinds >= std::ssize(faults);
}

bool DrawsMounts(std::uint64_t seed) {
  Rng rng(seed);
  return Plan::Draw(rng).mounts;
}

Report RunSeed(std::uint64_t seed, const Options& options) {
  Report report = Simulate(seed, options.verbose, options.variant);
  if (seed % options.replay_every == 0 && report.failure.empty()) {
    report.Require(Simulate(seed, false, options.variant).trace == report.trace,
                   "the seed does not replay exactly");
    ++report.counts["checked: replay"];
  }
  return report;
}

std::pair<pid_t, Child> Launch(std::uint64_t seed, const Options& options) {
  std::array<int, 2> ends{};
  Check(pipe(ends.data()) == 0, "a pipe can be made");
  io::Descriptor output(ends[0]);
  const io::Descriptor input(ends[1]);
  std::fflush(stdout);
  const pid_t pid = fork();
  Check(pid >= 0, "a process can be started");
  if (pid > 0) return {pid, Child{seed, std::move(output)}};

  const rlimit cpu{kCpuSecondsPerSeed, kCpuSecondsPerSeed};
  setrlimit(RLIMIT_CPU, &cpu);
  const Bytes report = Encode(RunSeed(seed, options));
  // exit() lets LeakSanitizer look.
  std::exit(write(input.get(), report.data(), report.size()) == std::ssize(report) ? 0 : 1);
}

Report Collect(const Child& child, int status) {
  if (WIFSIGNALED(status))
    return {.failure = fmt::format("crash: {}", strsignal(WTERMSIG(status)))};
  if (status != 0) return {.failure = fmt::format("crash: exit code {}", WEXITSTATUS(status))};
  Bytes bytes(kMaxReportBytes);
  bytes.resize(std::max<ssize_t>(read(child.output.get(), bytes.data(), bytes.size()), 0));
  return Decode<Report>(bytes).value();
}

int RunSeeds(const Options& options) {
  std::map<pid_t, Child> running;
  std::map<std::string, Total> totals;
  std::uint64_t drawn = 0;
  std::uint64_t launched = 0;
  std::size_t failures = 0;
  const auto more = [&] { return drawn < options.count && failures < options.max_failures; };
  while (more() || !running.empty()) {
    while (more() && running.size() < options.jobs) {
      const std::uint64_t seed = options.first + drawn++;
      if (options.only_recovery && !DwellsOnRecovery(seed)) continue;
      if (options.only_mounts && !DrawsMounts(seed)) continue;
      running.insert(Launch(seed, options));
      ++launched;
    }
    if (running.empty()) break;
    int status = 0;
    const Child child = std::move(running.extract(wait(&status)).mapped());
    const Report report = Collect(child, status);
    for (const auto& [what, times] : report.counts) {
      totals[what].times += times;
      ++totals[what].seeds;
    }
    if (options.traces) fmt::print("trace of {}: {:016x}\n", child.seed, report.trace);
    if (report.failure.empty()) continue;
    ++failures;
    fmt::print("seed {} FAILED: {}\n", child.seed, report.failure);
  }
  fmt::print("{:<50}{:>14}{:>10}\n", "", "times", "seeds");
  for (const auto& [what, total] : totals) {
    fmt::print("{:<50}{:>14}{:>10}\n", what, total.times, total.seeds);
  }
  fmt::print("{} seeds from {}: {} failed\n", launched, options.first, failures);
  return failures == 0 ? 0 : 1;
}

}  // namespace
}  // namespace sluice::sim

int main(int argc, char** argv) {
  sluice::sim::Options options;
  CLI::App app("Runs whole Sluice clusters under faults, one for each seed.");
  app.add_option("--seed", options.first, "The first seed")->capture_default_str();
  app.add_option("--count", options.count, "How many seeds")->capture_default_str();
  app.add_option("--jobs", options.jobs, "Seeds to run at once")->check(CLI::PositiveNumber);
  app.add_option("--replay-every", options.replay_every, "Run one seed in this many twice")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--max-failures", options.max_failures, "Start no seed after this many failures")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--cards", options.variant.cards,
                 "Give each host so many network cards, which fail too")
      ->check(CLI::Range(std::size_t{1}, sluice::kMaxCards));
  app.add_flag("--small-steps", options.variant.small_steps,
               "Make the steps many and small, with room to spare");
  app.add_flag("--racks", options.variant.racks,
               "Put the hosts in racks, whose loss is to be survived");
  app.add_flag("--lost-voters", options.variant.lost_voters,
               "Also lose most voters for good, and have an operator go on without them");
  app.add_flag("--crowded", options.variant.crowded,
               "Put all ranks on one host, where they share their messages");
  app.add_flag("--whole-puts", options.variant.whole_puts,
               "Put no stream array by array, as for seeds from 0.5.0");
  app.add_flag("--only-recovery", options.only_recovery,
               "Skip the seeds in which few faults reboot hosts or wipe them");
  app.add_flag("--only-mounts", options.only_mounts, "Skip the seeds that mount no device late");
  app.add_flag("--verbose", options.verbose, "Print the plan, faults, calls and nodes' logs");
  app.add_flag("--traces", options.traces, "Print a hash of each seed's events, to compare builds");
  CLI11_PARSE(app, argc, argv);
  return sluice::sim::RunSeeds(options);
}
