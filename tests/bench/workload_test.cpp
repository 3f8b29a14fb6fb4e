#include "harness/workload.h"

#include <filesystem>

#include "bench/sample.h"
#include "support/results.h"
#include "wire/settings_file.h"

namespace sluice::bench {
namespace {

using test::FailsWith;
using test::Must;

TEST(Workload, ReadsEveryField) {
  const Workload workload = Must(ParseWorkload(Sample(R"({
    "cluster": {"memory": "1 GiB", "flash": 4096, "flash_rate": "2MiB/s"},
    "arrays": [{"name": "a", "dtype": "int32", "shape": [4, 1e2], "every": 3, "copies": 2}],
    "producers": {"grid": [4, 5], "skew": 0.5, "halo": [1, 2], "masked": 0.25, "scatter": 7,
                  "compute_ms": 9, "put_timeout_ms": 11, "lockstep": true, "async": true},
    "consumers": [{"name": "g", "grid": [6], "compute_ms": 2, "arrays": ["a_1"],
                   "region": {"start": [10], "count": [90]}, "whole": true}],
    "queue_limit": 2})")));
  EXPECT_EQ(workload.cluster.memory, kGiB);
  EXPECT_EQ(workload.cluster.flash, 4096);
  EXPECT_EQ(workload.cluster.flash_bytes_per_s, 2 * kMiB);
  ASSERT_EQ(workload.arrays.size(), 2);
  EXPECT_EQ(workload.arrays[1].name, "a_1");
  EXPECT_EQ(workload.arrays[1].dtype, DType::kInt32);
  EXPECT_EQ(workload.arrays[1].shape, (Extents{4, 100}));
  EXPECT_EQ(workload.arrays[1].every, 3);
  const Producers& producers = workload.producers;
  EXPECT_EQ(producers.Ranks(), 15);
  EXPECT_EQ(producers.skew, 0.5);
  EXPECT_EQ(producers.halo, (Extents{1, 2}));
  EXPECT_EQ(producers.scatter, 7);
  EXPECT_EQ(producers.compute, 9ms);
  EXPECT_EQ(producers.put_timeout, 11ms);
  EXPECT_TRUE(producers.lockstep && producers.async);
  const Group& group = workload.groups.at(0);
  EXPECT_EQ(group.Ranks(), 6);
  EXPECT_EQ(group.compute, 2ms);
  EXPECT_EQ(group.arrays, std::vector<std::size_t>{1});
  EXPECT_EQ(group.region, (Box{{10}, {90}}));
  EXPECT_TRUE(group.whole);
  EXPECT_EQ(workload.queue_limit, 2);
  EXPECT_EQ(workload.fill_timeout, 60s);
}

TEST(Workload, SortsEventsIntoTheOrderInWhichTheyFire) {
  const std::vector<Event> events = Must(ParseWorkload(Sample(R"({"events": [
    {"step": 4, "do": "kill_node", "node": "leader", "wipe": true, "during": "get"},
    {"step": 4, "do": "pause_node", "node": 3, "ms": 70, "during": "put"},
    {"step": 1, "do": "hold_consumers", "group": "stats", "steps": 2}]})")))
                                        .events;
  ASSERT_EQ(events.size(), 3);
  EXPECT_EQ(events[0].held_steps, 2);
  EXPECT_EQ(events[1].node, 3);
  EXPECT_EQ(events[1].length, 70ms);
  EXPECT_TRUE(events[2].wipe && !events[2].node && !events[2].length);
}

TEST(Workload, TheFingerprintCoversWhatRanksDo) {
  const auto differs = [](std::string_view changes) {
    return Fingerprint(Must(ParseWorkload(Sample(changes)))) !=
           Fingerprint(Must(ParseWorkload(Sample())));
  };
  EXPECT_FALSE(differs(R"({"name": "other", "cluster": {"nodes": 9}})"));
  for (const char* changes :
       {R"({"producers": {"grid": [4, 1]}})", R"({"producers": {"skew": 0.5}})",
        R"({"producers": {"lockstep": true}})", R"({"reuse_memory": true})",
        R"({"consumers": [{"name": "stats", "grid": [1, 3]}]})",
        R"({"consumers": [{"name": "stats", "grid": [3, 1], "arrays": ["temp"]}]})"}) {
    EXPECT_TRUE(differs(changes)) << changes;
  }
}

TEST(Workload, NamesTheFieldThatIsWrong) {
  const std::vector<std::pair<std::string_view, std::string_view>> cases = {
      {R"({"stesp": 3})", "the workload: unknown field 'stesp'"},
      {R"({"steps": null})", "'steps' is missing"},
      {R"({"steps": 0})", "steps: must be a whole number from 1"},
      {R"({"steps": -1})", "steps: must be a whole number"},
      {R"({"steps": 2.5})", "steps: must be a whole number"},
      {R"({"steps": "8"})", "steps: must be a whole number"},
      {R"({"cluster": 3})", "cluster: must be an object"},
      {R"({"cluster": {"nodes": 2}})", "cluster.nodes"},
      {R"({"cluster": {"memory": "lots"}})", "cluster.memory"},
      {R"({"arrays": []})", "arrays: must be a list"},
      {R"({"arrays": [{"name": "a", "dtype": "real", "shape": [1]}]})", "'real' is not one of"},
      {R"({"arrays": [{"name": "a", "dtype": "uint8", "shape": [4, 0]}]})", "arrays[0].shape[1]"},
      {R"({"arrays": [{"name": "a", "dtype": "uint8", "shape": [1e12, 1e12]}]})", "elements"},
      {R"({"producers": {"grid": [4096, 4096]}})", "producers.grid: has more than"},
      {R"({"producers": {"masked": 0.95}})", "leaves no producer"},
      {R"({"producers": {"async": 1}})", "producers.async: must be true or false"},
      {R"({"producers": {"hallo": [1]}})", "producers: unknown field 'hallo'"},
      {R"({"consumers": [{"name": "g", "grid": []}, {"name": "g", "grid": []}]})", "used twice"},
      {R"({"consumers": [{"name": "g", "grid": [], "arrays": ["salt"]}]})", "no array 'salt'"},
      {R"({"consumers": [{"name": "g", "grid": [], "region": {"start": [80], "count": [4]}}]})",
       "ends at 84"},
      {R"({"events": [{"step": 8, "do": "kill_node", "node": 0}]})", "events[0].step"},
      {R"({"events": [{"step": 1, "do": "explode"}]})", "'explode' is not one of"},
      {R"({"events": [{"step": 1, "do": "kill_node", "node": 4}]})", "events[0].node"},
      {R"({"events": [{"step": 1, "do": "kill_node", "node": 0, "ms": 1}]})", "unknown field 'ms'"},
      {R"({"events": [{"step": 1, "do": "kill_producer", "rank": 4}]})", "events[0].rank"},
      {R"({"events": [{"step": 1, "do": "kill_producer", "rank": 0, "during": "get"}]})",
       "a producer has no get"},
      {R"({"events": [{"step": 1, "do": "delay_producer", "rank": 0, "ms": 1, "during": "put"}]})",
       "only for a kill or a pause"},
      {R"({"queue_limit": 2,
           "events": [{"step": 1, "do": "hold_consumers", "group": "stats", "steps": 2}]})",
       "that far ahead"},
  };
  for (const auto& [changes, phrase] : cases) {
    EXPECT_TRUE(FailsWith(ParseWorkload(Sample(changes)), Code::kInvalidArgument, phrase))
        << changes;
  }
}

TEST(Workload, RefusesWhatIsNotAWorkload) {
  EXPECT_TRUE(FailsWith(ParseWorkload(""), Code::kInvalidArgument, "not JSON"));
  EXPECT_TRUE(FailsWith(ParseWorkload("{\n\"a\": }"), Code::kInvalidArgument, "line 2"));
  const std::string deep = std::string(100'000, '[') + std::string(100'000, ']');
  EXPECT_TRUE(FailsWith(ParseWorkload(deep), Code::kInvalidArgument, "must be an object"));
  EXPECT_TRUE(FailsWith(ParseWorkload(std::string(kMaxWorkloadBytes + 1, ' ')),
                        Code::kInvalidArgument, "at most"));
}

TEST(Workload, TakesAFileSavedOnWindows) {
  EXPECT_EQ(Must(ParseWorkload("\xEF\xBB\xBF" + Sample() + "\r\n")).name, "sample");
}

TEST(Workload, AllThatShipAreValid) {
  int files = 0;
  for (const auto& file : std::filesystem::directory_iterator(SLUICE_WORKLOADS)) {
    EXPECT_EQ(Must(ParseWorkload(Must(wire::ReadText(file)))).name, file.path().stem());
    ++files;
  }
  EXPECT_GT(files, 0);
}

}  // namespace
}  // namespace sluice::bench
