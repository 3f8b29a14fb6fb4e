// More nodes than the parity covers come back without their folders, and later with them.
#include "sim/one_history.h"
#include "sim/staged/mislaid.h"

namespace sluice::sim {
namespace {

class MissingDisksTest : public Mislaid {};

INSTANTIATE_TEST_SUITE_P(Seeds, MissingDisksTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(MissingDisksTest, TheClusterWaitsForThemAndGoesOnByItself) {
  for (const auto& [nodes, mislaid] :
       {std::pair(3, Nodes{1, 2}), {9, {1, 7}}, {9, {0, 1, 2, 3, 4}}}) {
    const Steps evicted = StartWithBacklogOnDisk(nodes);
    const FoundingId founding = StateOf(0).founding();
    RebootSwapping(mislaid);
    ExpectToWaitFor(mislaid);
    for (const NodeId node : mislaid) RestartSwapping(node);
    ExpectKept(evicted);
    EXPECT_EQ(user().GetStatus().founding, founding);
    EXPECT_FALSE(user().GetStatus().may_lack_streams);
  }
}

TEST_P(MissingDisksTest, MeanwhileNothingIsServedWrittenOrDeleted) {
  const Steps evicted = StartWithBacklogOnDisk(3);
  CutPower(All());
  const auto ledger = machine(0).disk.ledger.files();
  std::vector<FakeDirectory> flash = Flash();
  RebootSwapping({1, 2});
  const std::string named = "node 1 ('n1/state' on host 'host1'), node 2 ('n2/state'";
  EXPECT_TRUE(FailsWith(Read(*evicted.begin()), Code::kUnavailable, named));
  EXPECT_TRUE(FailsWith(Put(kBacklog), Code::kUnavailable, named));
  EXPECT_TRUE(FailsWith(
      user().Wait(user().Start(5s, &client::Session::Rewind, "s", Step{0}, /*spares_steps=*/false)),
      Code::kUnavailable, named));
  EXPECT_THAT(user().GetStatus().awaiting, testing::HasSubstr(named));
  EXPECT_TRUE(machine(0).disk.ledger.files() == ledger);
  for (const NodeId node : All())
    EXPECT_TRUE(machine(node).disk.flash.files() == flash[node].files());
  RebootSwapping({1, 2});
  ExpectKept(evicted);
}

TEST_P(MissingDisksTest, ItOutlastsFurtherRebootsAndWaitsForEnoughOfThem) {
  const Steps evicted = StartWithBacklogOnDisk(5);
  RebootSwapping({1, 2, 3});
  Reboot(All());
  RestartSwapping(1);
  RebootSwapping({});
  ExpectToWaitFor({2, 3});
  RestartSwapping(2);
  ExpectKept(evicted);
}

TEST_P(MissingDisksTest, AStepThatOnlyTheySawEndDoesNotComeBack) {
  const Steps evicted = StartWithBacklogOnDisk(3);
  const Steps ended{*evicted.begin(), *evicted.rbegin()};
  HangDisks({0});
  EndKeepingFiles([&] {
    user().Release(Must(Open(*evicted.begin())));
    user().Administer("s", wire::Abort{*evicted.rbegin()});
  });
  RebootSwapping({1, 2});
  ExpectNeverRead(ended);
  RestartSwapping(1);
  ExpectKept(evicted, ended);
}

// The disks of nodes 1 and 2 would go on without node 0's, and know nothing of the new node.
TEST_P(MissingDisksTest, NewsThatTheDisksLackSparesNoneOfThem) {
  for (const bool is_removed : {false, true}) {
    SCOPED_TRACE(is_removed ? "node 2 is removed" : "node 2 returns from the dead");
    const Steps evicted = StartWithBacklogOnDisk(3);
    const User::StepPtr open = Must(Open(*evicted.begin()));
    HangDisks({1});
    LeaveRoomForNotesOnly({2});
    cluster().Kill(machine(2));
    world().RunFor(15s);
    cluster().Start(cluster().Add("late"));
    if (is_removed) {
      Must(user().Wait(user().Start(User::kPatience, &client::Session::Dismiss, 2U, false)));
    } else {
      cluster().Start(machine(2));
    }
    world().RunFor(15s);
    EndKeepingFiles([&] {
      if (user().TryRelease(open)) return;
      ResumeDisks({1});
      user().Release(open);
    });
    MendDisks({2});
    RebootSwapping({0}, {0, 1, 2});
    ExpectNeverRead({*evicted.begin()});
  }
}

TEST_P(MissingDisksTest, AReleaseOfAStepThatWasOpenAllAlongCounts) {
  const Steps evicted = StartWithBacklogOnDisk(3);
  const User::StepPtr open = Must(Open(*evicted.begin()));
  RebootSwapping({1, 2});
  EXPECT_TRUE(FailsWith(user().Wait(StartRelease(open)), Code::kUnavailable));
  RebootSwapping({1, 2});
  user().Release(open);
  ExpectKept(evicted, {*evicted.begin()});
}

TEST_P(MissingDisksTest, StepsThatNoSurvivorKnewAreKeptToo) {
  for (const auto& [nodes, stale, mislaid] :
       {std::tuple(3, Nodes{0}, Nodes{1, 2}), {9, {5, 6, 7, 8}, {0, 1, 2, 3, 4}}}) {
    Start(nodes);
    mislaid_.clear();
    world().RunFor(5s);
    FillDisks(stale);
    const Steps evicted = PutBacklog();
    CutPower(All());
    MendDisks(All());
    RebootSwapping(mislaid);
    ExpectToWaitFor(mislaid);
    RebootSwapping(mislaid);
    ExpectKept(evicted);
  }
}

TEST_P(MissingDisksTest, ANodeThatHasMissedRebootsDoesNotGoOnAlone) {
  const Steps evicted = StartWithBacklogOnDisk(3);
  GoOnWithoutNode0(2);
  RebootSwapping({1, 2});
  ExpectToWaitFor({1, 2});
  RebootSwapping({1, 2});
  ExpectKept(evicted);
}

// Nodes 1 and 2 would otherwise find their own disks, and miss only that of node 0.
TEST_P(MissingDisksTest, AFolderThatStandsInCountsOnlyOnceTheOthersKnowOfIt) {
  const Steps evicted = StartWithBacklogOnDisk(3);
  CutPower(All());
  LeaveRoomForNotesOnly({2});
  RebootSwapping({1});
  EXPECT_TRUE(FailsWith(Read(*evicted.begin()), Code::kUnavailable, "disk"));
  MendDisks({2});
  EndKeepingFiles([&] { user().Release(Must(Open(*evicted.begin()))); });
  RebootSwapping({0, 1});
  ExpectToWaitFor({0, 1});
  RebootSwapping({0});
  ExpectKept(evicted, {*evicted.begin()});
}

// Two of four hosts are dead. Each of the living could otherwise go on with one of those.
TEST_P(MissingDisksTest, WhereTooFewLiveEveryDiskOfTheDeadCounts) {
  const Steps evicted = StartWithBacklogOnDisk(4);
  for (const NodeId node : {3, 2}) {
    CutPower({node});
    world().RunFor(40s);
  }
  RebootSwapping({1}, {0, 1, 2});
  ExpectToWaitFor({1, 3});
  PowerUp();
  ExpectKept(evicted);
}

// Otherwise node 1's own folder could later go on with that disk, as if nothing had happened.
TEST_P(MissingDisksTest, ADeadNodesDiskThatWasCountedOnMustLearnOfTheSalvage) {
  const Steps evicted = StartWithBacklogOnDisk(3);
  CutPower({2});
  world().RunFor(30s);
  CutPower(All());
  SwapFolders({1});
  for (const NodeId node : All()) cluster().Start(machine(node));
  const Era before = StateOf(0).era;
  ASSERT_TRUE(world().RunUntil([&] { return StateOf(0).era != before; }, 20s));
  CutPower({2});
  world().RunFor(30s);
  EXPECT_TRUE(FailsWith(Read(*evicted.begin()), Code::kUnavailable, "disk"));
  PowerUp();
  ExpectKept(evicted);
}

// Node 0's own folder and node 2's stand-in have a salvage that never counted, and agree on it.
TEST_P(MissingDisksTest, ASalvageThatNeverReachedEnoughDisksIsNotTakenUpAgain) {
  const Steps evicted = StartWithBacklogOnDisk(3);
  CutPower(All());
  LeaveRoomForNotesOnly({1});
  RebootSwapping({2});
  CutPower({1});
  world().RunFor(15s);
  MendDisks({1});
  RebootSwapping({0, 2});
  EndKeepingFiles([&] { user().Release(Must(Open(*evicted.begin()))); });
  RebootSwapping({0, 2}, {0, 2});
  ExpectToWaitFor({1, 2});
  RebootSwapping({0, 2});
  ExpectKept(evicted, {*evicted.begin()});
}

TEST_P(MissingDisksTest, AnAbsentFolderIsNotReplacedButIsMissing) {
  const Steps evicted = StartWithBacklogOnDisk(3);
  const auto set_absent = [&](const Nodes& nodes, bool absent) {
    for (const NodeId node : nodes) machine(node).disk_is_absent = absent;
  };
  for (const NodeId node : {1, 2}) {
    set_absent({node}, true);
    mislaid_.emplace(node, cluster().BlankDisk().ledger).first->second.faults().capacity_bytes =
        200;
    RestartSwapping(node);
  }
  RebootSwapping({});
  ExpectToWaitFor({1, 2});
  set_absent({1, 2}, false);
  RebootSwapping({1, 2});
  ExpectKept(evicted);
}

// The old folders are then just what a cluster that has lost node 0's disk would have.
TEST_P(MissingDisksTest, FoldersThatWereReplacedAtOnceDoNotGoOnAlone) {
  const Steps evicted = StartWithBacklogOnDisk(3);
  cluster().notes_disks = true;
  for (const NodeId node : {1, 2}) cluster().Kill(machine(node));
  SwapFolders({1, 2});
  PowerUp();
  world().RunFor(15s);
  EndKeepingFiles([&] { user().Release(Must(Open(*evicted.begin()))); });
  user_.reset();
  RebootSwapping(All());
  user_.emplace(world(), cluster(), "newcomer");
  ExpectToWaitFor(All());
  RebootSwapping(All());
  ExpectKept(evicted, {*evicted.begin()});
}

// The release and the new disks reach node 0's in one write, and the others then write no more.
TEST_P(MissingDisksTest, AReleaseAwaitsTheNoteThatAFolderWasReplaced) {
  const Steps evicted = StartWithBacklogOnDisk(3);
  cluster().notes_disks = true;
  HangDisks({0});
  for (const NodeId node : {1, 2}) cluster().Kill(machine(node));
  SwapFolders({1, 2});
  PowerUp();
  world().RunFor(15s);
  const User::StepPtr step = Must(Open(*evicted.begin()));
  EXPECT_FALSE(user().TryRelease(step));
  HangDisks({1, 2});
  ResumeDisks({0});
  EXPECT_FALSE(user().TryRelease(step));
  ResumeDisks({1, 2});
  user().Release(step);
  EXPECT_GT(machine(1).noted_on_disk.index + machine(2).noted_on_disk.index, 0);
}

// So are they if the second is replaced before it has heard that the first was.
TEST_P(MissingDisksTest, NorDoThoseThatWereReplacedAtASalvageAndJustAfterIt) {
  const Steps evicted = StartWithBacklogOnDisk(3);
  cluster().notes_disks = true;
  CutPower(All());
  SwapFolders({0});
  for (const NodeId node : All()) cluster().Start(machine(node));
  const Era before = StateOf(1).era;
  ASSERT_TRUE(world().RunUntil([&] { return StateOf(1).era != before; }, 20s));
  RestartSwapping(2);
  EndKeepingFiles([&] { user().Release(Must(Open(*evicted.begin()))); });
  user_.reset();
  RebootSwapping(All());
  user_.emplace(world(), cluster(), "newcomer");
  ExpectToWaitFor(All());
  RebootSwapping(All());
  ExpectKept(evicted, {*evicted.begin()});
}

// At each turn hosts go down or reboot, and any may change between its two folders. Whenever the
// cluster goes on, a step is released. When it does not, those folders are usually changed back.
class AnyFoldersTest : public Mislaid {
 protected:
  static constexpr std::uint64_t kSeedsWithoutReplacing = 200;

  void Pass(Duration span) {
    const auto forked = [&] {
      return std::ranges::any_of(cluster().machines(), [&](const Machine& one) {
        return one.node && !history_.Admits(one.node->ledger().state());
      });
    };
    for (const Instant end = world().Now() + span; world().Now() < end; world().RunFor(100ms)) {
      ASSERT_FALSE(forked()) << "the ledger has two histories";
    }
  }
  NodeId AnyNode() { return static_cast<NodeId>(world().rng().Below(All().size())); }
  void Mishap() {
    const NodeId node = AnyNode();
    if (machine(node).node) world().rng().Percent(30) ? HangDisks({node}) : CutPower({node});
  }
  void Restart(const Nodes& nodes) {
    Rng& rng = world().rng();
    CutPower(nodes);
    if (!served_ && rng.Percent(70)) {
      CutPower(swapped_);
      SwapFolders(swapped_);
    }
    swapped_.clear();
    for (const NodeId node : nodes) {
      if (rng.Percent(mislaid_.contains(node) ? 50 : 25)) swapped_.push_back(node);
    }
    SwapFolders(swapped_);
    for (const NodeId node : All()) {
      if (rng.Percent(90)) cluster().Start(machine(node));
    }
  }
  // The hosts keep their memory, so the ledger stays whole.
  void ReplaceAtOnce() {
    swapped_.clear();
    std::ranges::copy_if(All(), std::back_inserter(swapped_),
                         [&](NodeId /*node*/) { return world().rng().Percent(50); });
    for (const NodeId node : swapped_) cluster().Kill(machine(node));
    SwapFolders(swapped_);
    PowerUp(swapped_);
  }
  void Turn() {
    Rng& rng = world().rng();
    if (served_ && rng.Percent(35)) {
      CutPower({AnyNode()});
    } else if (served_ && replaces_at_once_ && rng.Percent(30)) {
      ReplaceAtOnce();
    } else {
      Restart(!served_ || rng.Percent(80) ? All() : Nodes{AnyNode()});
      // Often just as the salvage has been made.
      if (rng.Percent(50)) {
        std::ignore = world().RunUntil([&] { return Leader() != nullptr; }, 8s);
        Mishap();
      }
    }
    Pass(15s);
  }
  const Machine* Leader() {
    const auto leads = [](const Machine& one) { return one.node && one.node->Leading(); };
    const auto leader = std::ranges::find_if(cluster().machines(), leads);
    return leader != cluster().machines().end() ? &*leader : nullptr;
  }

  const bool replaces_at_once_ = GetParam() > kSeedsWithoutReplacing;
  bool served_ = true;
  Nodes swapped_;
  OneHistory history_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, AnyFoldersTest, testing::Range<std::uint64_t>(1, 261));

TEST_P(AnyFoldersTest, NoSeriesOfThemMakesTwoHistoriesOrBringsAStepBack) {
  constexpr std::array kClusters{std::pair(3U, 1U), std::pair(3U, 1U), std::pair(4U, 1U),
                                 std::pair(5U, 1U), std::pair(5U, 2U)};
  const auto [nodes, parity] = kClusters[GetParam() % kClusters.size()];
  parity_ = parity;
  Steps unread = StartWithBacklogOnDisk(nodes);
  cluster().notes_disks = true;
  Steps released;
  for (int turn = 0; turn < 16 && !HasFailure(); ++turn) {
    user_.reset();
    Turn();
    served_ = Leader() != nullptr;
    if (!served_) continue;
    const auto& live = StateOf(Leader()->id).FindStream("s")->steps.live;
    for (const Step step : released) EXPECT_FALSE(live.contains(step)) << step << " is back";
    for (const Step step : unread) EXPECT_TRUE(live.contains(step)) << step << " is gone";
    if (unread.empty()) continue;
    // One that has seen nothing, and so cannot tell the ledger that it has gone back.
    user_.emplace(world(), cluster(), fmt::format("user{}", turn));
    const Step step = unread.extract(unread.begin()).value();
    const auto release = user().Start<void, User::ReaderPtr, Step>(5s, &client::Session::Release,
                                                                   User::OpenReader("s"), step);
    if (user().Wait(release)) released.insert(step);
  }
}

}  // namespace
}  // namespace sluice::sim
