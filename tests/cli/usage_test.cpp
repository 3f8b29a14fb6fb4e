// What the command says without a cluster.

#include "cli/command_line.h"
#include "wire/cluster_file.h"

namespace sluice::test {
namespace {

TEST(Usage, PrintsItsVersion) {
  EXPECT_EQ(Output(RunSluice({"--version"})), fmt::format("sluice {}\n", Version()));
}

TEST(Usage, ListsAndExplainsEveryCommand) {
  const std::string help = Output(RunSluice({"--help"}));
  for (const std::string& command :
       Line("up add down node wait init drain remove run declare put get "
            "release next confirm close abort retire rewind status top bench")) {
    EXPECT_THAT(help, HasSubstr("\n  " + command + " "));
    EXPECT_THAT(Output(RunSluice({command, "--help"})), HasSubstr("Usage: sluice " + command));
  }
}

TEST(Usage, NamesWhatIsWrongAndExitsWith2) {
  const Deployment unused;
  EXPECT_TRUE(Exits(RunSluice({}), 2));
  for (const auto& [line, cause] : std::initializer_list<std::pair<const char*, const char*>>{
           {"stauts", "'stauts'"},
           {"status --jsno", "'--jsno'"},
           {"status --wait soon", "'soon' is not a duration"},
           {"declare s 0 --participants 1 --consumers 1", "--bytes"},
           {"declare s 0 --bytes 1,5G --participants 1 --consumers 1", "'1,5G' is not a size"},
           {"declare s 0 --bytes 1 --participants 0 --consumers 1", "--participants"},
           {"declare s 0 --bytes 1 --participants 1 --consumers 9999999", "to 1048576"},
           {"release s seven --consumer 0", "'seven'"},
           {"release s -1 --consumer 0", "-1"},
           {"release s 9223372036854775808 --consumer 0", "STEP"},
           {"get s 0 --consumer 0", "--output"},
           {"retire s", "--consumer or --group"},
           {"node --id 0 --state-dir unused --parity 2", "--parity requires --dir"},
           {"node --id 0", "--dir or --state-dir"}}) {
    EXPECT_TRUE(Exits(unused.Run(line), 2, {cause})) << line;
  }
  for (const auto& [line, cause] : std::initializer_list<std::pair<const char*, const char*>>{
           {"up --nodes 2", "from 3 to 4096"},
           {"up --memory 512", "at least 64 MiB"},
           {"up --flash-rate fast", "not a rate"},
           {"up --parity 3", "--parity"},
           {"up --min-fragment 512K --max-fragment 64K", "in that order"},
           {"node --id 0", "--nodes"},
           {"init a:1 b:2", "3 to 4096"},
           {"init a:1 b:2 c", "'c' has no port"}}) {
    EXPECT_TRUE(Exits(unused.InFolder(line), 2, {cause})) << line;
  }
  EXPECT_THAT(unused.folder(), Not(Exists()));
}

TEST(Usage, BenchRefusesToShapeARunningClusterWhereverThatIsNamed) {
  for (const char* line :
       {"bench w.json --cluster c --parity 0", "--cluster c bench w.json --parity 0"}) {
    EXPECT_TRUE(Exits(RunSluice(Line(line)), 2, {"excludes", "--parity"})) << line;
  }
}

TEST(Usage, FindsTheClusterInTheEnvironment) {
  const ScratchFolder scratch;
  const std::string broken = scratch.Write("cluster.json", "{ nonsense");
  const auto run = [](const std::string& setting) {
    return Process({"/usr/bin/env", setting, SluiceProgram(), "status"}).Wait();
  };
  EXPECT_TRUE(Exits(run("--unset=SLUICE_CLUSTER"), 2, {"SLUICE_CLUSTER"}));
  EXPECT_TRUE(Exits(run("SLUICE_CLUSTER=" + broken), 1, {broken, "malformed"}));
  EXPECT_TRUE(Exits(run("SLUICE_CLUSTER=" + scratch.path().native()), 1, {broken}));
}

TEST(Usage, AsksToRetryWhileTheClusterFileIsMissing) {
  const Deployment absent;
  EXPECT_TRUE(Exits(absent.Run("status --wait 1s"), 75, {absent.cluster_file()}));
}

TEST(Usage, RefusesAClusterThatCannotFitBeforeStartingIt) {
  const Deployment huge;
  EXPECT_TRUE(Exits(huge.InFolder("up --nodes 9 --memory 900T"), 1, {"9 x 900 TiB", "--memory"}));
  EXPECT_THAT(huge.folder(), Not(Exists()));
}

TEST(Init, WritesAClusterFileFromAListAndKeepsAnEarlierOne) {
  const Deployment listed;
  const std::string hosts =
      listed.scratch().Write("hosts", "\xEF\xBB\xBF# hi\r\na\r\nb:8\r\nc\r\n");
  const Words init =
      Line("init --port 7 --parity 2 --hosts-file", {hosts, "--dir", listed.folder()});
  Output(RunSluice(init));
  EXPECT_TRUE(Exits(listed.InFolder("init x:1 y:1 z:1"), 1, {"--force"}));
  const wire::ClusterFile file = Must(wire::ReadClusterFile(listed.cluster_file()));
  EXPECT_EQ(file.founders, (std::vector<Address>{{"a", 7}, {"b", 8}, {"c", 7}}));
  EXPECT_EQ(file.policy.parity, 2U);

  Output(listed.InFolder("init --discard x:1 y:1 z:1"));
  EXPECT_NE(Must(wire::ReadClusterFile(listed.cluster_file())).credentials.key,
            file.credentials.key);
}

}  // namespace
}  // namespace sluice::test
