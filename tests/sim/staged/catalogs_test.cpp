// A backlog whose catalogs are away meets each kind of fault.
#include "core/catalogs/edition.h"
#include "node/catalogs/page_file.h"
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class CatalogsTest : public Backlog {
 protected:
  static constexpr Step kFew = 12;

  CatalogsTest() { catalogs_ = {.page_bytes = 64, .longest_stay = 1s}; }

  // Each step is one mirrored fragment, and so outlives the loss of most sets of nodes.
  void StartWithSmallSteps(std::uint32_t nodes) {
    Start(nodes);
    values_ = 1000;
    for (Step step = 0; step < kFew; ++step) Must(Put(step));
    Check(AllGoAway(), "the catalogs leave");
  }
  const core::State& Newest() {
    const auto index = [](const Machine& one) {
      return one.node ? one.node->ledger().state().index : 0;
    };
    return StateOf(std::ranges::max_element(cluster().machines(), {}, index)->id);
  }
  const core::StagedStep& StagedStepOf(Step step) {
    return *Newest().FindLive(*Newest().FindStream("s"), step);
  }
  Nodes HoldersOfFirstPage(Step step) {
    return Newest().catalogs.FindEdition(StagedStepOf(step).generation)->pages[0].holders;
  }
  bool AllGoAway() {
    const auto rests = [this](const auto& entry) {
      return !entry.second.catalog.present() &&
             Newest().catalogs.Find(entry.first)->use == core::CatalogUse::kNone;
    };
    return world().RunUntil([&] { return std::ranges::all_of(Newest().steps, rests); }, 60s);
  }
  bool BecomesProtected() {
    for (int look = 0; look < 120; ++look) {
      if (user().GetStatus().is_protected) return true;
      world().RunFor(500ms);
    }
    return false;
  }
  static bool IsPageFile(const auto& file) {
    return node::PageFileName::Parse(file.first).has_value();
  }
  std::size_t PageFiles() {
    std::size_t files = 0;
    for (Machine& one : cluster().machines()) {
      for (FakeDirectory* folder : {&one.disk.log, &one.disk.ledger}) {
        for (const auto& file : folder->files()) files += IsPageFile(file) ? 1 : 0;
      }
    }
    return files;
  }
  void RotPages(FakeDirectory& folder, Step step) {
    for (auto& [name, bytes] : folder.files()) {
      const auto parsed = node::PageFileName::Parse(name);
      if (parsed && parsed->generation == StagedStepOf(step).generation) bytes[0] ^= std::byte{1};
    }
  }
  void ExpectAllReadable(Step end = kFew) {
    for (Step step = 0; step < end; ++step) EXPECT_TRUE(Ok(Read(step))) << "step " << step;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, CatalogsTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(CatalogsTest, PagesGoWithTheirSteps) {
  StartWithSmallSteps(7);
  EXPECT_GE(PageFiles(), 2 * core::kPageCopies * kFew);
  const User::ReaderPtr reader = User::OpenReader("s");
  for (Step step = 0; step < kFew; ++step) {
    if (step % 2 == 0) Must(Read(step));
    Must(user().Release(reader, step));
  }
  EXPECT_TRUE(world().RunUntil([&] { return PageFiles() == 0; }, 5s));
}

TEST_P(CatalogsTest, ARepeatIsToldFromAConflict) {
  StartWithSmallSteps(5);
  EXPECT_TRUE(Ok(Put(3)));
  ++attempt_;
  EXPECT_TRUE(FailsWith(Put(4), Code::kConflict, "other bytes"));
}

TEST_P(CatalogsTest, AReaderThatWillNotWaitGetsItsStep) {
  StartWithSmallSteps(5);
  EXPECT_TRUE(Ok(user().Wait(user().StartOpen(User::OpenReader("s"), 5, 0s))));
}

TEST_P(CatalogsTest, ASilentHolderCostsAMoment) {
  StartWithSmallSteps(9);
  for (Step step = 0; step < kFew; ++step) {
    Machine& first = machine(HoldersOfFirstPage(step)[0]);
    if (first.node->Leading() || &first == &user().Gateway()) continue;
    cluster().Kill(first);
    const Instant began = world().Now();
    Must(Open(step));
    EXPECT_LT(world().Now() - began, 1s);
    return;
  }
  FAIL() << "the leader or the gateway is the first holder of every step";
}

TEST_P(CatalogsTest, EveryHolderOfAPageIsLostInTurn) {
  StartWithSmallSteps(10);
  for (const NodeId node : HoldersOfFirstPage(5)) {
    cluster().Kill(machine(node));
    ASSERT_TRUE(world().RunUntil([&] { return Newest().nodes[node].dead; }, 10s));
    ASSERT_TRUE(BecomesProtected());
    ASSERT_TRUE(AllGoAway());
  }
  ExpectAllReadable();
}

TEST_P(CatalogsTest, EveryHolderOfAPageIsWipedInTurn) {
  StartWithSmallSteps(7);
  for (const NodeId node : HoldersOfFirstPage(5)) {
    cluster().Kill(machine(node));
    machine(node).disk = cluster().BlankDisk();
    cluster().Start(machine(node));
    ASSERT_TRUE(BecomesProtected());
  }
  ASSERT_TRUE(AllGoAway());
  ExpectAllReadable();
}

TEST_P(CatalogsTest, EveryHolderOfAPageIsDrainedAtOnce) {
  StartWithSmallSteps(10);
  const Nodes holders = HoldersOfFirstPage(5);
  for (const NodeId node : holders) {
    Must(user().Wait(user().Start(User::kPatience, &client::Session::Dismiss, node, true)));
  }
  const auto gone = [this](NodeId node) { return machine(node).gone; };
  ASSERT_TRUE(world().RunUntil([&] { return std::ranges::all_of(holders, gone); }, 60s));
  ASSERT_TRUE(AllGoAway());
  ExpectAllReadable();
}

TEST_P(CatalogsTest, ALossPastTheParityTakesOnlyTheStepsWhoseFragmentsAreGone) {
  StartWithSmallSteps(12);
  std::vector<Nodes> stored(kFew);
  for (Step step = 0; step < kFew; ++step) {
    std::ranges::copy(std::views::keys(StagedStepOf(step).storage.shares),
                      std::back_inserter(stored[step]));
  }
  const Nodes voters = Voters();
  std::set<NodeId> lost(stored[0].begin(), stored[0].end());
  for (const NodeId node : HoldersOfFirstPage(5)) {
    if (lost.size() < 4 && std::ranges::count(voters, node) == 0) lost.insert(node);
  }
  for (const NodeId node : lost) {
    cluster().Kill(machine(node));
    machine(node).disk = cluster().BlankDisk();
  }
  PowerUp();
  world().RunFor(20s);
  ASSERT_TRUE(AllGoAway());  // Those of lost steps too.
  for (Step step = 0; step < kFew; ++step) {
    const bool gone = std::ranges::includes(lost, stored[step]);
    EXPECT_EQ(StagedStepOf(step).storage.lost, gone) << "step " << step;
    EXPECT_TRUE(gone ? FailsWith(Read(step), Code::kDataLost) : Ok(Read(step))) << "step " << step;
  }
}

TEST_P(CatalogsTest, StepsOnFlashOutlastARebootWithOneGoodCopyOfAPage) {
  const Steps evicted = StartWithBacklog(6);
  ASSERT_TRUE(AllGoAway());
  world().RunFor(5s);  // The disks hear of it.
  for (const Step step : evicted) {
    const Nodes holders = HoldersOfFirstPage(step);
    for (const NodeId node : std::span(holders).first(4)) RotPages(machine(node).disk.ledger, step);
  }
  Reboot(All());
  ExpectKept(evicted);
  EXPECT_TRUE(BecomesProtected());
}

TEST_P(CatalogsTest, PagesThatAreDeletedOrRotOnEveryDiskAreWrittenAgain) {
  const Steps evicted = StartWithBacklog(5);
  ASSERT_TRUE(AllGoAway());
  const std::size_t files = PageFiles();
  for (Machine& one : cluster().machines()) {
    std::erase_if(one.disk.ledger.files(), [](const auto& file) { return IsPageFile(file); });
  }
  ASSERT_TRUE(world().RunUntil([&] { return PageFiles() == files; }, 3s));
  for (Machine& one : cluster().machines()) RotPages(one.disk.ledger, *evicted.begin());
  world().RunFor(20s);
  Reboot(All());
  ExpectKept(evicted);
}

TEST_P(CatalogsTest, AStepIsNotDurableWhileItsPagesCannotBeWrittenAgain) {
  const Step step = *StartWithBacklog(5).begin();
  const auto becomes_durable = [&](bool durable) {
    for (int look = 0; look < 40; ++look, world().RunFor(500ms)) {
      if (user().GetStatus().buffers.at(step).durable == durable) return true;
    }
    return false;
  };
  ASSERT_TRUE(AllGoAway());
  ASSERT_TRUE(becomes_durable(true));
  for (Machine& one : cluster().machines()) {
    std::erase_if(one.disk.ledger.files(), [](const auto& file) { return IsPageFile(file); });
  }
  FillDisks({1, 2, 3, 4});
  EXPECT_TRUE(becomes_durable(false));
  EXPECT_TRUE(Ok(Read(0)));
  MendDisks({1});
  EXPECT_TRUE(becomes_durable(true));
  MendDisks(All());
  Reboot(All());
  ExpectKept({step});
}

TEST_P(CatalogsTest, ARebootThatUndoesAnEditionsEndFindsItsPages) {
  const Steps evicted = StartWithBacklog(5);
  ASSERT_TRUE(AllGoAway());
  world().RunFor(5s);
  FillDisks(All());
  std::map<std::pair<NodeId, std::string>, std::size_t> sizes;
  for (const NodeId node : All()) {
    for (const auto& [name, bytes] : machine(node).disk.ledger.files()) {
      sizes[{node, name}] = bytes.size();
    }
  }
  EXPECT_TRUE(
      FailsWith(user().Release(User::OpenReader("s"), *evicted.begin()), Code::kUnavailable));
  CutPower(All());
  // A refused append leaves some of its bytes, which may be the whole release.
  for (const NodeId node : All()) {
    for (auto& [name, bytes] : machine(node).disk.ledger.files()) {
      bytes.resize(std::min(bytes.size(), sizes[{node, name}]));
    }
  }
  MendDisks(All());
  PowerUp();
  ExpectKept(evicted);
}

TEST_P(CatalogsTest, AHungDiskIsPassedOver) {
  Start(7, {3});
  values_ = 1000;
  for (Step step = 0; step < kFew; ++step) Must(Put(step));
  EXPECT_TRUE(AllGoAway());
  HangDisks({0, 1, 2, 4, 5, 6});
  ExpectAllReadable();
}

// An even number of simulated nodes lend the ledger nothing.
TEST_P(CatalogsTest, RepairGoesOnThoughTooFewDisksWork) {
  ledger_bytes_ = 256 * kKiB;
  for (const Nodes& hung : {Nodes{1}, Nodes{0, 1, 2}}) {
    StartWithSmallSteps(4);
    Step steps = kFew;
    while (Put(steps, 5s)) ++steps;
    ASSERT_TRUE(world().RunUntil([&] { return Newest().catalogs.records.size() == steps; }, 10s));
    HangDisks(hung);
    cluster().Kill(machine(3));
    ASSERT_TRUE(world().RunUntil([&] { return Newest().nodes[3].stored_bytes == 0; }, 120s));
    const auto any_edition = [&](const auto& such) {
      return std::ranges::any_of(
          std::views::values(Newest().catalogs.records),
          [&](const auto& one) { return one.edition && such(*one.edition); });
    };
    EXPECT_TRUE(any_edition([](const core::Edition& edition) { return edition.makeshift; }));
    ExpectAllReadable(steps);
    ResumeDisks(hung);
    const auto off_disk = [](const auto& edition) {
      return !core::HoldersOffDisk(edition).empty();
    };
    EXPECT_TRUE(world().RunUntil([&] { return !any_edition(off_disk); }, 30s));
  }
}

TEST_P(CatalogsTest, RepairWithTooFewDisksCostsNoDurableStepAtAReboot) {
  ledger_bytes_ = 400 * kKiB;
  for (const Nodes& hung : {Nodes{1}, Nodes{1, 2}}) {
    StartWithBacklog(4);
    for (Step step = kBacklog; Put(step, 5s);) ++step;
    world().RunFor(10s);
    Steps durable;
    for (const BufferStatus& step : user().GetStatus().buffers) {
      if (step.durable) durable.insert(step.step);
    }
    ASSERT_GE(durable.size(), 4);
    HangDisks(hung);
    cluster().Kill(machine(3));
    world().RunFor(60s);
    const auto is_makeshift = [this](Step step) {
      const core::Edition* edition = Newest().catalogs.FindEdition(StagedStepOf(step).generation);
      return !StagedStepOf(step).catalog.present() && edition->makeshift;
    };
    EXPECT_EQ(std::ranges::any_of(durable, is_makeshift), hung.size() == 1);
    Reboot(All());
    for (const Step step : durable) EXPECT_TRUE(Ok(Read(step))) << "step " << step;
  }
}

TEST_P(CatalogsTest, APageThatIsGoneEverywhereLosesItsStepAloud) {
  StartWithSmallSteps(5);
  for (Machine& one : cluster().machines()) {
    RotPages(one.disk.log, 0);
    RotPages(one.disk.ledger, 0);
  }
  const User::ReaderPtr reader = User::OpenReader("s");
  EXPECT_TRUE(FailsWith(Hear(reader), Code::kDataLost, "release it"));
  EXPECT_EQ(user().GetStatus().buffers.at(0).state, BufferState::kLost);
  Must(user().Release(reader, 0));
  EXPECT_TRUE(Ok(Get(Must(Hear(reader)))));
  EXPECT_TRUE(BecomesProtected());
}

}  // namespace
}  // namespace sluice::sim
