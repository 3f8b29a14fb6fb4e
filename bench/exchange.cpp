// Two coupled models. Each rank of the first puts its slice of a step. The same rank of the second
// opens the step, gets that slice, releases it and puts its own, which the first reads likewise.
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <iostream>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include <CLI/CLI.hpp>

#include "sluice/client.h"

namespace {

using sluice::Rank;
using sluice::Step;
using Clock = std::chrono::steady_clock;
using Values = std::vector<std::uint64_t>;

constexpr Step kWarmUpSteps = 5;

struct Options {
  std::uint32_t pairs = 1;
  std::uint64_t kib = 8;
  Step steps = 1000;
  bool overlap = false;
  std::string streams = "exchange-" + std::to_string(getpid());

  [[nodiscard]] std::uint64_t values() const { return kib * 1024 / sizeof(Values::value_type); }
  [[nodiscard]] std::string StreamOf(bool first) const { return streams + (first ? "-a" : "-b"); }
};

[[noreturn]] void Die(const std::string& why) {
  std::cerr << why + "\n";
  _exit(1);
}

template <class T>
T Must(sluice::Result<T> result) {
  if (!result) Die(result.error().message);
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

Values SliceOf(const Options& options, bool first, Rank rank, Step step) {
  constexpr std::uint64_t kOddFactor = 0x9E3779B97F4A7C15;
  Values values(options.values());
  std::ranges::generate(values, std::linear_congruential_engine<std::uint64_t, kOddFactor, 1, 0>(
                                    (step * options.pairs + rank) * 2 + (first ? 1 : 0)));
  return values;
}

void Report(std::vector<Clock::duration> times) {
  std::ranges::sort(times);
  const auto percentile = [&](std::size_t percent) {
    return times[times.size() * percent / 100] / std::chrono::microseconds(1);
  };
  std::cout << "median " << percentile(50) << " us, p99 " << percentile(99) << " us\n"
            << std::flush;
}

void RunRank(const Options& options, bool first, Rank rank) {
  const sluice::Client client = Must(sluice::Client::Connect());
  const sluice::Writer writer =
      Must(client.OpenWriter(options.StreamOf(first), rank, {.run = options.streams}));
  const sluice::Reader reader = Must(client.OpenReader(options.StreamOf(!first), "model", rank));
  const sluice::Declaration declaration{
      .arrays = {{"field", sluice::DType::kUint64, {options.pairs * options.values()}}},
      .participants = options.pairs,
      .consumers = {{"model", options.pairs}}};
  const sluice::Box slice{{rank * options.values()}, {options.values()}};

  const auto put = [&](Step step) {
    const Values out = SliceOf(options, first, rank, step);
    const sluice::Source piece{"field", slice, sluice::DType::kUint64, out.data()};
    Must(writer.Put(step, declaration, {&piece, 1}));
  };
  std::optional<sluice::Pending<void>> release;
  const auto read = [&](Step step) {
    Values in(options.values());
    const sluice::Target piece{"field", slice, sluice::DType::kUint64, in.data()};
    const sluice::OpenStep open = Must(reader.Open(step));
    Must(open.Get({&piece, 1}));
    if (in != SliceOf(options, !first, rank, step)) Die("wrong values");
    if (!options.overlap) return Must(open.Release());
    if (release) Must(release->Wait());
    release = open.StartRelease();
  };

  std::vector<Clock::duration> times;
  for (Step step = 0; step < kWarmUpSteps + options.steps; ++step) {
    const Clock::time_point began = Clock::now();
    if (first) put(step);
    read(step);
    if (!first) put(step);
    if (step >= kWarmUpSteps) times.push_back(Clock::now() - began);
  }
  if (release) Must(release->Wait());
  Must(writer.Close());
  if (first && rank == 0) Report(std::move(times));
}

}  // namespace

int main(int argc, char** argv) try {
  Options options;
  CLI::App app("Times an exchange between two models, on the cluster that SLUICE_CLUSTER names");
  app.option_defaults()->always_capture_default();
  app.add_option("--pairs", options.pairs, "Ranks of each model")->check(CLI::Range(1, 4096));
  app.add_option("--kib", options.kib, "Size of a rank's slice")->check(CLI::Range(1, 1 << 20));
  app.add_option("--steps", options.steps, "Exchanges to time")->check(CLI::PositiveNumber);
  app.add_flag("--overlap", options.overlap, "Go on while a release is under way");
  CLI11_PARSE(app, argc, argv);

  for (Rank process = 0; process < 2 * options.pairs; ++process) {
    const pid_t child = fork();
    if (child < 0) Die("cannot start a process for every rank");
    if (child > 0) continue;
    RunRank(options, process < options.pairs, process % options.pairs);
    return 0;
  }
  bool failed = false;
  for (int status = 0; wait(&status) > 0;) failed = failed || status != 0;
  return failed ? 1 : 0;
} catch (const std::exception& error) {
  Die(error.what());
}
