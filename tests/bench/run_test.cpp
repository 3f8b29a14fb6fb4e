// `sluice bench` itself, on real processes.
#include <gmock/gmock.h>

#include <csignal>
#include <filesystem>

#include "bench/sample.h"
#include "io/event_loop.h"
#include "support/cluster_test.h"

namespace sluice::bench {
namespace {

using nlohmann::json;
using test::Must;
using test::Outcome;
using testing::HasSubstr;

json Verified(const Outcome& outcome) {
  if (outcome.exit_code != 0) throw std::runtime_error(outcome.err);
  json report = json::parse(outcome.out);
  EXPECT_EQ(report["verified"], true);
  return report;
}

class OwnCluster : public testing::Test {
 protected:
  std::vector<std::string> Command(std::string_view changes, std::vector<std::string> flags = {}) {
    flags.insert(flags.begin(), {"bench", inputs_.Write("workload.json", Sample(changes)), "--json",
                                 "--scratch", scratch_.path()});
    return test::SluiceCommand(flags);
  }
  Outcome Bench(std::string_view changes, std::vector<std::string> flags = {}) {
    return test::Process(Command(changes, std::move(flags))).Wait();
  }
  [[nodiscard]] bool HasFiles() const { return !std::filesystem::is_empty(scratch_.path()); }
  void TearDown() override { EXPECT_FALSE(HasFiles()); }

 private:
  test::ScratchFolder inputs_;
  test::ScratchFolder scratch_;
};

TEST_F(OwnCluster, ReportsWhatScriptsRelyOn) {
  const json report = Verified(Bench(R"({"queue_limit": 2})"));
  const std::uint64_t step_bytes = 61 * 83 * (5 * 4 + 8);
  EXPECT_EQ(report["steps_completed"], 8);
  EXPECT_EQ(report["steps_incomplete"], 0);
  EXPECT_EQ(report["written_bytes"], 6 * step_bytes);
  EXPECT_EQ(report["read_bytes"], 6 * step_bytes);
  EXPECT_EQ(report["spilled_bytes"], 0);
  for (const char* field : {"gb_per_s", "steps_per_s", "stall_share", "node_peak_rss_bytes"}) {
    EXPECT_GT(report[field], 0) << field;
  }
  EXPECT_EQ(report["per_step"]["stall_ms"].size(), 8);
}

TEST_F(OwnCluster, VerifiesArraysOfLessPrecision) {
  for (const char* values : {"land", "noise"}) {
    const json report = Verified(Bench(R"({
      "arrays": [{"name": "a", "dtype": "float32", "shape": [3, 50, 70], "keep_bits": 9},
                 {"name": "b", "dtype": "float64", "shape": [50, 70], "keep_bits": 30},
                 {"name": "c", "dtype": "float64", "shape": [50, 70], "as_float32": true}],
      "producers": {"grid": [3, 4], "masked": 0.3}})",
                                       {"--values", values}));
    EXPECT_EQ(report["steps_completed"], 8);
  }
}

TEST_F(OwnCluster, VerifiesUnevenShapesFromRanksThatShareClients) {
  const json report = Verified(Bench(R"({
    "arrays": [{"name": "a", "dtype": "uint8", "shape": [3, 50, 70]},
               {"name": "b", "dtype": "int32", "shape": [70], "every": 3},
               {"name": "c", "dtype": "float64", "shape": []}],
    "producers": {"grid": [3, 4], "skew": 1, "halo": [1, 2], "masked": 0.3, "scatter": 4, "async": true},
    "consumers": [{"name": "cut", "grid": [2, 1, 3]},
                  {"name": "hot", "grid": [2], "arrays": ["a"], "whole": true,
                   "region": {"start": [7, 9], "count": [20, 1]}}]})",
                                     {"--ranks-per-process", "6", "--ranks-per-client", "4"}));
  EXPECT_EQ(report["producers"], 8);
  EXPECT_EQ(report["steps_completed"], 8);
}

TEST_F(OwnCluster, VerifiesScatteredRunsAsListsAlongAnyAxisAndAsBoxes) {
  for (const char* producers :
       {R"("grid": [3, 1, 1])", R"("grid": [3, 1])", R"("grid": [3])", R"("grid": [2, 1, 2])",
        R"("grid": [3, 1], "halo": [1, 1])", R"("grid": [2, 2], "boxes": true)"}) {
    const json report = Verified(Bench(fmt::format(R"({{
      "arrays": [{{"name": "a", "dtype": "uint8", "shape": [9, 50, 70]}},
                 {{"name": "b", "dtype": "float64", "shape": [50, 1], "copies": 3}}],
      "producers": {{{}, "scatter": 2}}, "consumers": [{{"name": "cut", "grid": [2, 1]}}]}})",
                                                   producers)));
    EXPECT_EQ(report["steps_completed"], 8) << producers;
  }
}

