// The commands that move and manage steps.

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <numeric>

#include "cli/command_line.h"
#include "io/descriptor.h"

namespace sluice::test {
namespace {

using testing::AllOf;
using testing::IsEmpty;

class Steps : public ClusterTest {
 protected:
  // Each test is one script of puts.
  void SetUp() override {
    ::setenv("SLUICE_RUN", "script", 1);
    Start({.nodes = 4});
  }
  ~Steps() override { ::unsetenv("SLUICE_RUN"); }

  Outcome Run(const std::string& line, std::string_view input = "") {
    return Sluice(Line(line), input);
  }
  void Do(const std::string& line, std::string_view input = "") { Output(Run(line, input)); }
  Words GetInto(const std::string& line) {
    return Line(line, {"-o", outputs / "out", "--cluster", cluster().cluster_file()});
  }
  void PutWhole(Step step, const std::string& bytes, const std::string& options = "--consumers 1") {
    const std::string which = fmt::format("sst {}{}", step, attempt);
    Do(fmt::format("declare {} --bytes {} --participants 1 {}", which, bytes.size(), options));
    Do(fmt::format("put {} --participant 0 --offset 0 -", which), bytes);
  }
  void Rewind(Step first) {
    attempt =
        fmt::format(" --attempt {}", std::stoi(Output(Run(fmt::format("rewind sst {}", first)))));
  }

  // Runs `script` in `outputs`, with the program as $0.
  Outcome Shell(const std::string& script) {
    return Process({"/bin/sh", "-c", R"(cd "$1"; export SLUICE_CLUSTER="$2"; )" + script,
                    SluiceProgram(), outputs.path(), cluster().cluster_file()})
        .Wait();
  }
  // Puts the file "in", which is replaced in place by `later` while the put waits for its
  // declaration. It keeps its time of modification, as `cp -p` may leave it, and is then `renamed`.
  Outcome PutWhileItChanges(const std::string& first, const std::string& later,
                            const std::string& renamed = "in") {
    const std::string file = outputs.Write("in", first);
    Process put(SluiceCommand(Line("put sst 0 --participant 0 --offset 0",
                                   {file, "--cluster", cluster().cluster_file()})));
    // It starts threads only once it has opened its files.
    const std::string threads = fmt::format("/proc/{}/task", put.pid());
    EXPECT_TRUE(Eventually(
        [&] { return std::ranges::distance(std::filesystem::directory_iterator(threads)) > 1; }));
    const auto modified = std::filesystem::last_write_time(file);
    std::ofstream(file) << later;
    std::filesystem::last_write_time(file, modified);
    std::filesystem::rename(file, outputs / renamed);
    Do(fmt::format("declare sst 0 --bytes {} --participants 1 --consumers 1", first.size()));
    return put.Wait();
  }

