// More nodes than the parity covers come back without their disks, and later with them.
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class WithheldTest : public Backlog {
 protected:
  void RebootWithout(const Nodes& nodes) {
    CutPower(All());
    for (const NodeId node : nodes) {
      mislaid_.insert_or_assign(node, std::exchange(machine(node).disk, cluster().BlankDisk()));
    }
    PowerUp();
    world().RunFor(10s);
  }
  void Return(const Nodes& nodes) {
    CutPower(nodes);
    for (const NodeId node : nodes) {
      machine(node).disk = mislaid_.at(node);
      cluster().Start(machine(node));
    }
    world().RunFor(15s);
  }
  void ExpectWithheld(const Steps& steps) {
    for (const Step step : steps) EXPECT_TRUE(FailsWith(Read(step), Code::kDataLost, "unmounted"));
  }

  std::map<NodeId, Disk> mislaid_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, WithheldTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(WithheldTest, StepsOnFlashAreWholeAgainWhenTheDisksReturn) {
  for (const auto& [nodes, mislaid] :
       {std::pair(3, Nodes{1, 2}), {9, {1, 7}}, {9, {0, 1, 2, 3, 4}}}) {
    const Steps evicted = StartWithBacklog(nodes);
    world().RunFor(3s);
    RebootWithout(mislaid);
    ExpectWithheld(evicted);
    Return(mislaid);
    ExpectKept(evicted);
    for (const BufferStatus& step : user().GetStatus().buffers) {
      EXPECT_TRUE(step.state != BufferState::kLost || !evicted.contains(step.step));
    }
  }
}

TEST_P(WithheldTest, TheyOutlastFurtherRebootsAndWaitForEnoughDisks) {
  const Steps evicted = StartWithBacklog(5);
  RebootWithout({1, 2, 3});
  Reboot(All());
  Return({1});
  Reboot(All());
  ExpectWithheld(evicted);
  Return({2, 3});
  Reboot(All());
  ExpectKept(evicted);
}

TEST_P(WithheldTest, NoReaderGetsThemMeanwhile) {
  const Steps evicted = StartWithBacklog(3);
  RebootWithout({1, 2});
  const User::ReaderPtr reader = User::OpenReader("s");
  EXPECT_TRUE(FailsWith(Hear(reader), Code::kDataLost));
  EXPECT_TRUE(FailsWith(Hear(reader, 1s), Code::kNotYet));
  const auto observer = std::make_shared<client::ReaderState>(client::ReaderState{"s", {}});
  for (const std::optional<Step> step : {std::optional(*evicted.begin()), {}}) {
    EXPECT_TRUE(
        FailsWith(user().Wait(user().Start(1s, &client::Session::Observe, observer, step, false)),
                  Code::kDataLost));
  }
  const ClusterStatus status = user().GetStatus();
  EXPECT_GE(status.buffers.size(), evicted.size());
  for (const BufferStatus& step : status.buffers) EXPECT_EQ(step.state, BufferState::kLost);
}

TEST_P(WithheldTest, AStepThatOnlyTheMissingDisksSawEndDoesNotComeBack) {
  const Steps evicted = StartWithBacklog(3);
  world().RunFor(2s);
  std::vector<FakeDirectory> flash;
  for (const NodeId node : All()) flash.push_back(machine(node).disk.flash);
  const Steps ended{*evicted.begin(), *evicted.rbegin()};
  HangDisks({0});
  user().Release(Must(Open(*evicted.begin())));
  user().Administer("s", core::Abort{*evicted.rbegin()});
  CutPower(All());
  for (const NodeId node : All()) machine(node).disk.flash = flash[node];
  RebootWithout({1, 2});
  ExpectWithheld(ended);
  Return({1, 2});
  ExpectKept(evicted, ended);
}

TEST_P(WithheldTest, NorDoesItComeTwiceToOneOfItsConsumers) {
  groups_.push_back({"other", 1});
  const Steps evicted = StartWithBacklog(3);
  world().RunFor(2s);
  HangDisks({0});
  user().Release(Must(Open(*evicted.begin())));
  RebootWithout({1, 2});
  Return({1, 2});
  EXPECT_TRUE(FailsWith(Read(*evicted.begin()), Code::kAlreadyFreed, "already released"));
}

TEST_P(WithheldTest, AReleaseCountsMeanwhile) {
  const Steps evicted = StartWithBacklog(3);
  const User::StepPtr open = Must(Open(*evicted.begin()));
  world().RunFor(2s);
  RebootWithout({1, 2});
  user().Release(open);
  Return({1, 2});
  ExpectKept(evicted, {*evicted.begin()});
}

TEST_P(WithheldTest, ARewindGivesThemUp) {
  const Steps evicted = StartWithBacklog(3);
  RebootWithout({1, 2});
  RestartModelAt(kBacklog);
  world().RunFor(5s);
  const ClusterStatus status = user().GetStatus();
  EXPECT_EQ(status.buffers.size(), 1);
  EXPECT_TRUE(status.is_protected);
  EXPECT_EQ(machine(0).disk.flash.UsedBytes(), 0);
  Return({1, 2});
  for (const Step step : evicted) EXPECT_TRUE(FailsWith(Read(step), Code::kDataLost));
}

}  // namespace
}  // namespace sluice::sim
