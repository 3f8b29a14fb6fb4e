// No command deletes an unreleased step unless it is given --discard.

#include "cli/command_line.h"

namespace sluice::test {
namespace {

namespace fs = std::filesystem;

Words Refusal() { return {"step 0 of 'ocean'", "--discard"}; }

class Unreleased : public testing::Test {
 protected:
  void Start(const std::string& options = "") {
    Output(cluster.InFolder("up --memory 96MiB" + options));
    cluster.Put(data);
    pids = cluster.Pids();
    folders = cluster.DataDirs();
  }
  void CopyTo(const Deployment& copy) const {
    fs::copy(cluster.folder(), copy.folder(), fs::copy_options::recursive);
  }

  Deployment cluster;
  const std::string data = Noise(16 * kMiB);
  std::vector<pid_t> pids;
  std::vector<fs::path> folders;
};

TEST_F(Unreleased, StepsKeepDownFromStoppingACluster) {
  Start();
  EXPECT_TRUE(Exits(cluster.InFolder("down"), 1, Refusal()));
  EXPECT_EQ(cluster.Pids(), pids);
  EXPECT_TRUE(cluster.Holds(data));
  cluster.Release();
  Output(cluster.Run("declare ocean 1 --bytes 2 --participants 2 --consumers 1"));
  Output(cluster.InFolder("down"));
  EXPECT_THAT(folders, Each(Not(Exists()))) << "a step that nobody has put to holds nothing";
}

TEST_F(Unreleased, HalfFilledStepsCountToo) {
  Output(cluster.InFolder("up --memory 64MiB"));
  Output(cluster.Run("declare ocean 0 --bytes 2 --participants 2 --consumers 1"));
  Output(cluster.Run("put ocean 0 --participant 0 --offset 0 --run model -", "a"));
  EXPECT_TRUE(Exits(cluster.InFolder("down"), 1, Refusal()));
}

TEST_F(Unreleased, StepsAreFoundInTheFilesOfADeadCluster) {
  Start();
  Kill(pids);
  EXPECT_TRUE(Exits(cluster.InFolder("down"), 1, Refusal()));
  Output(cluster.InFolder("up"));
  EXPECT_TRUE(cluster.Holds(data));
  cluster.Release();
  Kill(cluster.Pids());
  Output(cluster.InFolder("down"));
  EXPECT_THAT(folders, Each(Not(Exists())));
}

TEST_F(Unreleased, StepsOnFlashAreFoundAfterEveryHostHasRebooted) {
  Output(cluster.InFolder("up --memory 64MiB --flash 256MiB"));
  for (int step = 0; step < 10; ++step) cluster.Put(data.substr(8 * kMiB), step);
  const nlohmann::json nodes = cluster.Status().at("nodes");
  Kill(cluster.Pids());
  for (const auto& node : nodes) fs::remove_all(node.at("data_dirs").at(0));
  EXPECT_TRUE(Exits(cluster.InFolder("down"), 1, {"unreleased", "--discard"}));
}

TEST_F(Unreleased, StepsOutliveWhateverIsDoneToACopyOfTheFolder) {
  Start(" --flash 64MiB");
  for (const bool running : {true, false}) {
    if (!running) Kill(pids);
    const Deployment copy;
    CopyTo(copy);
    EXPECT_TRUE(Exits(copy.InFolder("up"), 1, {"is a copy of"}));
    Output(copy.InFolder("down --discard"));
    EXPECT_THAT(folders, Each(Exists()));
    EXPECT_EQ(std::ranges::all_of(pids, launch::IsAlive), running);
  }
  Output(cluster.InFolder("up"));
  EXPECT_TRUE(cluster.Holds(data));
}

TEST_F(Unreleased, StepsFollowACopyWhoseOriginalWasDeleted) {
  Start();
  Kill(pids);
  const Deployment copy;
  CopyTo(copy);
  fs::remove_all(cluster.folder());
  Output(copy.InFolder("up"));
  EXPECT_TRUE(copy.Holds(data));
}

TEST_F(Unreleased, StepsOfAMovedFolderAreSafeFromCommandsAtItsOldPath) {
  Start();
  Kill(pids);
  const Deployment moved;
  fs::rename(cluster.folder(), moved.folder());
  EXPECT_TRUE(Exits(cluster.InFolder("up"), 1, Refusal()));
  EXPECT_TRUE(Exits(cluster.InFolder("down"), 1, Refusal()));
  Output(moved.InFolder("up"));
  EXPECT_TRUE(moved.Holds(data));
}

TEST_F(Unreleased, StepsOfADeletedFolderGoWithDiscard) {
  Start();
  Kill(pids);
  fs::remove_all(cluster.folder());
  Output(cluster.InFolder("up --memory 64MiB --discard"));
  EXPECT_THAT(folders, Each(Not(Exists())));
}

// Of seven nodes, one is silent and another has lost its memory. The first has the last copy.
class LastCopy : public Unreleased {
 protected:
  void Silence(int signal) {
    Start(" --nodes 7");
    std::vector<nlohmann::json> others;
    std::ranges::copy_if(cluster.Status().at("nodes"), std::back_inserter(others),
                         [](const nlohmann::json& node) { return !node.at("voter"); });
    ASSERT_GE(others.size(), 2U);
    id = others[0].at("id");
    ::kill(pids[id], signal);
    Kill({others[1].at("pid")});
    fs::remove_all(others[1].at("data_dirs").at(0));
  }
  Outcome Run(const std::string& command) const {
    return cluster.Run(fmt::format("{} {} --wait 90s", command, id));
  }
  void ExpectTheStepBack() const {
    EXPECT_THAT(folders[id] / "arena", Exists());
    Output(cluster.InFolder("add"));
    Output(cluster.InFolder("up"));
    EXPECT_TRUE(cluster.Holds(data));
  }

