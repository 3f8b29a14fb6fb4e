// Hosts lose their power, and with it their memory and whatever their disks had not synced.
#include <gmock/gmock.h>

#include <ranges>

#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

using test::FailsWith;
using test::Must;
using test::Ok;
using Nodes = std::vector<NodeId>;
using Steps = std::set<Step>;

constexpr std::uint64_t kValuesPerNode = 24'000;  // Memory holds about six steps.
constexpr Step kBacklog = 14;

class RebootTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void Start(std::uint32_t nodes) {
    Plan plan = PlanFor(nodes, 0);
    plan.flash_bytes = 8 * kMiB;
    users_.emplace(GetParam(), std::move(plan));
    user_.emplace(world(), cluster(), "user");
    values_ = kValuesPerNode * nodes;
    writer_ = user().OpenWriter("s");
  }
  // Returns the steps that have left memory.
  Steps StartWithBacklog(std::uint32_t nodes) {
    Start(nodes);
    for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
    Steps evicted = Evicted();
    Check(evicted.size() >= 4, "the backlog outgrows memory");
    return evicted;
  }

  World& world() { return users_->world; }
  Cluster& cluster() { return users_->cluster; }
  User& user() { return *user_; }
  Machine& machine(NodeId node) { return cluster().machines()[node]; }
  Nodes All() {
    Nodes all;
    for (const Machine& machine : cluster().machines()) all.push_back(machine.id);
    return all;
  }
  Nodes Voters() {
    Nodes voters;
    for (const NodeStatus& node : user().GetStatus().nodes) {
      if (node.voter) voters.push_back(node.id);
    }
    return voters;
  }
  // In any replica's view.
  Steps Evicted() {
    Steps evicted;
    for (const Machine& machine : cluster().machines()) {
      for (const auto& [generation, buffer] : machine.node->ledger().state().buffers) {
        const auto copied = [](const core::Share& share) { return share.spilled == share.bytes; };
        if (buffer.evicted() && std::ranges::all_of(std::views::values(buffer.shares), copied)) {
          evicted.insert(buffer.step);
        }
      }
    }
    return evicted;
  }

  void CutPower(const Nodes& nodes) {
    for (const NodeId node : nodes) cluster().CutPower(machine(node));
  }
  void PowerUp() {
    Nodes nodes = All();
    while (!nodes.empty()) {
      std::swap(world().rng().Pick(nodes), nodes.back());
      cluster().Start(machine(nodes.back()));
      nodes.pop_back();
      world().RunFor(world().rng().Between(0ms, 300ms));
    }
  }
  void Reboot(const Nodes& nodes) {
    CutPower(nodes);
    PowerUp();
  }
  void HangDisks(const Nodes& nodes) {
    for (const NodeId node : nodes) machine(node).loops.back()->Pause();
  }
  void ResumeDisks(const Nodes& nodes) {
    for (const NodeId node : nodes) machine(node).loops.back()->Resume();
  }

  [[nodiscard]] std::vector<std::uint32_t> ValuesOf(Step step) const {
    std::vector<std::uint32_t> values(values_);
    for (std::size_t at = 0; at < values_; ++at) values[at] = HashOf(step, attempt_, at);
    return values;
  }
  Status Put(Step step, Timeout timeout = User::kPatience) {
    const Declaration declaration{.arrays = {{"a", DType::kUint32, {values_}}},
                                  .consumers = {{"g", 1}}};
    const std::vector<std::uint32_t> values = ValuesOf(step);
    const client::PutCall put{step,
                              client::Schema::Of(declaration).value(),
                              {{"a", {{0}, {values_}}, DType::kUint32, values.data()}}};
    return user().Wait(user().Start(timeout, &client::Session::Put, writer_, put));
  }
  Status Get(const User::StepPtr& open) {
    std::vector<std::uint32_t> values(values_);
    const std::vector<Target> whole{{"a", {{0}, {values_}}, DType::kUint32, values.data()}};
    Status got = user().Wait(user().Start(User::kPatience, &client::Session::Get, open, whole));
    if (got && values != ValuesOf(open->pin.step)) return Fail(Code::kSystem, "wrong values");
    return got;
  }
  // As a new reader, which passes over the news of a rewind.
  Result<User::StepPtr> Open(Step step) {
    const User::ReaderPtr reader = User::OpenReader("s");
    Result<User::StepPtr> open = user().Wait(user().StartOpen(reader, step));
    if (open || open.error().code != Code::kRewound) return open;
    client::Session::NoteTaken(*reader, open.error());
    return user().Wait(user().StartOpen(reader, step));
  }
  Status Read(Step step) {
    return Open(step).and_then([&](const User::StepPtr& open) {
      Status got = Get(open);
      user().session().Abandon(*open);
      return got;
    });
  }
  Call<void> StartRelease(const User::StepPtr& open, Timeout timeout = User::kPatience) {
    return user().Start<void, User::StepPtr>(timeout, &client::Session::Release, open);
  }
  Result<User::StepPtr> Next(const User::ReaderPtr& reader) {
    return user().Wait(user().StartOpen(reader));
  }

  // The kept steps read right. Each of the others does too, or is reported lost.
  void ExpectKept(const Steps& kept, const Steps& ended = {}) {
    for (Step step = 0; step < kBacklog; ++step) {
      const Status read = Read(step);
      if (ended.contains(step)) {
        EXPECT_FALSE(read) << "step " << step << " has come back";
      } else if (kept.contains(step)) {
        EXPECT_TRUE(Ok(read)) << "step " << step;
      } else if (!read) {
        EXPECT_TRUE(FailsWith(read, Code::kDataLost)) << "step " << step;
      }
    }
  }

  std::optional<Users> users_;
  std::optional<User> user_;
  User::WriterPtr writer_;
  std::uint64_t values_ = 0;
  std::uint64_t attempt_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RebootTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(RebootTest, EvictedStepsSurviveRebootsThatInterruptEachOther) {
  const Steps evicted = StartWithBacklog(3);
  for (int reboots = 0; reboots < 8; ++reboots) {
    Reboot(All());
    world().RunFor(world().rng().Between(1500ms, 2600ms));
  }
  ExpectKept(evicted);
  EXPECT_TRUE(FailsWith(Put(kBacklog), Code::kDataLost));
}

