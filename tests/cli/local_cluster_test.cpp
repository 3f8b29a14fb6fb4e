// up, add, drain, remove and down.

#include <csignal>
#include <list>

#include "cli/command_line.h"
#include "launch/node_folder.h"
#include "launch/turn.h"
#include "wire/settings_file.h"

namespace sluice::test {
namespace {

namespace fs = std::filesystem;

constexpr const char* kUp = "up --nodes 4 --memory 96MiB --flash 64MiB";

TEST(Up, StartsAClusterThatDownRemovesWithoutATrace) {
  const Deployment cluster;
  EXPECT_THAT(Output(cluster.InFolder(kUp)), HasSubstr(cluster.cluster_file()));
  cluster.Put(Noise(kMiB));
  const std::vector<pid_t> pids = cluster.Pids();
  const std::vector<fs::path> data = cluster.DataDirs();
  EXPECT_EQ(data.size(), 8U);
  EXPECT_THAT(data, Each(Exists()));

  const std::string notes = cluster.scratch().Write(cluster.folder() + "/node-notes/mine", "keep");
  cluster.Release();
  Output(cluster.InFolder("down"));
  EXPECT_TRUE(std::ranges::none_of(pids, launch::IsAlive));
  EXPECT_THAT(data, Each(Not(Exists())));
  EXPECT_THAT(notes, Exists());
  EXPECT_EQ(std::distance(fs::directory_iterator(cluster.folder()), {}), 1);
}

TEST(Up, KeepsEverythingFromOtherUsersAndIsQuiet) {
  const Deployment cluster;
  Output(cluster.InFolder(kUp));
  cluster.Put(Noise(kMiB));
  std::vector<fs::path> paths = cluster.DataDirs();
  std::vector<fs::path> roots = paths;
  roots.emplace_back(cluster.folder());
  for (const fs::path& root : roots) {
    paths.insert(paths.end(), fs::recursive_directory_iterator(root), {});
  }
  for (const fs::path& path : paths) {
    std::error_code replaced;
    const fs::perms shared = fs::status(path, replaced).permissions() & ~fs::perms::owner_all;
    EXPECT_TRUE(replaced || shared == fs::perms::none) << path;
    if (path.filename() != "node.log" && path.filename() != "crash.log") continue;
    EXPECT_EQ(cluster.scratch().Read(path), "") << path;
  }
}

TEST(Up, AgainStartsOnlyTheNodesThatAreNotRunning) {
  const Deployment cluster;
  Output(cluster.InFolder(kUp));
  const std::string data = Noise(3 * kMiB);
  cluster.Put(data);
  const std::vector<pid_t> before = cluster.Pids();
  const fs::path memory = cluster.Status().at("nodes").at(1).at("data_dirs").at(0);
  Kill({before[1]});
  fs::remove_all(memory);
  EXPECT_EQ(cluster.Status().at("nodes").at(1).at("up"), false);

  Output(cluster.InFolder("up"));
  EXPECT_THAT(cluster.Pids(),
              testing::ElementsAre(before[0], testing::Ne(before[1]), before[2], before[3]));
  EXPECT_TRUE(cluster.Holds(data));
}

TEST(Up, RecoversTheDataAfterEveryNodeIsKilled) {
  const Deployment cluster;
  Output(cluster.InFolder(kUp));
  const std::string data = Noise(3 * kMiB);
  cluster.Put(data);
  Kill(cluster.Pids());
  EXPECT_TRUE(Exits(cluster.Run("status --wait 1s"), 75, {cluster.cluster_file(), "127."}));
  EXPECT_TRUE(Exits(cluster.InFolder("up --memory 128MiB"), 1, {"--memory", "sluice down"}));
  Output(cluster.InFolder(kUp));
  EXPECT_TRUE(cluster.Holds(data));
}

TEST(Up, FindsTheSpilledStepsOfAFolderThatWasMoved) {
  const Deployment before;
  Output(before.InFolder("up --nodes 3 --memory 64MiB --flash 128MiB"));
  const std::string data = Noise(8 * kMiB);
  constexpr int kSteps = 10;  // More than memory holds.
  for (int step = 0; step < kSteps; ++step) before.Put(data, step);
  Kill(before.Pids());

  const Deployment after;
  fs::rename(before.folder(), after.folder());
  Output(after.InFolder("up"));
  for (int step = 0; step < kSteps; ++step) EXPECT_TRUE(after.Holds(data, step));
  Output(after.InFolder("down --discard"));
  EXPECT_TRUE(fs::is_empty(after.folder()));
}

TEST(Up, LeavesAloneAClusterThatRunsFromAnotherFolderNow) {
  const Deployment before;
  Output(before.InFolder(kUp));
  before.Put("hello");
  Kill(before.Pids());
  const Deployment after;
  fs::rename(before.folder(), after.folder());
  Output(after.InFolder("up"));
  const std::vector<pid_t> pids = after.Pids();
  const std::vector<fs::path> data = after.DataDirs();

  Output(before.InFolder(kUp));
  Output(before.InFolder("down"));
  ASSERT_TRUE(std::ranges::all_of(pids, launch::IsAlive));
  EXPECT_TRUE(after.Holds("hello"));
  after.Release();
  Output(after.InFolder("down"));
  EXPECT_THAT(data, Each(Not(Exists())));
}

// What each printed, of commands that are started at once and must all succeed.
Words RunAtOnce(const Deployment& cluster, const std::string& line, int count) {
  std::list<Process> commands;
  while (std::ssize(commands) < count) {
    commands.emplace_back(SluiceCommand(Line(line, {"--dir", cluster.folder()})));
  }
  Words printed;
  for (Process& command : commands) printed.push_back(Output(command.Wait()));
  return printed;
}

TEST(Up, AndAddTakeTurnsInOneFolder) {
  const Deployment cluster;
  RunAtOnce(cluster, "up --memory 64MiB --wait 90s", 4);
  EXPECT_THAT(RunAtOnce(cluster, "add", 3), testing::UnorderedElementsAre("3\n", "4\n", "5\n"));
  Output(cluster.InFolder("wait --wait 90s"));
  EXPECT_EQ(cluster.Pids().size(), 6U);
}

TEST(Up, AddAndDownGiveUpOnATurnThatNeverComes) {
  const Deployment cluster;
  Output(cluster.InFolder("up --memory 64MiB"));
  const io::Descriptor turn = Must(launch::TakeTurn(cluster.folder(), kPatience));
  for (const std::string command : {"up", "add", "down"}) {
    EXPECT_TRUE(Exits(cluster.InFolder(command + " --wait 100ms"), 75, {"still at work"}));
  }
}

TEST(Up, LeavesTheFilesOfInitAlone) {
  const Deployment cluster;
  Output(cluster.InFolder("init a:1 b:1 c:1"));
  const std::string before = cluster.scratch().Read(cluster.cluster_file());
  EXPECT_TRUE(Exits(cluster.InFolder(kUp), 1, {"another cluster's file"}));
  EXPECT_EQ(cluster.scratch().Read(cluster.cluster_file()), before);
}

TEST(Add, FailsIfItsNodeCannotStart) {
  const Deployment cluster;
  const std::string flash = cluster.scratch() / "flash";
  Output(RunSluice(Line(kUp, {"--flash-dir", flash, "--dir", cluster.folder()})));
  Output(cluster.Run("drain 3 --wait 90s"));
  DeleteUnderRunningNodes(flash);
  cluster.scratch().Write("flash", "");
  EXPECT_TRUE(Exits(cluster.InFolder("add"), 1, {"node 3", flash}));
}

TEST(Up, NamesTheNodeThatCannotStartAndLeavesNothing) {
  const Deployment cluster;
  const std::string file = cluster.scratch().Write("not-a-folder", "");
  const Outcome up = RunSluice(Line(kUp, {"--flash-dir", file, "--dir", cluster.folder()}));
  EXPECT_TRUE(Exits(up, 1, {"node ", file}));
  EXPECT_TRUE(fs::is_empty(cluster.folder()));
}

TEST(Up, LeavesTheFolderOfAClusterOnOtherMachinesAlone) {
  const Deployment cluster;
  Output(cluster.InFolder("init a:1 b:1 c:1"));
  const auto node = launch::NodeFolder::In(cluster.folder(), 0);
  Must(node.Create());
  Must(node.Write({.machine = "another machine"}));
  const std::string before = cluster.scratch().Read(cluster.cluster_file());
  EXPECT_TRUE(Exits(cluster.InFolder(kUp), 1, {"other machines"}));
  EXPECT_EQ(cluster.scratch().Read(cluster.cluster_file()), before);
}

TEST(Up, TwoClustersOnOneMachineKeepApart) {
  const Deployment first;
  const Deployment second;
  Output(first.InFolder(kUp));
  Output(second.InFolder(kUp));
  first.Put("first");
  second.Put("second");

  auto stray = nlohmann::json::parse(first.scratch().Read(first.cluster_file()));
  stray["founders"] =
      nlohmann::json::parse(second.scratch().Read(second.cluster_file()))["founders"];
  const std::string stray_file = first.scratch().Write(first.folder() + "/stray", stray.dump());
  EXPECT_TRUE(Exits(RunSluice({"status", "--cluster", stray_file}), 1, {"cluster"}));

  Output(first.InFolder("down --discard"));
  EXPECT_TRUE(second.Holds("second"));
}

TEST(Down, RemovesADeadClustersMemoryEvenAfterItsFolderIsDeleted) {
  const Deployment cluster;
  Output(cluster.InFolder(kUp));
  const std::vector<fs::path> data = cluster.DataDirs();
  Kill(cluster.Pids());
  fs::remove_all(cluster.folder());
  Output(cluster.InFolder("down"));
  EXPECT_THAT(data, Each(Not(Exists())));
}

TEST(Down, StopsTheNodesOfAFolderThatWasDeleted) {
  const Deployment cluster;
  Output(cluster.InFolder(kUp));
  const std::vector<pid_t> pids = cluster.Pids();
  DeleteUnderRunningNodes(cluster.folder());
  Output(cluster.InFolder("down"));
  EXPECT_TRUE(std::ranges::none_of(pids, launch::IsAlive));
  Kill(pids);
}

TEST(Down, ClearsAFolderWhoseKeyIsGone) {
  const Deployment cluster;
  Output(cluster.InFolder(kUp));
  fs::remove(cluster.folder() + "/cluster.key");
  Output(cluster.InFolder("down"));
  EXPECT_TRUE(fs::is_empty(cluster.folder()));
}

TEST(Down, AndDrainDoWhatTheyCanWhenFlashCannotBeRemoved) {
  const Deployment cluster;
  const std::string flash = cluster.scratch() / "flash";
  Output(RunSluice(Line(kUp, {"--flash-dir", flash, "--dir", cluster.folder()})));
  const std::vector<fs::path> data = cluster.DataDirs();
  DeleteUnderRunningNodes(flash);
  fs::create_symlink(flash, flash);  // A loop stops even root.

  Output(cluster.Run("drain 3 --wait 90s"));
  Output(cluster.InFolder("up"));
  EXPECT_EQ(cluster.Pids().size(), 3U);
  EXPECT_TRUE(Exits(cluster.InFolder("down"), 1, {flash}));
  fs::remove(flash);
  EXPECT_THAT(data, Each(Not(Exists())));
}

void Drain(const Deployment& cluster, int node, pid_t pid) {
  Output(cluster.Run(fmt::format("drain {} --wait 90s", node)));
  EXPECT_FALSE(launch::IsAlive(pid));
}

TEST(Membership, EveryNodeCanBeReplacedInTurn) {
  const Deployment cluster;
  Output(cluster.InFolder("up --nodes 3 --memory 96MiB"));
  const std::string data = Noise(3 * kMiB);
  cluster.Put(data);
  EXPECT_TRUE(Exits(cluster.Run("drain 0"), 1, {"add a node first"}));
  EXPECT_EQ(Output(cluster.InFolder("add")), "3\n");
  const std::vector<pid_t> pids = cluster.Pids();
  const std::vector<fs::path> folders = cluster.DataDirs();
  for (const int node : {0, 1, 2}) {
    Drain(cluster, node, pids[node]);
    EXPECT_THAT(folders[node], Not(Exists()));
    EXPECT_EQ(Output(cluster.InFolder("add")), fmt::format("{}\n", node));
  }
  Drain(cluster, 3, pids[3]);
  Output(cluster.InFolder("up"));
  EXPECT_EQ(cluster.Pids().size(), 3U);
  EXPECT_TRUE(cluster.Holds(data));
}

TEST(Membership, AClusterMovesOffAllItsFounders) {
  const Deployment cluster;
  Output(cluster.InFolder("up --nodes 3 --memory 96MiB"));
  const std::string data = Noise(kMiB);
  cluster.Put(data);
  Output(cluster.InFolder("up --nodes 7"));
  const std::vector<pid_t> pids = cluster.Pids();
  for (const int node : {0, 1, 2}) Drain(cluster, node, pids[node]);
  EXPECT_TRUE(cluster.Holds(data));

  Kill(cluster.Pids());
  Output(cluster.InFolder("up"));
  Output(cluster.Run("wait --wait 90s"));
  EXPECT_EQ(cluster.Pids().size(), 4U);
  EXPECT_TRUE(cluster.Holds(data));
}

TEST(Membership, OnlyADeadNodeCanBeRemovedOutright) {
  const Deployment cluster;
  Output(cluster.InFolder(kUp));
  EXPECT_TRUE(Exits(cluster.Run("remove 9"), 1, {"9"}));
  EXPECT_TRUE(Exits(cluster.Run("remove 3"), 1, {"3"}));
  const fs::path memory = cluster.Status().at("nodes").at(3).at("data_dirs").at(0);
  Kill({cluster.Pids().at(3)});
  Output(cluster.Run("remove 3"));
  EXPECT_THAT(memory, Exists());
  Output(cluster.Run("drain 3"));
  EXPECT_THAT(memory, Not(Exists())) << "no step has a part there";
  Output(cluster.InFolder("up"));
  EXPECT_EQ(cluster.Pids().size(), 3U);
}

TEST(Membership, ANodeThatWasDrainedWhileDownStaysOut) {
  const Deployment cluster;
  Output(cluster.InFolder(kUp));
  const std::string data = Noise(3 * kMiB);
  cluster.Put(data);
  const fs::path memory = cluster.Status().at("nodes").at(1).at("data_dirs").at(0);
  Kill({cluster.Pids().at(1)});
  Output(cluster.Run("drain 1 --wait 90s"));
  EXPECT_THAT(memory, Not(Exists()));
  Output(cluster.InFolder("up"));
  EXPECT_EQ(cluster.Pids().size(), 3U);
  EXPECT_EQ(Output(cluster.InFolder("add")), "1\n");
  EXPECT_TRUE(cluster.Holds(data));
}

TEST(Membership, ADrainLeavesAFolderAloneWhileNodesAreBeingStarted) {
  const Deployment cluster;
  Output(cluster.InFolder(kUp));
  const fs::path memory = cluster.Status().at("nodes").at(1).at("data_dirs").at(0);
  Kill({cluster.Pids().at(1)});
  const io::Descriptor turn = Must(launch::TakeTurn(cluster.folder(), kPatience));  // As `up` does.
  Output(cluster.Run("drain 1 --wait 90s"));
  EXPECT_FALSE(launch::NodeFolder::In(cluster.folder(), 1).WasRemoved());
  EXPECT_THAT(memory, Exists());
}

TEST(Manual, ItsFirstExampleRuns) {
  const ScratchFolder scratch;
  const std::string manual = Must(wire::ReadText(SLUICE_MANUAL));
  const std::size_t start = manual.find("sluice up");
  const std::string example = manual.substr(start, manual.find("```", start) - start);
  const std::string script =
      R"(set -e; cd "$1"; PATH=$2:$PATH; trap 'sluice down --dir staging --discard' EXIT;)";
  const std::string bin = fs::path(SluiceProgram()).parent_path();
  Process shell({"/bin/sh", "-c", script + example, "sh", scratch.path(), bin});
  EXPECT_THAT(Output(shell.Wait()), testing::EndsWith("\nhello world"));
}

}  // namespace
}  // namespace sluice::test
