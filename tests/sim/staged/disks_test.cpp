// What a salvage may conclude from the nodes' disks, when they lag, rot or are put back.
#include "node/replication/disk_copy.h"
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class DisksTest : public Backlog {
 protected:
  std::vector<Disk> CopyFolders() {
    std::vector<Disk> copies;
    for (const NodeId node : All()) copies.push_back(machine(node).disk);
    return copies;
  }
  void PutBack(const std::vector<Disk>& copies, bool with_memory) {
    for (const NodeId node : All()) {
      cluster().Kill(machine(node));
      machine(node).disk = copies[node];
    }
    if (!with_memory) CutPower(All());
    PowerUp();
  }
  NodeId AddNode() {
    Machine& late = cluster().Add(fmt::format("late{}", All().size()));
    cluster().Start(late);
    return late.id;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, DisksTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(DisksTest, ANodeGetsNoVoteUntilTheDisksNameIt) {
  Start(3);
  const Nodes founders = All();
  HangDisks(founders);
  for (int added = 0; added < 3; ++added) AddNode();
  world().RunFor(10s);
  EXPECT_EQ(Voters(), founders);
  EXPECT_FALSE(user().GetStatus().is_protected);

  ResumeDisks({0});  // That one may be lost.
  world().RunFor(10s);
  EXPECT_EQ(Voters(), founders);

  ResumeDisks({1});
  world().RunFor(10s);
  EXPECT_EQ(Voters().size(), 5);
  EXPECT_TRUE(user().GetStatus().is_protected);
}

TEST_P(DisksTest, NodesThatNoDiskNamesCannotVouchForARelease) {
  const Steps evicted = StartWithBacklog(3);
  HangDisks(All());
  for (int added = 0; added < 2; ++added) AddNode();
  world().RunFor(5s);
  EXPECT_FALSE(user().Wait(StartRelease(Must(Open(*evicted.begin())), 10s)));
}

TEST_P(DisksTest, APutThatReopensItsStreamWaitsForTheDisks) {
  Start(3);
  Must(Put(0));
  user().Release(Must(Open(0)));
  user().Close(user().OpenWriter("s"));
  writer_ = user().OpenWithoutLease("s");
  world().RunFor(2s);
  HangDisks(All());
  EXPECT_TRUE(FailsWith(Put(1, 5s), Code::kUnavailable, "their own folders"));
  ResumeDisks(All());
  EXPECT_TRUE(Ok(Put(1)));
}

TEST_P(DisksTest, AStepShowsAsOnFlashOnlyOnceTheDisksKnowThat) {
  Start(3);
  HangDisks(All());
  for (Step step = 0; step < 4; ++step) Must(Put(step));
  const auto on_flash = [&] {
    world().RunFor(3s);
    return std::ranges::count_if(user().GetStatus().buffers,
                                 [](const BufferStatus& step) { return step.flash_bytes > 0; });
  };
  EXPECT_EQ(on_flash(), 0);
  ASSERT_GT(machine(0).disk.flash.UsedBytes(), 0);
  ResumeDisks(All());
  EXPECT_GT(on_flash(), 0);
}

TEST_P(DisksTest, ASalvageWaitsUntilItsBallotIsOnDisk) {
  const Steps evicted = StartWithBacklog(3);
  CutPower(All());
  FillDisks({0, 1});
  PowerUp();
  world().RunFor(10s);
  EXPECT_THAT(user().GetStatus().awaiting, testing::HasSubstr("full or failing disk"));
  MendDisks({0});
  ExpectKept(evicted);
}

TEST_P(DisksTest, AVoterThatTheDisksListAsDeadIsNotLeftInAnEraOfItsOwn) {
  Start(3);
  Must(Put(0));
  cluster().Kill(machine(2));
  world().RunFor(20s);
  ASSERT_TRUE(StateOf(0).nodes[2].dead);
  const Era first = StateOf(0).era;

  // Its log is the only one left, so it salvages, but no copy of that era reaches a disk.
  CutPower({0, 1});
  LeaveRoomForNotesOnly({0, 1});
  PowerUp();
  ASSERT_TRUE(world().RunUntil([&] { return StateOf(2).era != first; }, 20s));
  machine(2).loops.front()->Pause();
  CutPower({0, 1});
  MendDisks({0, 1});
  PowerUp();
  ASSERT_TRUE(world().RunUntil([&] { return StateOf(0).era != first; }, 20s));
  EXPECT_GT(EraStart(StateOf(0).index), EraStart(StateOf(2).index));

  machine(2).loops.front()->Resume();
  world().RunFor(10s);
  EXPECT_EQ(StateOf(2).era, StateOf(0).era);
  EXPECT_TRUE(user().GetStatus().is_protected);
}

TEST_P(DisksTest, ACopyThatHasLostItsEndDoesNotBringAReleasedStepBack) {
  const Step step = *StartWithBacklog(3).begin();
  world().RunFor(2s);
  const std::vector<Disk> before = CopyFolders();
  HangDisks({0});
  user().Release(Must(Open(step)));
  CutPower(All());
  for (const NodeId node : All()) machine(node).disk.flash = before[node].flash;
  machine(1).disk.ledger.files().clear();
  machine(2).disk.ledger.files().at(node::DiskCopy::kName).back() ^= std::byte{1};
  PowerUp();
  // A new client, which has seen nothing of the release.
  user_.emplace(world(), cluster(), "newcomer");
  EXPECT_FALSE(Read(step));
}

TEST_P(DisksTest, NodesThatHaveYetToWriteACopyHaveLostNone) {
  Start(5, {2, 3, 4});
  for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
  const Steps evicted = Evicted();
  ASSERT_FALSE(evicted.empty());
  ASSERT_FALSE(machine(4).disk.ledger.files().contains(node::DiskCopy::kName));
  Reboot(All());
  ExpectKept(evicted);
}

TEST_P(DisksTest, AWriterThatHasSeenMoreTellsAClusterThatWasPutBack) {
  Start(3);
  Must(Put(0));
  const std::vector<Disk> copies = CopyFolders();
  Must(Put(1));
  PutBack(copies, true);
  EXPECT_TRUE(FailsWith(Put(2), Code::kDataLost));

  const User::ReaderPtr reader = User::OpenReader("s");
  EXPECT_TRUE(FailsWith(Hear(reader), Code::kDataLost));
  EXPECT_TRUE(Ok(Get(Must(Hear(reader)))));
  RestartModelAt(1);
  EXPECT_TRUE(Ok(Read(1)));
}

TEST_P(DisksTest, ItIsToldHoweverFarThatClusterHasGoneSince) {
  Start(3);
  const std::vector<Disk> copies = CopyFolders();
  Must(Put(0));
  user().Pause();
  PutBack(copies, true);
  User newcomer = users_->Connect("newcomer");
  const User::WriterPtr other = newcomer.OpenWriter("t");
  for (Step step = 0; step < 50; ++step) newcomer.Put(other, step);
  user().Resume();
  EXPECT_TRUE(FailsWith(Put(1), Code::kDataLost));
}

TEST_P(DisksTest, AReaderIsToldOfAStreamThatTheRestoredDisksNeverKnew) {
  Start(3);
  user().Close(writer_);
  world().RunFor(2s);
  const std::vector<Disk> copies = CopyFolders();
  const User::WriterPtr later = user().OpenWriter("t");
  for (const Step step : {0, 1}) user().Put(later, step);
  const User::ReaderPtr reader = User::OpenReader("t");
  user().Release(Must(Next(reader)));
  PutBack(copies, false);
  EXPECT_TRUE(FailsWith(Next(reader), Code::kDataLost));
}

TEST_P(DisksTest, AClusterThatHasLostEveryDiskStartsAgainWithoutAFounderThatHadLeft) {
  Start(3);
  Must(Put(0));
  const NodeId late = AddNode();
  world().RunFor(5s);
  cluster().Kill(machine(0));
  machine(0).gone = true;
  cluster().ListInstead(machine(0), machine(late));
  CutPower(All());
  for (const NodeId node : All()) machine(node).disk = cluster().BlankDisk();
  PowerUp();
  EXPECT_TRUE(FailsWith(Put(1), Code::kDataLost));
  RestartModelAt(0);
  EXPECT_TRUE(Ok(Read(0)));
  world().RunFor(5s);
  EXPECT_TRUE(user().GetStatus().is_protected);
}

TEST_P(DisksTest, AClusterThatWasOnlyMovedOpensWhole) {
  const Steps evicted = StartWithBacklog(3);
  for (const NodeId node : All()) cluster().Kill(machine(node));
  PutBack(CopyFolders(), true);
  for (Step step = 0; step < kBacklog; ++step) EXPECT_TRUE(Ok(Read(step)));
  EXPECT_TRUE(Ok(Put(kBacklog)));
}

}  // namespace
}  // namespace sluice::sim