TEST_P(RebootTest, EvictedStepsSurviveARebootOfMostVoters) {
  const Steps evicted = StartWithBacklog(9);
  Nodes voters = Voters();
  voters.resize(3);
  Reboot(voters);
  ExpectKept(evicted);
}

TEST_P(RebootTest, EvictedStepsSurviveARebootThatCostsOneHostItsDisks) {
  const Steps evicted = StartWithBacklog(4);
  CutPower(All());
  machine(GetParam()).disk = cluster().BlankDisk();
  PowerUp();
  ExpectKept(evicted);
}

TEST_P(RebootTest, AStepThatWasEndedJustBeforeDoesNotComeBack) {
  Steps evicted = StartWithBacklog(3);
  Steps ended;
  const auto end_and_reboot = [&](Step step, const auto& end) {
    // Its fragments come back too, as when the deletion of their files was never synced.
    std::vector<FakeDirectory> flash;
    for (const NodeId node : All()) flash.push_back(machine(node).disk.flash);
    end();
    CutPower(All());
    for (const NodeId node : All()) machine(node).disk.flash = flash[node];
    PowerUp();
    ended.insert(step);
    ExpectKept(evicted, ended);
  };
  const Step first = *evicted.begin();
  const Step second = *std::next(evicted.begin());
  const Step last = *evicted.rbegin();
  end_and_reboot(first, [&] { user().Release(Must(Open(first))); });
  end_and_reboot(second, [&] { user().Administer("s", core::Abort{second}); });
  for (Step step = last; step < kBacklog; ++step) ended.insert(step);
  end_and_reboot(last, [&] { user().Administer("s", core::Rewind{last}); });
}

TEST_P(RebootTest, AStepThatWasOpenCanStillBeReadAndReleased) {
  const Step step = *StartWithBacklog(3).begin();
  const User::StepPtr open = Must(Open(step));
  Reboot(All());
  EXPECT_TRUE(Ok(Get(open)));
  user().Release(open);
  EXPECT_TRUE(FailsWith(Read(step), Code::kAlreadyFreed));
}

