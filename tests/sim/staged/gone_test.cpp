// Going on without nodes that an operator names as gone for good, however many they are.
#include "sim/staged/mislaid.h"

namespace sluice::sim {
namespace {

using testing::HasSubstr;

class GoneTest : public Mislaid {
 protected:
  // Each step is one stripe of 1+1, so that some are left whole.
  void StartWithSmallSteps(std::uint32_t nodes) {
    data_fragments_ = 1;
    Start(nodes);
    values_ = 500;
    for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
    world().RunFor(2s);
  }
  Nodes SomeVoters(std::size_t count) {
    Nodes voters = Voters();
    while (voters.size() > count) {
      std::swap(world().rng().Pick(voters), voters.back());
      voters.pop_back();
    }
    return voters;
  }
  Steps WholeWithout(const Nodes& gone) {
    Steps whole;
    for (const auto& [generation, staged] : StateOf(0).steps) {
      const auto stays = [&](const auto& share) { return !std::ranges::count(gone, share.first); };
      if (std::ranges::any_of(staged.storage.shares, stays)) whole.insert(staged.step);
    }
    return whole;
  }
  void PowerOff(const Nodes& nodes) {
    CutPower(nodes);
    for (const NodeId node : nodes) world().PowerOff(machine(node).address);
  }
  // The two sides' clients are the `far` one, and the fixture's.
  void Split(const Nodes& nodes, const User& far) {
    std::vector<std::string> these{far.host()};
    std::vector<std::string> others{user().host()};
    for (const NodeId node : All())
      (std::ranges::count(nodes, node) ? these : others).push_back(machine(node).address);
    for (const std::string& one : these) {
      for (const std::string& other : others) {
        world().network().Cut(one, other);
        world().network().Cut(other, one);
      }
    }
  }
  Status GoOnWithout(const Nodes& gone) {
    return user().Wait(user().Start(User::kPatience, &client::Session::GoOnWithout,
                                    std::set<std::uint32_t>(gone.begin(), gone.end())));
  }
  // Returns those that Next then gives with the right bytes, and releases all.
  Steps ReadAfterNews(const User::ReaderPtr& reader) {
    const Result<User::StepPtr> news = Hear(reader);
    EXPECT_TRUE(FailsWith(news, Code::kDataLost, "in doubt"));
    Steps read;
    for (Result<User::StepPtr> open; (open = Hear(reader, 2s)); user().Release(*open)) {
      EXPECT_GE((*open)->pin.step, news.error().step);
      const Status got = Get(*open);
      EXPECT_TRUE(got || got.error().code == Code::kDataLost) << got.error().message;
      if (got) read.insert((*open)->pin.step);
    }
    return read;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, GoneTest, testing::Range<std::uint64_t>(1, 4));

// The operator's client has seen entries that the survivor has not.
TEST_P(GoneTest, ALoneSurvivorLetsTheOthersGoAndAsksForCompany) {
  StartWithSmallSteps(5);
  const NodeId survivor = (user().Gateway().id + 1) % 5;
  Nodes gone = All();
  std::erase(gone, survivor);
  world().network().Isolate(machine(survivor).address);
  world().RunFor(10s);
  Must(Put(kBacklog));
  PowerOff(gone);
  world().network().Heal();
  world().RunFor(5s);

  EXPECT_TRUE(Ok(GoOnWithout(gone)));
  EXPECT_TRUE(FailsWith(user().Wait(user().StartOpenWriter("t", 0, 5s)), Code::kUnavailable,
                        "start or add others"));
  for (const char* host : {"late5", "late6"}) cluster().Start(cluster().Add(host));
  EXPECT_TRUE(Ok(user().Wait(user().StartOpenWriter("t"))));
}

TEST_P(GoneTest, WithoutMostVotersItServesSoonAndKeepsWhatIsWhole) {
  for (const auto& [nodes, count] : {std::pair(9U, 3U), {9U, 5U}, {5U, 3U}}) {
    StartWithSmallSteps(nodes);
    const Nodes gone = SomeVoters(count);
    const Steps whole = WholeWithout(gone);
    PowerOff(gone);
    world().RunFor(world().rng().Between(0s, 10s));
    const Instant consented = world().Now();
    Must(GoOnWithout(gone));
    const User::ReaderPtr reader = User::OpenReader("s");
    Must(user().Wait(user().Start(5s, &client::Session::Administer, "other", wire::Rewind{0})));
    EXPECT_LT(world().Now() - consented, 10s);
    EXPECT_EQ(user().GetStatus().steps_in_doubt, kBacklog);
    EXPECT_TRUE(FailsWith(Put(kBacklog), Code::kDataLost));
    EXPECT_EQ(ReadAfterNews(reader), whole);
    RestartModelAt(kBacklog);
    EXPECT_TRUE(Ok(Read(kBacklog)));
  }
}

TEST_P(GoneTest, ARetirementOutlastsTheFirstStepThatNamesItsGroup) {
  groups_ = {{"g", 2}};
  Start(7);
  values_ = 500;
  const Nodes gone = SomeVoters(3);
  PowerOff(gone);
  Must(GoOnWithout(gone));
  user().Administer("s", wire::Rewind{0});
  const auto pass_news = [&](const User::ReaderPtr& reader) {
    Result<User::StepPtr> open = Hear(reader, 2s);
    while (!open && client::IsNews(open.error())) open = Hear(reader, 2s);
    return open;
  };
  ASSERT_TRUE(FailsWith(pass_news(User::OpenReader("s")), Code::kNotYet));
  user().Administer("s", wire::Retire{{"g", 0}});

  writer_ = user().OpenWriter("s");
  Must(Put(0));
  const User::ReaderPtr other = User::OpenReader("s");
  other->consumer.rank = 1;
  user().Release(Must(pass_news(other)));
  EXPECT_THAT(user().GetStatus().buffers, testing::IsEmpty());
}

TEST_P(GoneTest, OneSurvivorGoesOnOnceNodesAreAdded) {
  StartWithSmallSteps(3);
  const Nodes gone = SomeVoters(2);
  const Steps whole = WholeWithout(gone);
  PowerOff(gone);
  Must(GoOnWithout(gone));
  for (const char* host : {"new1", "new2"}) cluster().Start(cluster().Add(host));
  world().RunFor(10s);
  EXPECT_EQ(ReadAfterNews(User::OpenReader("s")), whole);
  RestartModelAt(kBacklog);
  world().RunFor(5s);
  EXPECT_TRUE(user().GetStatus().is_protected);
}

TEST_P(GoneTest, NoReaderGetsAStepUntoldThatOnlyTheyKnewToHaveEnded) {
  StartWithSmallSteps(9);
  const Nodes gone = SomeVoters(3);
  const User::ReaderPtr earlier = User::OpenReader("s");
  user().session().Abandon(*Must(Next(earlier)));
  User far(world(), cluster(), "far");
  Split(gone, far);
  far.Release(Must(far.Wait(far.StartOpen(User::OpenReader("s"), 0))));
  far.Administer("s", wire::Rewind{2});
  PowerOff(gone);
  Must(GoOnWithout(gone));

  for (const Step step : {0, 5}) {
    const User::ReaderPtr by_number = User::OpenReader("s");
    const auto open = [&] { return user().Wait(user().StartOpen(by_number, step)); };
    const Result<User::StepPtr> dropped = open();
    EXPECT_TRUE(FailsWith(dropped, Code::kDataLost, "in doubt"));
    user().session().UndoOpen(*by_number, dropped);
    EXPECT_TRUE(FailsWith(open(), Code::kDataLost, "in doubt"));
    user().session().Abandon(*Must(open()));
  }
  const auto observe = [&](const User::ReaderPtr& observer) {
    return user().Wait(user().Start(5s, &client::Session::Observe, observer, std::nullopt, false));
  };
  const auto new_observer = [] {
    return std::make_shared<client::ReaderState>(client::ReaderState{"s"});
  };
  const User::ReaderPtr observer = new_observer();
  EXPECT_TRUE(FailsWith(observe(observer), Code::kDataLost, "in doubt"));
  EXPECT_TRUE(Ok(observe(observer)));

  // Neither a rewind past them nor `forget` stands in for a consumer's news.
  user().Administer("s", wire::Rewind{kBacklog});
  EXPECT_TRUE(FailsWith(observe(new_observer()), Code::kDataLost, "in doubt"));
  Must(user().Wait(user().Start(User::kPatience, &client::Session::ForgetStreams)));
  EXPECT_TRUE(Ok(observe(new_observer())));
  for (const User::ReaderPtr& reader : {User::OpenReader("s"), earlier}) {
    const Result<User::StepPtr> news = Next(reader);
    ASSERT_TRUE(FailsWith(news, Code::kDataLost));
    EXPECT_EQ(news.error().step, 0);
  }
}

TEST_P(GoneTest, EveryWorkerIsToldBeforeItTakesAStep) {
  data_fragments_ = 1;
  Start(9);
  values_ = 500;
  Must(user().Wait(user().Start(User::kPatience, &client::Session::JoinWorkers, "s", "g")));
  for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
  const auto new_worker = [] {
    User::ReaderPtr worker = User::OpenReader("s");
    worker->role = wire::ReaderRole::kWorker;
    return worker;
  };
  const User::ReaderPtr earlier = new_worker();
  user().Release(Must(Next(earlier)));
  world().RunFor(2s);
  const Nodes gone = SomeVoters(3);
  PowerOff(gone);
  Must(GoOnWithout(gone));

  for (const User::ReaderPtr& worker : {new_worker(), earlier, new_worker()}) {
    EXPECT_TRUE(FailsWith(Hear(worker), Code::kDataLost, "in doubt"));
    const User::StepPtr taken = Must(Hear(worker));
    EXPECT_EQ(taken->delivery, 2);  // The lost voters may have known of one.
    user().Release(taken);
    user().Release(Must(Hear(worker)));
  }
  Must(user().Wait(user().Start(User::kPatience, &client::Session::ForgetStreams)));
  EXPECT_TRUE(Ok(Hear(new_worker())));
}

TEST_P(GoneTest, VotersThatWereOnlyCutOffStopAndTheirClientsAreTold) {
  StartWithSmallSteps(9);
  const Nodes gone = SomeVoters(3);
  User far(world(), cluster(), "far");
  Split(gone, far);
  const User::WriterPtr writer = far.OpenWriter("theirs");
  far.Put(writer, 0);
  Must(GoOnWithout(gone));
  const FoundingId founding = user().GetStatus().founding;
  world().RunFor(world().rng().Between(0s, 60s));
  far.Put(writer, 1);

  world().network().Heal();
  world().RunFor(10s);
  for (const NodeId node : gone) EXPECT_TRUE(machine(node).gone) << node;
  EXPECT_TRUE(FailsWith(far.Wait(far.StartPut(writer, 2)), Code::kDataLost));
  EXPECT_TRUE(FailsWith(Next(User::OpenReader("theirs")), Code::kDataLost));
  EXPECT_EQ(far.GetStatus().founding, founding);
}

TEST_P(GoneTest, TheyMayComeBackLaterAsNewNodes) {
  StartWithSmallSteps(5);
  const Nodes gone = SomeVoters(3);
  for (const NodeId node : gone) cluster().Kill(machine(node));
  Must(GoOnWithout(gone));
  ReadAfterNews(User::OpenReader("s"));
  RestartModelAt(kBacklog);
  PowerUp();
  world().RunFor(15s);
  const ClusterStatus status = user().GetStatus();
  EXPECT_TRUE(status.is_protected) << status.host_exposure;
  EXPECT_EQ(status.nodes.size(), 5);
  EXPECT_EQ(status.buffers.size(), 1);
  EXPECT_TRUE(Ok(Read(kBacklog)));
}

TEST_P(GoneTest, NothingIsGivenUpUnlessJustTheSilentAreNamed) {
  StartWithSmallSteps(9);
  Nodes silent = SomeVoters(3);
  cluster().AcceptLossAfter(0s);
  const Nodes all = All();
  const NodeId bystander = *std::ranges::find_if(
      all, [voters = Voters()](NodeId id) { return std::ranges::count(voters, id) == 0; });
  for (const NodeId node : silent) cluster().Kill(machine(node));
  EXPECT_TRUE(FailsWith(GoOnWithout({silent[0], silent[1]}), Code::kConflict, "silent too"));
  silent.push_back(bystander);
  EXPECT_TRUE(FailsWith(GoOnWithout(silent), Code::kInvalidArgument, "answers"));
  world().RunFor(60s);
  PowerUp();
  for (Step step = 0; step < kBacklog; ++step) EXPECT_TRUE(Ok(Read(step))) << step;
}

TEST_P(GoneTest, WithAQuorumOnlyTheirPartsAreLostAndNothingIsInDoubt) {
  StartWithSmallSteps(9);
  Nodes gone = All();
  std::erase_if(gone,
                [voters = SomeVoters(3)](NodeId id) { return std::ranges::count(voters, id); });
  const Steps whole = WholeWithout(gone);
  ASSERT_LT(whole.size(), kBacklog);
  PowerOff(gone);
  Must(GoOnWithout(gone));
  for (Step step = 0; step < kBacklog; ++step)
    EXPECT_TRUE(whole.contains(step) ? Ok(Read(step)) : FailsWith(Read(step), Code::kDataLost));
  EXPECT_TRUE(Ok(Put(kBacklog)));
  world().RunFor(5s);
  EXPECT_THAT(user().GetStatus().host_exposure, HasSubstr("is lost"));
}

TEST_P(GoneTest, AfterARebootOfTheRestTheirDisksAreEnough) {
  parity_ = 2;
  data_fragments_ = 1;
  Start(9);
  values_ /= 3;
  const Steps evicted = PutBacklog();
  const Nodes gone = SomeVoters(3);
  Nodes survivors = All();
  std::erase_if(survivors, [&](NodeId id) { return std::ranges::count(gone, id); });
  PowerOff(All());
  PowerUp(survivors);
  Must(GoOnWithout(gone));
  EXPECT_EQ(user().GetStatus().steps_in_doubt, kBacklog);
  EXPECT_THAT(ReadAfterNews(User::OpenReader("s")),
              testing::Contains(testing::AnyOfArray(evicted)));
}

}  // namespace
}  // namespace sluice::sim