  ScratchFolder outputs;
  std::string attempt;  // The option, once there has been a rewind.
};

TEST_F(Steps, GoFromProducersToConsumersWhoCutThemAnotherWay) {
  const std::string data = Noise(20 * kMiB + 3);
  Do(fmt::format("declare sst 007 --bytes {} --participants 3 --consumers 2", data.size()));
  Output(Sluice(
      Line("put sst 7 --participant 1 --offset 1M", {scratch().Write("b", data.substr(kMiB))})));
  Do("put sst 7 --participant 0 --offset 0 --no-seal -", data.substr(0, 10));
  Do("put sst 7 --participant 0 --offset 010 -", data.substr(10, kMiB - 10));
  Do("put sst 7 --participant 2 --offset 0 /dev/null");

  Output(RunSluice(GetInto("get sst 7 --consumer 0")));
  EXPECT_TRUE(outputs.Read("out") == data);
  EXPECT_EQ(Output(Run("get sst 7 --consumer 1 --offset 1048570 --length 12 -o -")),
            data.substr(1048570, 12));
  Do("release sst 7 --consumer 0");
  Do("release sst 7 --consumer 0");
  const ClusterStatus status = GetStatus();
  ASSERT_EQ(status.buffers.size(), 1U);
  EXPECT_EQ(status.buffers[0].state, BufferState::kReady) << "a get's pin ends with it";
  Do("release sst 7 --consumer 1");
  EXPECT_THAT(GetStatus().buffers, IsEmpty());
  EXPECT_TRUE(Exits(Run("get sst 7 --consumer 1 -o -"), 1, {"sst", "7"}));
}

TEST_F(Steps, OneCommandMovesManyFiles) {
  const std::string data = Noise(9 * kMiB);
  Do(fmt::format("declare sst 0 --bytes {} --participants 1 --consumers 1", data.size()));
  const std::vector<std::size_t> cuts{0, 5, 5, 4000, 9 * kMiB - 1, 9 * kMiB};
  Words put = Line("put sst 0 --participant 0 --offset 0");
  Words get = Line("get --consumer 0");
  for (std::size_t i = 0; i + 1 < cuts.size(); ++i) {
    const std::size_t length = cuts[i + 1] - cuts[i];
    put.push_back(scratch().Write(std::to_string(i), data.substr(cuts[i], length)));
    const Words part = Line(fmt::format("--offset {} --length {} -o", cuts[i], length),
                            {outputs / std::to_string(i)});
    get.insert(get.end(), part.begin(), part.end());
  }
  get.insert(get.end(), {"sst", "0"});
  Output(Sluice(put));
  Output(Sluice(get));
  for (std::size_t i = 0; i + 1 < cuts.size(); ++i) {
    EXPECT_TRUE(outputs.Read(std::to_string(i)) == data.substr(cuts[i], cuts[i + 1] - cuts[i]))
        << i;
  }

  const std::string twice = "get sst 0 --consumer 0 -o - -o - --length 3 --offset 9 --offset 1";
  EXPECT_EQ(Output(Run(twice)), data.substr(9, 3) + data.substr(1, 3));
  EXPECT_TRUE(Exits(Run(twice + " -o -"), 2, {"once for each --output"}));
}

TEST_F(Steps, GetFetchesAnyRunOfATypedArray) {
  std::vector<std::int32_t> values(3 * 5 * 7);
  std::iota(values.begin(), values.end(), 0);
  const Source piece{"temp", {{0, 0, 0}, {3, 5, 7}}, DType::kInt32, values.data()};
  const Writer writer = Must(Connect().OpenWriter("sst", 0));
  Must(writer.Put(0, {.arrays = {{"temp", DType::kInt32, {3, 5, 7}}}, .consumers = {{"maps"}}},
                  {&piece, 1}));
  const std::string bytes(reinterpret_cast<const char*>(values.data()), 4 * values.size());
  const std::string get = "get sst 0 --group maps --consumer 0 -o -";
  for (const auto& [offset, length] :
       {std::pair{0, 420}, {4, 412}, {28, 140}, {136, 8}, {420, 0}}) {
    EXPECT_EQ(
        Output(Run(fmt::format("{} --array temp --offset {} --length {}", get, offset, length))),
        bytes.substr(offset, length));
  }
  EXPECT_TRUE(Exits(Run(get), 1, {"no array 'bytes'", "'temp'"}));
  EXPECT_TRUE(Exits(Run(get + " --array temp --offset 2"), 1, {"whole elements"}));
  EXPECT_TRUE(Exits(Run(get + " --array temp --offset 424"), 1, {"bounds"}));
}

TEST_F(Steps, GetKeepsTheOrderOfAnArrayWithAnAxisOfOne) {
  const std::string bytes = Noise(40);
  const Source piece{"mask", {{0, 0, 0}, {4, 1, 10}}, DType::kUint8, bytes.data()};
  const Writer writer = Must(Connect().OpenWriter("sst", 0));
  Must(writer.Put(0, {.arrays = {{"mask", DType::kUint8, {4, 1, 10}}}, .consumers = {{"maps"}}},
                  {&piece, 1}));
  EXPECT_EQ(Output(Run("get sst 0 --group maps --consumer 0 --array mask --offset 3 -o -")),
            bytes.substr(3));
}

TEST_F(Steps, AFailedGetSaysWhetherToRetryAndLeavesNoFile) {
  Do("declare sst 1 --bytes 2 --participants 2 --consumers 1 --fill-timeout 1h");
  Do("declare sst 2 --bytes 2 --participants 2 --consumers 1 --fill-timeout 500ms");
  Do("put sst 2 --participant 0 --offset 0 -", "a");
  EXPECT_TRUE(Exits(RunSluice(GetInto("get sst 1 --consumer 0 --wait 1s")), 75, {"sst"}));
  EXPECT_TRUE(Exits(RunSluice(GetInto("get sst 2 --consumer 0")), 3, {"sst", "2", "1"}));
  EXPECT_TRUE(Exits(RunSluice(GetInto("get sst 2 --consumer 5")), 1, {"5"}));
  EXPECT_TRUE(is_empty(outputs.path()));

  Do("put sst 2 --participant 1 --offset 1 -", "b");
  EXPECT_EQ(Output(Run("get sst 2 --consumer 0 -o -")), "ab");
  EXPECT_TRUE(Exits(Run("get sst 2 --consumer 0 -o /dev/full"), 1, {"No space"}));
}

TEST_F(Steps, AnInterruptedGetLeavesNoFile) {
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    Process get(SluiceCommand(GetInto("get sst 0 --consumer 0 --wait 1h")));
    ASSERT_TRUE(Eventually([&] { return !is_empty(outputs.path()); }));
    get.Signal(signal);
    EXPECT_TRUE(Exits(get.Wait(), 1));
    EXPECT_TRUE(is_empty(outputs.path()));
  }
}

TEST_F(Steps, OneSignalEndsAGetWhosePipeIsNotBeingRead) {
  PutWhole(0, Noise(4 * kMiB));
  ASSERT_EQ(::mkfifo((outputs / "out").c_str(), 0600), 0);
  const io::Descriptor pipe(::open((outputs / "out").c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  Process get(SluiceCommand(GetInto("get sst 0 --consumer 0")));
  const auto pipe_shows = [&](int event) {
    pollfd watched{.fd = pipe.get(), .events = POLLIN};
    return ::poll(&watched, 1, 0) == 1 && (watched.revents & event) != 0;
  };
  ASSERT_TRUE(Eventually([&] { return pipe_shows(POLLIN); }));
  get.Signal(SIGTERM);
  ASSERT_TRUE(Eventually([&] { return pipe_shows(POLLHUP); }));
  EXPECT_TRUE(Exits(get.Wait(), 1, {"interrupted"}));
}

TEST_F(Steps, AGetThatCannotWriteOneOutputWritesNone) {
  PutWhole(0, Noise(kMiB));
  const std::string get = R"("$0" get sst 0 --consumer 0 -o a )";
  EXPECT_TRUE(Exits(Shell(get + "-o " + std::string(300, 'x')), 1, {"too long"}));
  EXPECT_TRUE(Exits(Shell(get + "-o ./a --offset 0 --offset 1"), 2, {"'./a'", "twice"}));
  EXPECT_TRUE(Exits(Shell(get + "-o - >&-"), 1, {"'-'"}));
  EXPECT_TRUE(Exits(Shell("ulimit -f 8; " + get), 1, {"too large"}));
  EXPECT_TRUE(is_empty(outputs.path()));
}

TEST_F(Steps, AGetKeepsAFilesPermissionsAndAppendsToADescriptor) {
  PutWhole(0, "new");
  const std::string get = R"("$0" get sst 0 --consumer 0 -o )";
  EXPECT_EQ(Output(Shell("umask 22; echo old >a; chmod 600 a; " + get + "a; stat -c %a a; cat a")),
            "600\nnew");
  for (const char* output : {"/dev/fd/3 3>>a", "/proc/self/fd/1 >>a", "/dev/stderr 2>>a"}) {
    EXPECT_EQ(Output(Shell("printf old >a; " + get + output + "; cat a")), "oldnew") << output;
  }
}

TEST_F(Steps, APutWithoutItsInputSealsNothing) {
  Do("declare sst 0 --bytes 1 --participants 1 --consumers 1");
  EXPECT_TRUE(Exits(Shell(R"("$0" put sst 0 --participant 0 --offset 0 - <&-)"), 1, {"'-'"}));
  EXPECT_EQ(GetStatus().buffers.at(0).missing_count, 1U);
}

TEST_F(Steps, APutStopsReadingAPipeThatGoesOnPastItsStep) {
  Do("declare sst 0 --bytes 10 --participants 1 --consumers 1");
  // The marker is made only if the put takes all of the input.
  const std::string put = R"((head -c 64M /dev/zero && touch all) | "$0" put sst --participant 0 )";
  EXPECT_TRUE(Exits(Shell(put + "0 --offset 0 -"), 1, {"past the end", "10 bytes"}));
  EXPECT_TRUE(Exits(Shell(put + "1 --offset 0 --wait 0 -"), 75, {"sst"}));
  EXPECT_TRUE(is_empty(outputs.path()));

  const std::string data = Noise(20 * kMiB);
  PutWhole(1, data);
  EXPECT_TRUE(Output(Run("get sst 1 --consumer 0 -o -")) == data);
}

TEST_F(Steps, APutThatIsStillReadingItsPipeAtARewindOrASignalPutsNothing) {
  ASSERT_EQ(::mkfifo((outputs / "in").c_str(), 0600), 0);
  for (const bool rewind : {true, false}) {
    Process put(SluiceCommand(Line("put sst 0 --participant 0 --offset 0" + attempt,
                                   {outputs / "in", "--cluster", cluster().cluster_file()})));
    std::ofstream pipe(outputs / "in");  // It opens once the put has begun to read.
    pipe << "old" << std::flush;
    rewind ? Rewind(0) : put.Signal(SIGTERM);
    Do("declare sst 0 --bytes 3 --participants 1 --consumers 1" + attempt);
    pipe.close();
    EXPECT_TRUE(Exits(put.Wait(), 1, {rewind ? "rewound" : "nterrupted"}));
    EXPECT_EQ(GetStatus().buffers.at(0).written_bytes, 0U);
  }
}

TEST_F(Steps, AFileThatChangesDuringItsPutIsNotSealed) {
  EXPECT_TRUE(Exits(PutWhileItChanges("first", "2nd"), 1, {"/in' changed"}));
  EXPECT_EQ(GetStatus().buffers.at(0).missing_count, 1U);
}

TEST_F(Steps, AFileThatChangesButKeepsItsSizeIsNotSealed) {
  EXPECT_TRUE(Exits(PutWhileItChanges("first", "later"), 1, {"/in' changed"}));
  EXPECT_EQ(GetStatus().buffers.at(0).missing_count, 1U);
}

TEST_F(Steps, AFileThatChangesAndIsThenRenamedIsNotSealed) {
  EXPECT_TRUE(Exits(PutWhileItChanges("first", "later", "moved"), 1, {"/in' changed"}));
  EXPECT_EQ(GetStatus().buffers.at(0).missing_count, 1U);
}

TEST_F(Steps, AFileThatIsEmptiedDuringItsPutIsNotSealed) {
  EXPECT_TRUE(Exits(PutWhileItChanges(Noise(kMiB), ""), 1, {"shrank"}));
  EXPECT_EQ(GetStatus().buffers.at(0).missing_count, 1U);
}

TEST_F(Steps, BadPutsAreRefusedAndLoseNothing) {
  const std::string declare = "declare sst 0 --participants 2 --consumers 1 --bytes ";
  Do(declare + "4");
  Do(declare + "4");
  Do("put sst 0 --participant 0 --offset 0 -", "ab");
  Do("put sst 0 --participant 0 --offset 0 -", "ab");
  EXPECT_TRUE(Exits(Run(declare + "5"), 1, {"sst"}));
  EXPECT_TRUE(Exits(Run("put sst 0 --participant 0 --offset 0 -", "xy"), 1, {"sst"}));
  EXPECT_TRUE(Exits(Run("put sst 0 --participant 1 --offset 1 -", "xy"), 1, {"sst"}));
  EXPECT_TRUE(Exits(Run("put sst 0 --participant 1 --offset 3 -", "xy"), 1, {"sst"}));
  EXPECT_TRUE(Exits(Run("put sst 0 --participant 9 --offset 2 -", "xy"), 1, {"sst", "9"}));
  EXPECT_TRUE(Exits(Run("put sst 0 --participant 1 --offset 2 no-such-file"), 1, {"no-such-file"}));
  EXPECT_TRUE(Exits(Run("declare big 0 --participants 1 --consumers 1 --bytes 1T"), 1, {"big"}));
  Do("put sst 0 --participant 1 --offset 2 -", "cd");
  EXPECT_EQ(Output(Run("get sst 0 --consumer 0 -o -")), "abcd");
}

TEST_F(Steps, AQueueLimitHoldsPutsBackUntilARelease) {
  PutWhole(0, "a");
  Do("declare sst 1 --bytes 1 --participants 1 --consumers 1 --queue-limit 1");
  EXPECT_TRUE(Exits(Run("put sst 1 --participant 0 --offset 0 --wait 1s -", "b"), 75, {"sst"}));
  EXPECT_THAT(Output(Run("status")), HasSubstr("Step 1 of 'sst' has no room yet"));
  Do("release sst 0 --consumer 0");
  Do("put sst 1 --participant 0 --offset 0 -", "b");
}

TEST_F(Steps, NextWalksAStreamToItsEnd) {
  PutWhole(10, "a");
  PutWhole(20, "b");
  for (const std::string step : {"10", "20"}) {
    EXPECT_EQ(Output(Run("next sst --consumer 0")), step + "\n");
    Do("release sst --consumer 0 " + step);
  }
  EXPECT_TRUE(Exits(Run("next sst --consumer 0 --wait 500ms"), 75));
  Do("declare sst 30 --bytes 2 --participants 2 --consumers 1 --fill-timeout 200ms");
  Do("put sst 30 --participant 0 --offset 0 -", "c");
  const Outcome overdue = Run("next sst --consumer 0");
  EXPECT_TRUE(Exits(overdue, 3));
  EXPECT_EQ(overdue.out, "30\n");
  Do("release sst 30 --consumer 0");
  Do("close sst");
  EXPECT_TRUE(Exits(Run("next sst --consumer 0"), 4));
}

TEST_F(Steps, ARepeatedOrRefusedPutLeavesAStreamClosed) {
  PutWhole(0, "a");
  Do("close sst");
  Output(Shell(R"(printf a >in; "$0" put sst 0 --participant 0 --offset 0 in)"));
  EXPECT_TRUE(Exits(Run("put sst 0 --participant 0 --offset 0 -", "b"), 1));
  Do("release sst 0 --consumer 0");
  EXPECT_TRUE(Exits(Run("next sst --consumer 0 --wait 5s"), 4));
}

TEST_F(Steps, AbortRewindAndRetireClearABacklog) {
  for (const Step step : {0, 1, 2}) PutWhole(step, "old", "--consumers 2");
  Do("abort sst 0");
  EXPECT_TRUE(Exits(Run("get sst 0 --consumer 0 -o -"), 1, {"sst"}));
  Rewind(2);
  PutWhole(2, "new", "--consumers 2");
  EXPECT_EQ(Output(Run("get sst 1 --consumer 0 -o -")), "old");
  EXPECT_EQ(Output(Run("get sst 2 --consumer 0 -o -")), "new");
  Do("release sst 1 --consumer 0");
  Do("retire sst --consumer 1");
  EXPECT_EQ(GetStatus().buffers.size(), 1U);
  Do("retire sst --group consumers");
  EXPECT_THAT(GetStatus().buffers, IsEmpty());
}

TEST_F(Steps, AReleaseAfterARewindSparesTheNewAttempt) {
  PutWhole(0, "old");
  EXPECT_EQ(Output(Run("get sst 0 --consumer 0 -o -")), "old");
  Rewind(0);
  PutWhole(0, "new");
  EXPECT_TRUE(Exits(Run("release sst 0 --consumer 0"), 5, {"rewound to step 0"}));

  // A loop that ignores its get's failure releases the step next.
  EXPECT_TRUE(Exits(Run("get sst 0 --consumer 0 -o -"), 5, {"rewound to step 0"}));
  Do("confirm sst --consumer 0");
  EXPECT_TRUE(Exits(Run("release sst 0 --consumer 0"), 5, {"open one of its steps"}));
  EXPECT_EQ(GetStatus().buffers.at(0).attempt, 1);
  EXPECT_EQ(Output(Run("get sst 0 --consumer 0 -o -")), "new");
  Do("release sst 0 --consumer 0");
  EXPECT_THAT(GetStatus().buffers, IsEmpty());
}

TEST_F(Steps, NextPrintsTheFirstStepThatARewindDiscardedToEachRankUntilItConfirms) {
  for (const Step step : {0, 1, 2}) PutWhole(step, "old", "--consumers 2");
  for (const char* step : {"0", "1", "2"}) Do(fmt::format("release sst {} --consumer 0", step));
  Rewind(1);
  PutWhole(1, "new", "--consumers 2");
  for (const auto& [rank, next] : {std::pair(0, "1\n"), {1, "0\n"}}) {
    for (int restarts = 0; restarts < 2; ++restarts) {
      const Outcome told = Run(fmt::format("next sst --consumer {}", rank));
      EXPECT_TRUE(Exits(told, 5, {"sluice confirm"}));
      EXPECT_EQ(told.out, "1\n");
    }
    Do(fmt::format("confirm sst --consumer {}", rank));
    EXPECT_EQ(Output(Run(fmt::format("next sst --consumer {}", rank))), next);
  }
}

TEST_F(Steps, ANextThatTimesOutLetsNoOldReleaseThrough) {
  PutWhole(0, "old");
  EXPECT_EQ(Output(Run("get sst 0 --consumer 0 -o -")), "old");
  Rewind(0);
  Do("declare sst 0 --bytes 3 --participants 1 --consumers 1 --fill-timeout 1h" + attempt);
  EXPECT_TRUE(Exits(Run("next sst --consumer 0"), 5));
  Do("confirm sst --consumer 0");
  EXPECT_TRUE(Exits(Run("next sst --consumer 0 --wait 0.5"), 75));
  EXPECT_TRUE(Exits(Run("release sst 0 --consumer 0"), 5));
}

TEST_F(Steps, AReleaseAfterExitCode3IsRefusedIfTheStepHasFilledSince) {
  for (const Step step : {0, 1}) {
    Do(fmt::format("declare sst {} --bytes 1 --participants 1 --consumers 2 --fill-timeout 1ms",
                   step));
    EXPECT_TRUE(Exits(Run(fmt::format("get sst {} --consumer 0 -o -", step)), 3));
    Do(fmt::format("put sst {} --participant 0 --offset 0 -", step), "a");
  }
  EXPECT_TRUE(Exits(Run("release sst 0 --consumer 0"), 1, {"is complete now"}));
  EXPECT_EQ(Output(Run("get sst 0 --consumer 1 -o -")), "a");
  EXPECT_EQ(Output(Run("get sst 0 --consumer 0 -o -")), "a");
  Do("release sst 0 --consumer 0");

  // Not if the consumer has read it after all.
  EXPECT_EQ(Output(Run("next sst --consumer 0")), "1\n");
  Do("release sst 1 --consumer 0");
  EXPECT_EQ(Output(Run("get sst 1 --consumer 1 -o -")), "a");
}

TEST_F(Steps, ConfirmCoversOnlyTheRewindThatTheScriptWasToldOf) {
  for (const Step step : {0, 1}) PutWhole(step, "old");
  for (const char* step : {"0", "1"}) Do(fmt::format("release sst {} --consumer 0", step));
  Rewind(1);
  Do("confirm sst --consumer 0");
  EXPECT_EQ(Run("next sst --consumer 0").out, "1\n");
  Rewind(0);
  for (int repeats = 0; repeats < 2; ++repeats) Do("confirm sst --consumer 0");
  const Outcome told = Run("next sst --consumer 0");
  EXPECT_EQ(told.exit_code, 5);
  EXPECT_EQ(told.out, "0\n");
}

TEST_F(Steps, OnceAStreamIsRewoundOnlyCommandsOfItsAttemptWriteToIt) {
  PutWhole(0, "old");
  Rewind(0);
  EXPECT_EQ(attempt, " --attempt 1");
  Do("declare sst 0 --bytes 3 --participants 1 --consumers 1" + attempt);
  for (const std::string line :
       {"put sst 0 --participant 0 --offset 0 -", "abort sst 0", "close sst",
        "declare sst 1 --bytes 3 --participants 1 --consumers 1"}) {
    EXPECT_TRUE(Exits(Run(line, "old"), 1, {"rewound to step 0", "no attempt", "SLUICE_ATTEMPT"}));
    EXPECT_TRUE(Exits(Run(line + " --attempt 0", "old"), 1, {"rewound", "is of attempt 0"}));
    EXPECT_TRUE(Exits(Run(line + " --attempt 2", "old"), 1, {"in attempt 1, not 2"}));
  }
  const ClusterStatus status = GetStatus();
  EXPECT_EQ(status.buffers.size(), 1U);
  EXPECT_FALSE(status.streams.at(0).closed);
  Output(Shell(R"(printf new | SLUICE_ATTEMPT=1 "$0" put sst 0 --participant 0 --offset 0 -)"));
  EXPECT_EQ(Output(Run("get sst 0 --consumer 0 -o -")), "new");
}

TEST_F(Steps, AnObserverGetsTheNewestOrAGivenStepAndLeavesThemToTheConsumer) {
  EXPECT_TRUE(Exits(Run("get sst latest --observe --wait 0 -o -"), 75));
  PutWhole(3, "three");
  PutWhole(4, "four", "--consumers 1 --keep-newest");
  const Outcome newest = Run("get sst latest --observe -o -");
  EXPECT_EQ(newest.out + newest.err, "fourstep 4\n");
  EXPECT_EQ(Output(Run("get sst 3 --observe --offset 1 -o -")), "hree");
  EXPECT_TRUE(Exits(Run("get sst latest --consumer 0 -o -"), 2, {"needs --observe"}));
  EXPECT_TRUE(Exits(Run("get sst 3 --observe --consumer 0 -o -"), 2));

  EXPECT_EQ(Output(Run("next sst --consumer 0")), "3\n");
  for (const char* step : {"3", "4"}) Do(fmt::format("release sst {} --consumer 0", step));
  EXPECT_TRUE(Exits(Run("get sst 3 --observe -o -"), 1, {"freed"}));
  EXPECT_EQ(Output(Run("get sst 4 --observe -o -")), "four");
  EXPECT_THAT(Output(Run("status")), testing::HasSubstr("No step is waiting"));
  EXPECT_TRUE(Exits(Shell(R"sh("$0" down --dir "$(dirname "$2")")sh"), 0));
}

TEST_F(Steps, StatusSaysWhoIsHoldingTheWorkflowUp) {
  PutWhole(0, "a", "--consumers 3");
  Do("release sst 0 --consumer 1");
  Do("declare sst 1 --bytes 2 --participants 2 --consumers 1 --fill-timeout 1h");
  Do("put sst 1 --participant 0 --offset 0 -", "b");
  const Writer late = Must(Connect().OpenWriter("sst", 1));
  const std::string host = GetStatus().nodes.at(0).host;

  const auto tells_all = AllOf(
      HasSubstr("4 of 4 nodes are up"), HasSubstr("Memory in use: "),
      HasSubstr("Step 0 of 'sst' is complete, and not yet released by consumer ranks 0, 2 of"),
      HasSubstr("Step 1 of 'sst' is waiting for producer rank 1 (on " + host + ")"));
  EXPECT_THAT(Output(Run("status")), tells_all);
  EXPECT_THAT(Output(Run("top --frames 2 --interval 100ms")), AllOf(tells_all, HasSubstr("B/s")));

  const auto buffers = nlohmann::json::parse(Output(Run("status --json"))).at("buffers");
  EXPECT_EQ(buffers.at(0).at("state"), "ready");
  EXPECT_GT(buffers.at(0).at("memory_bytes"), 0);
  EXPECT_EQ(buffers.at(0).at("flash_bytes"), 0);
  EXPECT_EQ(buffers.at(0).at("lagging").at(0).at("unreleased"), nlohmann::json({0, 2}));
  EXPECT_EQ(buffers.at(1).at("missing").at(0), nlohmann::json({{"rank", 1}, {"host", host}}));
}

TEST_F(Steps, StatusCountsTheLostProducersThatItDoesNotList) {
  Do("declare sst 0 --bytes 1 --participants 20 --consumers 1 --fill-timeout 1s");
  Do("abort sst 0");
  const Client client = Connect();
  for (Rank rank = 0; rank < 20; ++rank) Must(client.OpenWriter("sst", rank));
  EXPECT_TRUE(
      Eventually([&] { return Output(Run("status")).find(") and 4 more.") != std::string::npos; }));
  EXPECT_EQ(
      nlohmann::json::parse(Output(Run("status --json"))).at("streams").at(0).at("lost_count"), 20);
}

TEST_F(Steps, AStreamsNameStaysText) {
  const std::string name = "../$(x) {} \"\x1b[2J";
  Output(Sluice({"declare", name, "0", "--bytes", "1", "--participants", "1", "--consumers", "1"}));
  EXPECT_THAT(Output(Run("status")), HasSubstr(R"(../$(x) {} "\x1b[2J)"));
  const auto status = nlohmann::json::parse(Output(Run("status --json")));
  EXPECT_EQ(status.at("buffers").at(0).at("stream"), name);
}

}  // namespace
}  // namespace sluice::test