TEST_F(OwnCluster, VerifiesEveryArrayOfRanksThatReuseTheirMemory) {
  for (const char* ranks : {"1", "3"}) {
    const json report = Verified(Bench(R"({"reuse_memory": true, "producers": {"halo": [1, 2]},
      "arrays": [{"name": "a", "dtype": "float32", "shape": [3, 50, 70], "copies": 2},
                 {"name": "b", "dtype": "float64", "shape": [50, 70], "every": 2}]})",
                                       {"--ranks-per-client", ranks}));
    EXPECT_EQ(report["read_bytes"], 50 * 70 * (6 * 2 * 3 * 4 + 3 * 8)) << ranks;
  }
}

TEST_F(OwnCluster, CatchesAWrongValueBeforeItsMemoryIsReused) {
  const Outcome outcome = Bench(
      R"({"reuse_memory": true, "events": [{"step": 3, "do": "plant_wrong_value", "rank": 3}]})");
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.err, HasSubstr("wrong value in step 3, at [0, 31, 42] of 'temp'"));
}

TEST_F(OwnCluster, CatchesAPlantedWrongValue) {
  const Outcome outcome =
      Bench(R"({"events": [{"step": 3, "do": "plant_wrong_value", "rank": 3}]})");
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.err,
              HasSubstr("consumer 1 of 'stats': wrong value in step 3, at [0, 31, 42]"));
  EXPECT_EQ(json::parse(outcome.out)["verified"], false);
}

TEST_F(OwnCluster, LockstepWaitsForTheReaders) {
  const json steps = Verified(Bench(R"({"producers": {"lockstep": true},
    "consumers": [{"name": "slow", "grid": [2], "compute_ms": 20}]})"))["per_step"];
  for (int step = 1; step < 8; ++step)
    EXPECT_GE(steps["began_ms"][step], steps["ended_ms"][step - 1]);
}

TEST_F(OwnCluster, HeldConsumersFallBehind) {
  const json steps = Verified(
      Bench(R"({"events": [{"step": 2, "do": "hold_consumers", "group": "stats", "steps": 3}]})"))
      ["per_step"];
  EXPECT_GE(steps["opened_ms"][2], steps["put_ms"][5]);
}

TEST_F(OwnCluster, ARefusalEndsAHold) {
  const json report = Verified(Bench(R"({"steps": 30, "cluster": {"nodes": 3}, "values": "noise",
    "arrays": [{"name": "a", "dtype": "uint8", "shape": [2000, 4000]}],
    "producers": {"put_timeout_ms": 2000},
    "events": [{"step": 0, "do": "hold_consumers", "group": "stats", "steps": 29}]})"));
  EXPECT_GT(report["refusals"], 0);
  EXPECT_EQ(report["steps_completed"], 30);
}

TEST_F(OwnCluster, ADelayedProducerLosesNothing) {
  const json report =
      Verified(Bench(R"({"events": [{"step": 3, "do": "delay_producer", "rank": 1, "ms": 500}]})"));
  const json& steps = report["per_step"];
  EXPECT_GE(steps["put_ms"][3].get<double>() - steps["began_ms"][3].get<double>(), 500);
  EXPECT_LE(report["events"][0]["own_stall_ms"], steps["stall_ms"][3]);
  EXPECT_EQ(report["steps_completed"], 8);
}

TEST_F(OwnCluster, KilledRanksResume) {
  const json report = Verified(Bench(R"({"events": [
    {"step": 2, "do": "kill_producer", "rank": 0, "restart_after_ms": 50},
    {"step": 4, "do": "kill_producer", "rank": 0, "restart_after_ms": 50, "during": "put"},
    {"step": 3, "do": "kill_consumer", "group": "stats", "rank": 2, "restart_after_ms": 50, "during": "get"}]})"));
  EXPECT_EQ(report["steps_completed"], 8);
}

TEST_F(OwnCluster, StepsOfADeadProducerAreGivenUp) {
  const json report = Verified(Bench(
      R"({"fill_timeout_ms": 4000, "events": [{"step": 6, "do": "kill_producer", "rank": 2}]})"));
  EXPECT_EQ(report["steps_completed"], 6);
  EXPECT_EQ(report["steps_incomplete"], 2);
}

TEST_F(OwnCluster, StepsThatALateProducerMissesAreGivenUp) {
  const json report = Verified(Bench(R"({"fill_timeout_ms": 2000,
    "events": [{"step": 4, "do": "delay_producer", "rank": 2, "ms": 7000}]})"));
  EXPECT_GT(report["steps_incomplete"], 1);
}

TEST_F(OwnCluster, RidesThroughNodeFaults) {
  const json report = Verified(Bench(R"({"cluster": {"nodes": 5}, "events": [
    {"step": 2, "do": "kill_node", "node": "leader", "restart_after_ms": 100, "wipe": true, "during": "put"},
    {"step": 4, "do": "pause_node", "node": 1, "ms": 300, "during": "get"},
    {"step": 6, "do": "kill_node", "node": 3}]})"));
  EXPECT_EQ(report["steps_completed"], 8);
  const json& events = report["events"];
  EXPECT_EQ(events[0]["led"], true);
  for (int i = 1; i < 3; ++i) {
    const json& before = events[i - 1];
    EXPECT_GE(events[i]["at_ms"].get<double>() + 0.002,  // Each is rounded to a microsecond.
              before["at_ms"].get<double>() + before["protected_after_ms"].get<double>());
  }
}