TEST_P(RebootTest, AReaderIsToldOfTheLossAndThenGetsWhatWasKept) {
  Steps unread = StartWithBacklog(3);
  Reboot(All());
  const User::ReaderPtr reader = User::OpenReader("s");
  EXPECT_TRUE(FailsWith(Next(reader), Code::kDataLost));
  while (!unread.empty()) {
    const User::StepPtr open = Must(Next(reader));
    if (unread.erase(open->pin.step) > 0) {
      EXPECT_TRUE(Ok(Get(open)));
    }
    user().Release(open);
  }
}

TEST_P(RebootTest, AClosedStreamThatLostNothingIsReadToItsEnd) {
  const Steps evicted = StartWithBacklog(3);
  user().Close(writer_);
  for (Step step = 0; step < kBacklog; ++step) {
    if (!evicted.contains(step)) user().Release(Must(Open(step)));
  }
  const User::StepPtr held = Must(Open(*evicted.begin()));
  const User::ReaderPtr reader = held->reader;
  world().RunFor(2s);
  Reboot(All());
  user().Release(held);
  for (const Step step : std::views::drop(evicted, 1)) {
    const User::StepPtr open = Must(Next(reader));
    EXPECT_EQ(open->pin.step, step);
    EXPECT_TRUE(Ok(Get(open)));
    user().Release(open);
  }
  EXPECT_TRUE(FailsWith(Next(reader), Code::kEndOfStream));
  EXPECT_TRUE(FailsWith(Next(User::OpenReader("s")), Code::kEndOfStream));
}

TEST_P(RebootTest, NoStepIsKeptIfTheDisksThatKnewOfItsEndMayBeGone) {
  const Steps evicted = StartWithBacklog(3);
  HangDisks({0});
  user().Release(Must(Open(*evicted.begin())));
  CutPower(All());
  for (const NodeId node : {1, 2}) machine(node).disk.ledger.files().clear();
  PowerUp();
  for (const Step step : evicted) EXPECT_TRUE(FailsWith(Read(step), Code::kDataLost));
}

TEST_P(RebootTest, FlashWithNoLedgerLeftIsNeitherDeletedNorPassedOver) {
  StartWithBacklog(3);
  CutPower(All());
  for (const NodeId node : All()) machine(node).disk.ledger.files().clear();
  PowerUp();
  world().RunFor(10s);
  EXPECT_THAT(user().GetStatus().awaiting, testing::HasSubstr("no copy of the ledger"));
  for (const NodeId node : All()) EXPECT_GT(machine(node).disk.flash.UsedBytes(), 0);
}

TEST_P(RebootTest, LogsThatAreAllPutBackAreFoundOutByTheDisks) {
  Start(3);
  std::vector<FakeDirectory> logs;
  for (const NodeId node : All()) logs.push_back(machine(node).disk.log);
  Must(Put(0));
  world().RunFor(2s);
  for (const NodeId node : All()) {
    cluster().Kill(machine(node));
    machine(node).disk.log = logs[node];
  }
  PowerUp();
  EXPECT_TRUE(FailsWith(Put(1), Code::kDataLost, "from step 0 on"));
}

TEST_P(RebootTest, AStreamThatHasJustBegunIsNotForgotten) {
  Start(3);
  Must(Put(0));
  Reboot(All());
  EXPECT_TRUE(FailsWith(Next(User::OpenReader("s")), Code::kDataLost, "from step 0 on"));
  EXPECT_TRUE(FailsWith(user().Wait(user().StartOpenWriter("s")), Code::kDataLost, "rewind"));
}

TEST_P(RebootTest, AStepThatWasWrittenLateIsNotPassedOverInSilence) {
  Start(3);
  for (const Step step : {0, 2}) {
    Must(Put(step));
    user().Release(Must(Open(step)));
  }
  world().RunFor(2s);
  Must(Put(1));
  Reboot(All());
  user().Administer("s", core::Rewind{3});
  EXPECT_TRUE(FailsWith(Next(User::OpenReader("s")), Code::kDataLost, "from step 1 on"));
}