  std::size_t id = 0;
};

TEST_F(LastCopy, KeepsItsNodeFromBeingRemoved) {
  Silence(SIGSTOP);
  EXPECT_TRUE(Exits(Run("remove"), 1, Refusal()));
  EXPECT_THAT(Output(cluster.Run("status")), HasSubstr("may be unreadable"));
  ::kill(pids[id], SIGCONT);
  EXPECT_TRUE(cluster.Holds(data));
}

TEST_F(LastCopy, IsKeptByANodeThatWakesToFindItselfRemoved) {
  Silence(SIGSTOP);
  Output(Run("remove --discard"));
  ::kill(pids[id], SIGCONT);
  ASSERT_TRUE(Eventually([&] { return !launch::IsAlive(pids[id]); }));
  ExpectTheStepBack();
}

TEST_F(LastCopy, IsKeptByADrainThatARemoveOvertakes) {
  Silence(SIGKILL);
  Process drain(SluiceCommand(
      Line(fmt::format("drain {} --wait 90s", id), {"--cluster", cluster.cluster_file()})));
  Output(Run("remove --discard"));
  EXPECT_TRUE(Exits(drain.Wait(), 1, {"step 0 of 'ocean'", "keep its files"}));
  ExpectTheStepBack();
}

// Each test has a place of its own for memory, since `clean` takes whatever it finds in one.
TEST(Clean, ListsAndRemovesOnlyWhatDeadClustersLeft) {
  const ScratchFolder place;
  const std::string up = "up --memory 64MiB --flash 64MiB --memory-dir " + place.path().native();
  const Deployment dead;
  const Deployment live;
  Output(dead.InFolder(up));
  dead.Put("lost");
  const std::vector<fs::path> left = dead.DataDirs();
  Kill(dead.Pids());
  EXPECT_TRUE(Exits(live.InFolder(up), 0, {"no longer runs", "sluice clean"}));
  live.Put("kept");
  const std::string other = place.Write("sluice-notes/mine", "keep");

  EXPECT_THAT(Output(RunSluice({"clean", place.path()})),
              testing::AllOf(HasSubstr(dead.folder()), HasSubstr("step 0 of 'ocean'"),
                             Not(HasSubstr(live.folder()))));
  EXPECT_THAT(left, Each(Exists()));
  Output(RunSluice({"clean", "--discard", place.path(), live.folder() + "/node-0"}));
  EXPECT_THAT(left, Each(Not(Exists())));
  EXPECT_TRUE(fs::is_empty(dead.folder()));
  EXPECT_THAT(other, Exists());
  EXPECT_THAT(live.DataDirs(), Each(Exists()));
  EXPECT_TRUE(live.Holds("kept"));
  EXPECT_THAT(Output(RunSluice({"clean", place.path()})), HasSubstr("No dead cluster"));
}

}  // namespace
}  // namespace sluice::test