TEST_F(OwnCluster, ShunsASlowLeader) {
  const json report = Verified(Bench(R"({"steps": 100, "cluster": {"nodes": 5},
    "producers": {"compute_ms": 100}, "events": [
    {"step": 2, "do": "slow_node", "node": "leader", "ms": 8000, "pause_ms": 490, "run_ms": 10}]})"));
  EXPECT_EQ(report["steps_completed"], 100);
  EXPECT_EQ(report["events"][0]["led"], true);
  EXPECT_TRUE(report["events"][0]["shunned_after_ms"].is_number()) << report["events"];
}

TEST_F(OwnCluster, CleansUpWhenInterrupted) {
  test::Process bench(Command(R"({"producers": {"compute_ms": 600000}})"));
  ASSERT_TRUE(test::Eventually([&] { return HasFiles(); }));
  bench.Signal(SIGINT);
  const Outcome outcome = bench.Wait();
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.err, HasSubstr("interrupted"));
}

TEST_F(OwnCluster, OutlivesAHangUpUnderNohup) {
  std::vector<std::string> command = Command(R"({"producers": {"compute_ms": 100}})");
  command.insert(command.begin(), "/usr/bin/nohup");
  test::Process bench(command);
  ASSERT_TRUE(test::Eventually([&] { return HasFiles(); }));
  bench.Signal(SIGHUP);
  Verified(bench.Wait());
}

TEST_F(OwnCluster, AStepThatCanNeverFitFailsTheRun) {
  const Outcome outcome = Bench(R"({"cluster": {"nodes": 3},
    "arrays": [{"name": "a", "dtype": "uint8", "shape": [16000, 16000]}],
    "consumers": [{"name": "g", "grid": [], "region": {"start": [0], "count": [1]}}]})");
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.err, HasSubstr("step 0"));
}

TEST_F(OwnCluster, WrongUsageStartsNothing) {
  const Outcome outcome = Bench(R"({"stesp": 1})");
  EXPECT_EQ(outcome.exit_code, 2);
  EXPECT_THAT(outcome.err, HasSubstr("workload.json': the workload: unknown field 'stesp'"));
  EXPECT_EQ(Bench("{}", {"--max-fragment", "big"}).exit_code, 2);
  EXPECT_EQ(Bench("{}", {"--hosts", "2"}).exit_code, 2);
}

class RunningCluster : public test::ClusterTest {
 protected:
  void SetUp() override {
    Start();
    const auto loop = Must(io::EventLoop::Create());
    port_ = Must(io::Listener::Bind({loop.get()}, {test::HostOf(0), 0}))->port();
  }

  std::vector<std::string> Host(int index, std::string_view changes) {
    const std::string workload = scratch().Write(fmt::format("{}.json", ++files_), Sample(changes));
    return test::SluiceCommand({"bench", workload, "--json", "--cluster", cluster().cluster_file(),
                                "--hosts", "3", "--host-index", std::to_string(index),
                                "--coordinator", fmt::format("{}:{}", test::HostOf(0), port_)});
  }

  std::array<Outcome, 3> RunOnThreeHosts(std::string_view changes) {
    test::Process second(Host(1, changes));
    test::Process first(Host(0, changes));
    test::Process third(Host(2, changes));
    return {first.Wait(), second.Wait(), third.Wait()};
  }

 private:
  std::uint16_t port_ = 0;
  int files_ = 0;
};

TEST_F(RunningCluster, SpreadsRanksOverHostsRunAfterRun) {
  // With two consumers, the third host has none.
  for (const char* changes : {R"({"producers": {"lockstep": true}})",
                              R"({"consumers": [{"name": "g", "grid": [2]}], "events":
                                  [{"step": 3, "do": "delay_producer", "rank": 3, "ms": 100}]})"}) {
    const auto outcomes = RunOnThreeHosts(changes);
    const json report = Verified(outcomes[0]);
    Verified(outcomes[1]);
    Verified(outcomes[2]);
    EXPECT_EQ(report["steps_completed"], 8);
    EXPECT_EQ(report["read_bytes"], report["written_bytes"]);
  }
}

TEST_F(RunningCluster, AWrongValueOnOneHostFailsAll) {
  for (const Outcome& outcome :
       RunOnThreeHosts(R"({"events": [{"step": 3, "do": "plant_wrong_value", "rank": 3}]})")) {
    EXPECT_EQ(outcome.exit_code, 1);
    EXPECT_THAT(outcome.err, HasSubstr("wrong value in step 3"));
  }
  AwaitStatus("no step is left",
              [](const ClusterStatus& status) { return status.buffers.empty(); });
}

TEST_F(RunningCluster, RefusesAHostWithAnotherWorkload) {
  const test::Process first(Host(0, "{}"));
  const Outcome outcome = test::Process(Host(1, R"({"seed": 6})")).Wait();
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.err, HasSubstr("another workload"));
}

}  // namespace
}  // namespace sluice::bench