TEST_P(RebootTest, AConsumerIsNotToldToDiscardWhatItHasReleasedSinceARewind) {
  Start(3);
  const auto restart_model_at = [&](Step step) {
    user().Administer("s", core::Rewind{step});
    ++attempt_;
    writer_ = user().OpenWriter("s");
    Must(Put(step));
  };
  Must(Put(0));
  user().Release(Must(Open(0)));
  restart_model_at(0);
  user().Release(Must(Open(0)));
  Reboot(All());
  restart_model_at(1);

  const User::ReaderPtr reader = User::OpenReader("s");
  Result<User::StepPtr> next = Next(reader);
  for (; !next && client::IsNews(next.error()); next = Next(reader)) {
    if (next.error().code == Code::kRewound) {
      EXPECT_EQ(next.error().step, 1) << "step 0 will not come again";
    }
    client::Session::NoteTaken(*reader, next.error());
  }
  EXPECT_EQ(Must(next)->pin.step, 1);
}

TEST_P(RebootTest, HandlesFromBeforeAreToldEvenIfEveryDiskIsEmpty) {
  Start(3);
  Must(Put(0));
  const User::StepPtr open = Must(Open(0));
  const User::WriterPtr old_writer = writer_;
  CutPower(All());
  for (const NodeId node : All()) machine(node).disk = cluster().BlankDisk();
  PowerUp();

  // Another program takes the stream's name, and the same step numbers.
  ++attempt_;
  writer_ = user().OpenWriter("s");
  Must(Put(0));
  EXPECT_TRUE(FailsWith(Get(open), Code::kDataLost));
  user().Release(open);
  EXPECT_TRUE(Ok(Read(0)));
  EXPECT_TRUE(FailsWith(Next(open->reader), Code::kDataLost));
  writer_ = old_writer;
  EXPECT_TRUE(FailsWith(Put(1), Code::kDataLost));
}

TEST_P(RebootTest, AnObserverFromBeforeSeesTheStepsOfAClusterThatBeganAnew) {
  Start(3);
  const auto observer = std::make_shared<client::ReaderState>(client::ReaderState{"s", {}});
  const auto next = [&] {
    return user().Wait(user().Start(5s, &client::Session::Observe, observer, std::nullopt, true));
  };
  for (int founding = 0; founding < 4; ++founding) {
    Must(Put(0));
    EXPECT_EQ(Must(next())->pin.step, 0);
    EXPECT_FALSE(next());
    CutPower(All());
    for (const NodeId node : All()) machine(node).disk = cluster().BlankDisk();
    PowerUp();
    writer_ = user().OpenWriter("s");
  }
}

TEST_P(RebootTest, AnOldWriterTellsAnEmptyClusterWhatItHasLost) {
  Start(3);
  Must(Put(0));
  CutPower(All());
  for (const NodeId node : All()) machine(node).disk = cluster().BlankDisk();
  PowerUp();
  EXPECT_TRUE(FailsWith(Put(1), Code::kDataLost));
  EXPECT_TRUE(FailsWith(Next(User::OpenReader("s")), Code::kDataLost));
}

TEST_P(RebootTest, StepsInMemoryNeverWaitForADisk) {
  Start(3);
  Must(Put(0));
  user().Release(Must(Open(0)));
  HangDisks(All());
  for (Step step = 1; step < kBacklog; ++step) {
    Must(Put(step, 1s));
    Must(user().Wait(StartRelease(Must(Open(step)), 1s)));
  }
}

TEST_P(RebootTest, EvictionsAndTheEndsOfEvictedStepsWaitForTheDisks) {
  const Steps evicted = StartWithBacklog(3);
  HangDisks({0, 1});
  const User::StepPtr open = Must(Open(*evicted.begin()));
  EXPECT_TRUE(FailsWith(user().Wait(StartRelease(open, 3s)), Code::kUnavailable, "disk"));
  Step step = kBacklog;
  while (Put(step, 3s)) ++step;
  EXPECT_LT(*Evicted().rbegin(), kBacklog);

  ResumeDisks({0});
  user().Release(open);
  EXPECT_TRUE(Ok(Put(step)));
}

TEST_P(RebootTest, ANewReaderIsNotShownAReleaseThatARebootCouldUndo) {
  const Steps evicted = StartWithBacklog(3);
  const Step first = *evicted.begin();
  for (Step step = 0; step < first; ++step) user().Release(Must(Open(step)));
  HangDisks({0, 1});
  EXPECT_FALSE(user().Wait(StartRelease(Must(Open(first)), 1s)));
  EXPECT_TRUE(FailsWith(Next(User::OpenReader("s")), Code::kUnavailable, "disk"));

  ResumeDisks({0});
  EXPECT_EQ(Must(Next(User::OpenReader("s")))->pin.step, first + 1);
}

