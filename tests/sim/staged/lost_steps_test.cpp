// More of a step is gone than its parity covers, while the ledger is whole.
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class LostStepsTest : public Backlog {
 protected:
  // Steps 0 to 2 are only in memory, when two of five hosts reboot.
  void LoseSteps() {
    Start(5);
    for (Step step = 0; step < kLost; ++step) Must(Put(step));
    Reboot({3, 4});
    world().RunFor(10s);
  }

  // Two of five nodes start without their spill files, and node 3 gets to no rebuild. Once `enough`
  // holds of a step, `returning` of them start again with those files.
  Steps MislayFilesUntil(const std::function<bool(const core::StagedStep&)>& enough,
                         const Nodes& returning) {
    Steps evicted = StartWithBacklog(5);
    std::map<NodeId, FakeDirectory> true_flash;
    for (const NodeId node : {3, 4}) {
      cluster().Kill(machine(node));
      true_flash.emplace(node, machine(node).disk.flash);
      machine(node).disk.flash.files().clear();
    }
    for (const NodeId node : {3, 4}) cluster().Start(machine(node));
    machine(3).loops[2]->Pause();
    const auto reached = [&] {
      return std::ranges::any_of(std::views::values(StateOf(0).steps), enough);
    };
    EXPECT_TRUE(world().RunUntil(reached, 30s));
    for (const NodeId node : returning) {
      cluster().Kill(machine(node));
      PutBack(node, true_flash.at(node).files());
    }
    PowerUp();
    world().RunFor(30s);
    return evicted;
  }
  // Under numbers that no later file has.
  void PutBack(NodeId node, const auto& files) {
    for (const auto& [name, contents] : files) {
      machine(node).disk.flash.files()["segment-900" + name.substr(name.find('-') + 1)] = contents;
    }
  }
  void ExpectProtected(const Steps& steps) {
    EXPECT_TRUE(user().GetStatus().is_protected);
    cluster().Kill(machine(0));
    for (const Step step : steps) EXPECT_TRUE(Ok(Read(step)));
  }

  static constexpr Step kLost = 3;
};

