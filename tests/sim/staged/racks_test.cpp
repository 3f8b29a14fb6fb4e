// Racks that are named, lost, replaced and removed. What the status claims must hold.
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class RacksTest : public Backlog {
 protected:
  static constexpr Step kSteps = 2;

  RacksTest() { survive_rack_ = true; }

  void StartOn(std::initializer_list<std::uint32_t> hosts_by_rack) {
    std::uint32_t rack = 0;
    for (const std::uint32_t hosts : hosts_by_rack) racks_.insert(racks_.end(), hosts, rack++);
    Start(racks_.size());
    values_ /= 2;
  }
  void PutSteps() {
    for (Step step = 0; step < kSteps; ++step) Must(Put(step));
  }
  void ExpectSteps() {
    for (Step step = 0; step < kSteps; ++step) EXPECT_TRUE(Ok(Read(step))) << step;
  }
  // Each seed counts from another rack.
  Nodes Rack(std::uint32_t place) {
    const std::string name = fmt::format("rack{}", (GetParam() + place) % (racks_.back() + 1));
    Nodes nodes = All();
    std::erase_if(nodes, [&](NodeId node) { return machine(node).rack != name; });
    return nodes;
  }
  void SwitchOff(const Nodes& nodes) {
    CutPower(nodes);
    for (const NodeId node : nodes) world().PowerOff(machine(node).address);
  }
  ClusterStatus AfterRepair() {
    world().RunFor(15s);
    return user().GetStatus();
  }
  std::size_t MostVotersInARack() {
    std::map<std::string, std::size_t> votes;
    for (const NodeId voter : Voters()) ++votes[machine(voter).rack];
    return std::ranges::max(std::views::values(votes));
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RacksTest, testing::Range<std::uint64_t>(0, 4));

TEST_P(RacksTest, NamesAloneSpreadTheVotesAndChangeNoStripe) {
  survive_rack_ = false;
  StartOn({5, 3, 2});
  EXPECT_EQ(MostVotersInARack(), 2);
  const ClusterStatus status = user().GetStatus();
  EXPECT_EQ(status.data_fragments, 8);
  EXPECT_FALSE(status.is_rack_protected);
}

TEST_P(RacksTest, WithNoNamesTheVotesAreSpreadOverTheList) {
  survive_rack_ = false;
  Start(15);
  EXPECT_EQ(Voters(), (Nodes{0, 3, 6, 9, 12}));
}

TEST_P(RacksTest, TwoRacksFoundNothingAndSayWhy) {
  racks_ = {0, 0, 1, 1};
  Prepare(4);
  world().RunFor(5s);
  user_.emplace(world(), cluster(), "user");
  EXPECT_THAT(user().GetStatus().awaiting, testing::HasSubstr("three racks"));
}

TEST_P(RacksTest, APutGoesAroundALargeRackWithinASecond) {
  StartOn({8, 8, 8, 8});
  values_ = kValuesPerNode;
  PutSteps();
  ASSERT_TRUE(AfterRepair().is_rack_protected);
  SwitchOff(Rack(0));
  const Instant struck = world().Now();
  Must(Put(kSteps));
  EXPECT_LT(world().Now() - struck, 1s);
  ExpectSteps();
}

TEST_P(RacksTest, RepairCoversHostsFirstAndRacksOnceOneReturns) {
  parity_ = 1 + GetParam() % 2;
  StartOn({3, 3, 3, 3});
  PutSteps();
  ClusterStatus status = AfterRepair();
  ASSERT_TRUE(status.is_rack_protected);
  EXPECT_EQ(status.data_fragments, 3 * parity_);
  EXPECT_EQ(status.uneven_rack_bytes, 0);

  SwitchOff(Rack(0));
  status = AfterRepair();
  EXPECT_TRUE(status.is_protected && !status.is_rack_protected);
  EXPECT_THAT(status.rack_exposure, testing::HasSubstr("in one rack"));

  PowerUp(Rack(0));
  ASSERT_TRUE(AfterRepair().is_rack_protected);
  SwitchOff(Rack(1));
  ExpectSteps();
}

TEST_P(RacksTest, AHostsFragmentsStayInItsRack) {
  StartOn({3, 3, 3, 3});
  PutSteps();
  SwitchOff({Rack(0).front()});
  ASSERT_TRUE(AfterRepair().is_rack_protected);
  SwitchOff(Rack(1));
  ExpectSteps();
}

TEST_P(RacksTest, WithoutARackTheRestOutlastTheirHosts) {
  parity_ = 1 + GetParam() % 2;
  StartOn({4, 4, 4});
  PutSteps();
  SwitchOff(Rack(0));
  const ClusterStatus status = AfterRepair();
  ASSERT_TRUE(status.is_protected && !status.is_rack_protected);
  ASSERT_EQ(status.losses_covered, parity_);
  Nodes victims = Voters();
  std::erase_if(victims, [&](NodeId voter) { return !machine(voter).node; });
  victims.resize(parity_);
  SwitchOff(victims);
  ExpectSteps();
}

TEST_P(RacksTest, DurableStepsOutlastARebootThatCostsARacksDisks) {
  catalogs_ = {256, 250ms};
  StartOn({2, 2, 2, 2});
  for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
  user().Close(writer_);
  const ClusterStatus status = AfterRepair();
  ASSERT_TRUE(status.is_rack_protected);
  Steps durable;
  for (const BufferStatus& step : status.buffers) {
    if (step.durable) durable.insert(step.step);
  }
  ASSERT_FALSE(durable.empty());
  CutPower(All());
  for (const NodeId node : Rack(0)) machine(node).disk = cluster().BlankDisk();
  PowerUp();
  ExpectKept(durable);
}

TEST_P(RacksTest, AHostThatMovesToAnotherRackIsRepairedAround) {
  catalogs_ = {256, 250ms};
  StartOn({3, 3, 3});
  PutSteps();
  world().RunFor(2s);
  Machine& moved = machine(Rack(0).front());
  cluster().Kill(moved);
  moved.rack = machine(Rack(1).front()).rack;
  cluster().Start(moved);
  ASSERT_TRUE(AfterRepair().is_rack_protected);
  SwitchOff(Rack(1));
  ExpectSteps();
}

TEST_P(RacksTest, RemovingTheThirdRackLeavesAClusterOfHosts) {
  StartOn({3, 3, 3});
  PutSteps();
  SwitchOff(Rack(0));
  ASSERT_TRUE(AfterRepair().is_protected);
  for (const NodeId node : Rack(0)) {
    Must(user().Wait(
        user().Start(User::kPatience, &client::Session::Dismiss, std::uint32_t{node}, false)));
  }
  const ClusterStatus status = AfterRepair();
  EXPECT_TRUE(status.is_protected && !status.is_rack_protected);
  EXPECT_THAT(status.rack_exposure, testing::HasSubstr("three racks"));
  EXPECT_EQ(status.data_fragments, 4);
  EXPECT_TRUE(Ok(Put(kSteps)));
  ExpectSteps();
}

// The rack of the one that is slow to leave must not take the other's fragments meanwhile.
TEST_P(RacksTest, DrainsInTwoRacksCrowdNeither) {
  StartOn({3, 3, 3});
  PutSteps();
  ASSERT_TRUE(AfterRepair().is_rack_protected);
  const NodeId slow = Rack(1).back();
  machine(slow).process->Pause();
  world().RunFor(1s);
  for (const NodeId node : {slow, Rack(0).back()}) {
    Must(user().Wait(
        user().Start(User::kPatience, &client::Session::Dismiss, std::uint32_t{node}, true)));
  }
  world().RunFor(1s);
  SwitchOff(Rack(1));
  ExpectSteps();
}

TEST_P(RacksTest, AHostThatIsNamedInTwoRacksIsNotCovered) {
  StartOn({3, 3, 3});
  PutSteps();
  Machine& moved = machine(Rack(0).back());
  cluster().Kill(moved);
  moved.host = machine(Rack(1).front()).host;
  cluster().Start(moved);
  const ClusterStatus status = AfterRepair();
  EXPECT_TRUE(status.is_protected && !status.is_rack_protected);
  EXPECT_THAT(status.rack_exposure, testing::HasSubstr("--rack"));
}

TEST_P(RacksTest, ANameInCapitalsIsTheSameRack) {
  StartOn({3, 3, 3});
  const Nodes rack = Rack(0);
  Machine& retyped = machine(rack.back());
  cluster().Kill(retyped);
  retyped.rack.replace(0, 4, "RACK");
  cluster().Start(retyped);
  ASSERT_TRUE(AfterRepair().is_rack_protected);
  PutSteps();
  SwitchOff(rack);
  ExpectSteps();
}

TEST_P(RacksTest, UnequalRacksNarrowTheStripesAndSayWhatIsUnused) {
  StartOn({8, 3, 3, 1});
  const ClusterStatus status = AfterRepair();
  EXPECT_TRUE(status.is_rack_protected);
  EXPECT_LT(status.data_fragments, 3);
  EXPECT_GT(status.uneven_rack_bytes, 0);
  PutSteps();
  SwitchOff(Rack(0));
  ExpectSteps();
  EXPECT_TRUE(Ok(Put(kSteps)));
}

TEST_P(RacksTest, TheStatusWaitsForASilentNodeForUnderASecond) {
  survive_rack_ = false;
  Start(GetParam() % 2 == 0 ? 3 : 20);
  ASSERT_TRUE(AfterRepair().is_protected);
  const NodeId silent = GetParam() < 2 ? Voters().front() : All().back();
  machine(silent).process->Pause();
  const Instant asked = world().Now();
  const ClusterStatus status = user().Glance();
  EXPECT_LT(world().Now() - asked, 1s);
  EXPECT_TRUE(status.has_quorum && !status.is_protected && !status.nodes[silent].up);
}

}  // namespace
}  // namespace sluice::sim