TEST_P(RebootTest, NoReaderEntersAnEraThatAnotherRebootCouldUndo) {
  const Steps evicted = StartWithBacklog(3);
  CutPower(All());
  for (const NodeId node : All()) machine(node).disk.ledger.faults().capacity_bytes = 0;
  PowerUp();
  EXPECT_TRUE(FailsWith(Open(*evicted.begin()), Code::kUnavailable, "disk"));

  for (const NodeId node : All()) machine(node).disk.ledger.faults() = {};
  const User::StepPtr open = Must(Open(*evicted.begin()));
  Reboot(All());
  EXPECT_TRUE(Ok(Get(open)));
}

TEST_P(RebootTest, ANodeWhoseJoinWasLostEntersNoEraThatAnotherRebootCouldUndo) {
  Start(5);  // The sixth gets no vote, so only the ledger knows of it.
  const Nodes founders = All();
  for (const NodeId node : founders) machine(node).disk.ledger.faults().capacity_bytes = 0;
  Machine& late = cluster().Add("late");
  cluster().Start(late);
  world().RunFor(5s);
  const auto era_of = [](const Machine& each) { return each.node->ledger().state().era; };
  const Era first = era_of(late);
  Reboot(founders);
  world().RunFor(10s);
  ASSERT_NE(era_of(machine(0)), first);
  EXPECT_EQ(era_of(late), first);

  CutPower(founders);
  for (const NodeId node : founders) machine(node).disk.ledger.faults() = {};
  PowerUp();
  world().RunFor(10s);
  EXPECT_EQ(era_of(late), era_of(machine(0)));
}

TEST_P(RebootTest, OtherNodesStandInForVotersWhoseDisksHang) {
  const Steps evicted = StartWithBacklog(8);
  HangDisks(Voters());
  user().Release(Must(Open(*evicted.begin())));
  Reboot(All());
  ExpectKept(evicted, {*evicted.begin()});
}

TEST_P(RebootTest, OtherNodesStayOutWhileTheVotersDisksAreOnlySlow) {
  Start(8);
  const Nodes voters = Voters();
  const std::uint64_t writes = machine(voters.size()).disk.ledger.counts().writes;
  std::vector<Call<User::WriterPtr>> opens;
  while (opens.size() < 60) {
    HangDisks(voters);
    for (int each = 0; each < 2; ++each) {  // The second is due behind the write of the first.
      opens.push_back(user().StartOpenWriter(fmt::format("new{}", opens.size())));
      world().RunFor(100ms);
    }
    ResumeDisks(voters);
    world().RunFor(1us);
  }
  for (const auto& open : opens) EXPECT_TRUE(Ok(user().Wait(open)));
  EXPECT_EQ(machine(voters.size()).disk.ledger.counts().writes, writes);
}

TEST_P(RebootTest, ACopyThatIsDeletedOrRefusedIsWrittenAgain) {
  Start(3);
  for (const NodeId node : All()) machine(node).disk.ledger.files().clear();
  for (const NodeId node : All()) machine(node).disk.ledger.faults().capacity_bytes = 0;
  EXPECT_TRUE(FailsWith(user().Wait(user().StartOpenWriter("t", 0, 3s)), Code::kUnavailable));
  for (const NodeId node : All()) machine(node).disk.ledger.faults() = {};
  for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
  const Steps evicted = Evicted();
  Reboot(All());
  ExpectKept(evicted);
}

TEST_P(RebootTest, NodesWhoseMemoryFolderIsFullGoOnVoting) {
  Start(3);
  for (const NodeId node : All()) machine(node).disk.log.faults().capacity_bytes = 0;
  Must(Put(0));
  EXPECT_TRUE(Ok(Read(0)));
  for (const NodeId node : All()) machine(node).disk.log.faults() = {};
  world().RunFor(3s);
  for (const NodeId node : All()) cluster().Kill(machine(node));
  PowerUp();
  EXPECT_TRUE(Ok(Read(0)));
}

}  // namespace
}  // namespace sluice::sim