INSTANTIATE_TEST_SUITE_P(Seeds, LostStepsTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(LostStepsTest, TheyShowAsLostAndTheNodesRecover) {
  LoseSteps();
  const ClusterStatus status = user().GetStatus();
  EXPECT_THAT(status.nodes, testing::Each(testing::Field(&NodeStatus::state, NodeState::kUp)));
  ASSERT_EQ(status.buffers.size(), kLost);
  EXPECT_THAT(status.buffers,
              testing::Each(testing::Field(&BufferStatus::state, BufferState::kLost)));
  EXPECT_FALSE(status.is_protected);

  for (Step step = 0; step < kLost; ++step) {
    EXPECT_TRUE(FailsWith(Read(step), Code::kDataLost));
    user().Release(Must(Open(step)));
  }
  world().RunFor(1s);
  EXPECT_TRUE(user().GetStatus().is_protected);
}

TEST_P(LostStepsTest, WhatIsLeftOfThemStrandsWithOneMoreNode) {
  LoseSteps();
  EXPECT_FALSE(user().GetStatus().buffers.at(0).stranded);
  cluster().Kill(machine(2));
  world().RunFor(2s);
  EXPECT_TRUE(user().GetStatus().buffers.at(0).stranded);
}

TEST_P(LostStepsTest, TheyLeaveMemoryAndWhatIsLeftStaysReadable) {
  LoseSteps();
  const auto readable_values = [&] {
    const User::StepPtr open = Must(Open(kLost - 1));
    const std::vector<std::uint32_t> put = ValuesOf(kLost - 1);
    std::vector<std::uint64_t> readable;
    for (std::uint64_t at = 0; at < values_; at += values_ / 23) {
      std::uint32_t value = 0;
      const std::vector<Target> one{{"a", {{at}, {1}}, DType::kUint32, &value}};
      const Status got = user().Wait(user().Start(20s, &client::Session::Get, open, one));
      EXPECT_TRUE(got ? value == put[at] : got.error().code == Code::kDataLost) << at;
      if (got) readable.push_back(at);
    }
    user().session().Abandon(*open);
    return readable;
  };
  const std::vector<std::uint64_t> before = readable_values();
  EXPECT_FALSE(before.empty());
  for (Step step = kLost; step < 2 * kBacklog; ++step) ASSERT_TRUE(Ok(Put(step)));
  EXPECT_TRUE(Evicted().contains(kLost - 1));
  EXPECT_EQ(readable_values(), before);
}

TEST_P(LostStepsTest, TheyAreRebuiltOnceEnoughOfThemTurnsUp) {
  const Steps evicted = StartWithBacklog(5);
  for (const NodeId node : {3, 4}) cluster().Kill(machine(node));
  const auto files = std::exchange(machine(3).disk.flash.files(), {});
  machine(4).disk.flash.files().clear();
  PowerUp();
  world().RunFor(30s);
  ASSERT_TRUE(FailsWith(Read(*evicted.begin()), Code::kDataLost));
  ASSERT_FALSE(user().GetStatus().is_protected);

  cluster().Kill(machine(3));
  PutBack(3, files);
  PowerUp();
  world().RunFor(30s);
  ExpectProtected(evicted);
}

class MovedFilesTest : public LostStepsTest {
 protected:
  // Under running nodes, until a reader has missed them and for `span` more.
  Steps MoveAway(Duration span) {
    Steps evicted = StartWithBacklog(5);
    world().RunFor(3s);
    moved_.clear();
    for (const NodeId node : {3, 4}) {
      moved_.emplace(node, machine(node).disk.flash);
      machine(node).disk.flash.files().clear();
    }
    const auto is_lost = [&](Step step) -> bool { return FailsWith(Read(step), Code::kDataLost); };
    EXPECT_TRUE(std::ranges::any_of(evicted, is_lost));
    world().RunFor(span);
    return evicted;
  }
  Steps MoveAwayAndBack(Duration span) {
    Steps evicted = MoveAway(span);
    for (auto& [node, flash] : moved_) machine(node).disk.flash.files().merge(flash.files());
    return evicted;
  }

  std::map<NodeId, FakeDirectory> moved_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, MovedFilesTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(MovedFilesTest, TheVeryNextGetFindsThemBack) {
  for (const Duration span : {0s, 30s}) {
    for (const Step step : MoveAwayAndBack(span)) EXPECT_TRUE(Ok(Read(step))) << step;
  }
}

TEST_P(MovedFilesTest, TheyProtectAgainThoughNobodyReads) {
  const Steps evicted = MoveAwayAndBack(30s);
  world().RunFor(30s);
  ExpectProtected(evicted);
}

TEST_P(MovedFilesTest, TheyMayHaveTheirFullLengthLongBeforeTheirBytes) {
  const Steps evicted = MoveAway(10s);
  for (auto& [node, flash] : moved_) {
    for (const auto& [name, contents] : flash.files()) {
      auto& copy = machine(node).disk.flash.files()[name] = contents;
      std::ranges::fill(std::span(copy).subspan(copy.size() / 2), std::byte{0});
    }
  }
  world().RunFor(10s);
  for (auto& [node, flash] : moved_) {
    auto& files = machine(node).disk.flash.files();
    for (const auto& [name, contents] : flash.files()) {
      ASSERT_TRUE(files.contains(name)) << name;
      files.at(name) = contents;
    }
  }
  world().RunFor(30s);
  ExpectProtected(evicted);
}

TEST_P(MovedFilesTest, ADamagedRecordDoesNotHideTheOthers) {
  const Steps evicted = MoveAway(10s);
  // The first record of each file on one node, and the last on the other.
  for (auto& [name, contents] : moved_.at(3).files()) contents.at(2 * kBlockBytes) ^= std::byte{1};
  for (auto& [name, contents] : moved_.at(4).files()) {
    contents.at(contents.size() - 2 * kBlockBytes) ^= std::byte{1};
  }
  for (auto& [node, flash] : moved_) machine(node).disk.flash.files().merge(flash.files());
  world().RunFor(30s);
  ExpectProtected(evicted);
}

TEST_P(MovedFilesTest, DamagedOnesMayBeCopiedBackTwice) {
  const Steps evicted = MoveAway(10s);
  for (auto& [name, contents] : moved_.at(3).files()) contents.at(2 * kBlockBytes) ^= std::byte{1};
  for (auto& [name, contents] : moved_.at(4).files()) {
    contents.at(contents.size() - 2 * kBlockBytes) ^= std::byte{1};
  }
  for (const bool only_length : {false, true, false}) {
    for (auto& [node, flash] : moved_) {
      for (const auto& [name, contents] : flash.files()) {
        auto& copy = machine(node).disk.flash.files()[name] = contents;
        if (only_length) std::ranges::fill(copy, std::byte{0});
      }
    }
    for (const Step step : evicted) std::ignore = Read(step);
    world().RunFor(30s);
  }
  ExpectProtected(evicted);
}

TEST_P(MovedFilesTest, TheyGoWithTheirSteps) {
  MoveAwayAndBack(30s);
  user().Administer("s", wire::Rewind{0});
  world().RunFor(10s);
  for (const NodeId node : All()) {
    EXPECT_EQ(machine(node).disk.flash.UsedBytes(), 0);
    EXPECT_EQ(machine(node).node->Usage().flash_used, 0);
  }
}

TEST_P(LostStepsTest, TheyAreWholeIfAllTurnsUpBeforeAnyIsWrittenOff) {
  ExpectProtected(
      MislayFilesUntil([](const core::StagedStep& staged) { return staged.storage.lost; }, {3, 4}));
}

TEST_P(LostStepsTest, WhatOneNodeWroteOffIsRebuiltIfTheOtherReturnsBeforeItDoes) {
  const auto written_off = [](const core::StagedStep& staged) {
    std::uint64_t held = 0;
    for (const auto& [node, share] : staged.storage.shares) held += share.bytes;
    return held < staged.contents.stored_bytes;
  };
  ExpectProtected(MislayFilesUntil(written_off, {3}));
}

TEST_P(LostStepsTest, ANewRunCannotSealOverALostPutOfTheLast) {
  Start(5);
  const std::vector<std::uint32_t> values = ValuesOf(0);
  const Declaration declaration{
      .arrays = {{"a", DType::kUint32, {2 * values_}}}, .consumers = groups_, .fill_timeout = 2s};
  const auto put_half = [&](std::uint64_t half) {
    client::PutCall put{0,
                        client::Schema::Of(declaration).value(),
                        {{"a", {{half * values_}, {values_}}, DType::kUint32, values.data()}}};
    put.seal = half == 1;
    return user().Wait(user().Start(User::kPatience, &client::Session::Put, writer_, put));
  };
  writer_ = user().OpenWriter("s", 0, {{"first"}});
  Must(put_half(0));
  user_.reset();
  for (const NodeId node : {2, 3, 4}) cluster().Kill(machine(node));
  for (const NodeId node : {2, 3, 4}) machine(node).disk.arena = cluster().BlankDisk().arena;
  PowerUp();
  world().RunFor(30s);

  user_.emplace(world(), cluster(), "next");
  writer_ = user().OpenWriter("s", 0, {{"second"}});
  EXPECT_TRUE(FailsWith(put_half(0), Code::kDataLost, "rewind"));
  std::ignore = put_half(1);
  EXPECT_TRUE(FailsWith(Open(0), Code::kIncomplete));
  RestartModelAt(0);
  EXPECT_TRUE(Ok(Read(0)));
}

TEST_P(LostStepsTest, ShortGetsThatAreRepeatedFindAllLostLists) {
  Start(5);
  constexpr std::int64_t kPuts = 400;
  const Declaration declaration{.arrays = {{"a", DType::kUint32, {kPuts}}}, .consumers = groups_};
  const auto schema = client::Schema::Of(declaration).value();
  const std::uint32_t value = 7;
  for (std::int64_t index = 0; index < kPuts; ++index) {
    const IndexList list = IndexList::Of({&index, 1}).value();
    const Source piece{"a", {{0}, {1}}, DType::kUint32, &value, {}, list};
    const client::PutCall put{0, schema, {piece}, /*seal=*/index + 1 == kPuts};
    Must(user().Wait(user().Start(User::kPatience, &client::Session::Put, writer_, put)));
  }
  const auto holders = std::views::keys(StateOf(0).steps.begin()->second.storage.shares);
  Nodes rebooted(holders.begin(), holders.end());
  rebooted.resize(2);
  Reboot(rebooted);
  world().RunFor(10s);

  Link far = users_->plan.link;
  far.latency = 3ms;
  world().network().SetLink("user", far);
  const User::StepPtr open = Must(Open(0));
  std::vector<std::uint32_t> values(kPuts);
  const std::vector<Target> whole{{"a", {{0}, {kPuts}}, DType::kUint32, values.data()}};
  Status got;
  int tries = 0;
  do {
    got = user().Wait(user().Start(500ms, &client::Session::Get, open, whole));
  } while (!got && IsRetryable(got.error().code) && ++tries < kPuts);
  EXPECT_TRUE(FailsWith(got, Code::kDataLost));
  EXPECT_GT(tries, 0);
}

TEST_P(LostStepsTest, StepsThatARebootCaughtOnTheirWayToFlashDoNotStopTheCluster) {
  Start(3);
  for (const NodeId node : All()) machine(node).loops[3]->Pause();
  Step step = 0;
  while (Put(step, 3s)) ++step;
  world().RunFor(2s);
  Reboot(All());
  world().RunFor(10s);
  const ClusterStatus status = user().GetStatus();
  ASSERT_FALSE(status.buffers.empty());
  for (const BufferStatus& kept : status.buffers) {
    EXPECT_EQ(kept.state, BufferState::kLost);
    EXPECT_EQ(kept.memory_bytes, 0);
  }
  RestartModelAt(step);
  for (const Step end = step + kBacklog; ++step < end;) ASSERT_TRUE(Ok(Put(step)));
}

}  // namespace
}  // namespace sluice::sim
