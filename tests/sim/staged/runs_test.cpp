// Two live copies of a model never fill one step, however their calls fall and whatever fails.
#include <deque>

#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

using test::FailsWith;

constexpr Rank kRanksOfACopy = 3;
constexpr Step kStepsOfACopy = 3;

enum class Naming : std::uint8_t { kNone, kGiven, kNoneInOneProcess, kGivenInOneProcess };

client::PutCall PutOf(Step step, Rank rank, const std::uint8_t& value, Timeout fill_timeout = 30s) {
  Declaration declaration = User::EmptyStep(kRanksOfACopy);
  declaration.arrays[0].shape = {kRanksOfACopy};
  declaration.fill_timeout = fill_timeout;
  return {
      step, client::Schema::Of(declaration).value(), {{"a", {{rank}, {1}}, DType::kUint8, &value}}};
}

client::WriterTerms Unnamed(const std::string& process) { return {{process, true}}; }

// Each put holds its copy's number. A copy's first error ends all of its ranks, as under MPI.
class TwoCopies {
 public:
  TwoCopies(std::uint64_t seed, Naming naming) : users_(seed), naming_(naming) {
    ended_[1] = seed % 10 == 0;  // One copy alone must get on.
    for (Rank each = 0; each < 2 * kRanksOfACopy; ++each) {
      ranks_.emplace_back(users_, static_cast<int>(each / kRanksOfACopy), each % kRanksOfACopy);
    }
  }

  void Run() {
    Rng& rng = users_.world.rng();
    for (int turn = 0; turn < 60; ++turn) {
      Member& member = ranks_[rng.Below(ranks_.size())];
      if (!ended_[member.copy]) Act(member);
      if (rng.Percent(10)) users_.Pass(rng.Between(0s, 4s));
      if (!rng.Percent(3)) continue;
      Machine& victim = users_.cluster.machines()[rng.Below(users_.cluster.machines().size())];
      users_.cluster.Kill(victim);
      users_.Pass(rng.Between(0s, 1s));
      users_.cluster.Start(victim);
      users_.Pass(3s);
    }
  }

  // The copies whose values a complete step holds.
  std::set<std::uint8_t> CopiesIn(Step step) {
    const Result<User::StepPtr> open =
        reader_.Wait(reader_.StartOpen(User::OpenReader("s"), step, 100ms));
    if (!open) return {};
    std::array<std::uint8_t, kRanksOfACopy> values{};
    const Target all{"a", {{0}, {kRanksOfACopy}}, DType::kUint8, values.data()};
    test::Must(reader_.Wait(reader_.Start(User::kPatience, &client::Session::Get, *open, {all})));
    return {values.begin(), values.end()};
  }

 private:
  struct Member {
    Member(Users& users, int copy, Rank rank)
        : user(users.world, users.cluster, fmt::format("c{}r{}", copy, rank)),
          copy(copy),
          rank(rank) {}
    User user;
    int copy;
    Rank rank;
    User::WriterPtr writer;
    Step next = 0;
  };

  void Act(Member& member) {
    const bool is_alone = naming_ >= Naming::kNoneInOneProcess;
    const bool named = naming_ == Naming::kGiven || naming_ == Naming::kGivenInOneProcess;
    User& user = is_alone ? ranks_[member.copy * std::size_t{kRanksOfACopy}].user : member.user;
    if (!member.writer) {
      const std::string name =
          fmt::format("{}.{}", member.copy, named || is_alone ? 0 : member.rank);
      member.writer = user.OpenWriter("s", member.rank, {{name, !named}});
      return;
    }
    const auto value = static_cast<std::uint8_t>(member.copy);
    const Status put = user.Wait(user.Start(1s, &client::Session::Put, member.writer,
                                            PutOf(member.next, member.rank, value, 1h)));
    if (put) ++member.next;
    if (put || IsRetryable(put.error().code)) return;
    // A copy that ends of anything else has died, and what is left may be its restart.
    if (put.error().code != Code::kFenced) return;
    ended_[member.copy] = true;
    for (Member& each : ranks_) {
      if (each.copy == member.copy) each.user.Pause();
    }
  }

  Users users_;
  User reader_ = users_.Connect("reader");
  Naming naming_;
  std::deque<Member> ranks_;
  std::array<bool, 2> ended_{};
};

class Runs : public testing::TestWithParam<Naming> {};

TEST_P(Runs, NeverShareAStep) {
  int complete = 0;
  for (std::uint64_t seed = 1; seed <= 400; ++seed) {
    TwoCopies copies(seed, GetParam());
    copies.Run();
    for (Step step = 0; step < kStepsOfACopy; ++step) {
      const std::size_t mixed = copies.CopiesIn(step).size();
      ASSERT_LE(mixed, 1) << "seed " << seed << ", step " << step;
      complete += static_cast<int>(mixed);
    }
  }
  EXPECT_EQ(complete > 0, GetParam() != Naming::kNone);
}

INSTANTIATE_TEST_SUITE_P(Namings, Runs,
                         testing::Values(Naming::kNone, Naming::kGiven, Naming::kNoneInOneProcess,
                                         Naming::kGivenInOneProcess));

// An unnamed process has put rank 0 of two, and others open both ranks while it runs.
class ReplacedProcess : public testing::Test {
 protected:
  void SetUp() override { hung_.Put(old_, 0, 2); }
  static User::WriterPtr TakeOver(User& user, const client::WriterTerms& terms) {
    user.OpenWriter("s", 0, terms);
    return user.OpenWriter("s", 1, terms);
  }
  static Status Finish(User& user, const User::WriterPtr& writer, Timeout timeout = 10s) {
    return user.Wait(user.StartPut(writer, 0, User::EmptyStep(2), timeout));
  }
  Status GoOnWithTheOldOne() {
    return hung_.Wait(hung_.StartPut(old_, 1, User::EmptyStep(2), 10s));
  }

  Users users_;
  User hung_ = users_.Connect("hung");
  User next_ = users_.Connect("next");
  const User::WriterPtr old_ = hung_.OpenWriter("s", 0, {.run = {"a", true}, .process = 4711});
};

TEST_F(ReplacedProcess, IsWaitedForUntilItIsDead) {
  const User::WriterPtr writer = TakeOver(next_, Unnamed("b"));
  EXPECT_TRUE(FailsWith(Finish(next_, writer), Code::kNotYet, "process 4711 on 'hung'"));
  hung_.Pause();
  EXPECT_TRUE(Finish(next_, writer, 4s));
}

TEST_F(ReplacedProcess, IsWaitedForThoughAnotherHasComeBetween) {
  User between = users_.Connect("between");
  TakeOver(between, Unnamed("b"));
  const User::WriterPtr writer = TakeOver(next_, Unnamed("c"));
  between.Pause();
  EXPECT_TRUE(FailsWith(Finish(next_, writer), Code::kNotYet, "'hung'"));
  hung_.Pause();
  EXPECT_TRUE(Finish(next_, writer, 4s));
}

TEST_F(ReplacedProcess, IsNotWaitedForByOneThatNamesItsRun) {
  EXPECT_TRUE(Finish(next_, TakeOver(next_, {{"a"}}), 100ms));
}

TEST_F(ReplacedProcess, IsNotWaitedForOnceItDetaches) {
  const User::WriterPtr writer = TakeOver(next_, Unnamed("b"));
  hung_.Detach(old_);
  EXPECT_TRUE(Finish(next_, writer, 100ms));
}

TEST_F(ReplacedProcess, IsNotWaitedForByOneThatRepeatsIt) {
  next_.Put(next_.OpenWriter("s", 0, Unnamed("b")), 0, 2);
  EXPECT_TRUE(Finish(next_, next_.OpenWriter("s", 1, Unnamed("b")), 100ms));
}

TEST_F(ReplacedProcess, KeepsItsStepOnceItHasTriedToGoOn) {
  const User::WriterPtr writer = TakeOver(next_, Unnamed("b"));
  ASSERT_TRUE(FailsWith(GoOnWithTheOldOne(), Code::kFenced, "'next'"));
  hung_.Pause();
  users_.Pass(1min);
  EXPECT_TRUE(FailsWith(Finish(next_, writer), Code::kConflict, "was still alive"));
  next_.Pause();
  User third = users_.Connect("third");
  EXPECT_TRUE(
      FailsWith(Finish(third, TakeOver(third, Unnamed("c"))), Code::kConflict, "--name 'a'"));
  EXPECT_TRUE(Finish(third, TakeOver(third, {{"a"}})));
}

TEST_F(ReplacedProcess, ThatWasASecondCopyIsForgottenByARewind) {
  TakeOver(next_, Unnamed("b"));
  ASSERT_TRUE(FailsWith(GoOnWithTheOldOne(), Code::kFenced));
  next_.Administer("s", wire::Rewind{});
  EXPECT_TRUE(Finish(next_, next_.OpenWriter("s", 0, Unnamed("b")), 100ms));
  EXPECT_TRUE(Finish(next_, next_.OpenWriter("s", 1, Unnamed("b")), 100ms));
}

TEST_F(ReplacedProcess, SharesNoStepWithOneThatLeavesItItsRank) {
  const User::WriterPtr writer = next_.OpenWriter("s", 1, Unnamed("b"));
  EXPECT_TRUE(FailsWith(Finish(next_, writer), Code::kInvalidArgument, "sluice run -- COMMAND"));
  EXPECT_TRUE(FailsWith(GoOnWithTheOldOne(), Code::kInvalidArgument, "sluice run -- COMMAND"));
}

// A run has put ranks 1 and 2 of a step, and has ended. Each rank has a process of its own.
class SecondRun : public testing::Test {
 protected:
  void SetUp() override {
    for (Rank rank = 0; rank < kRanksOfACopy; ++rank) {
      ranks_.emplace_back(users_.world, users_.cluster, fmt::format("r{}", rank));
    }
    for (const Rank rank : {1, 2}) test::Must(Put(ranks_[rank], "old", rank));
  }
  static Status Put(User& user, const std::string& run, Rank rank, std::uint8_t value = 1,
                    Step step = 0) {
    const User::WriterPtr writer = user.OpenWriter("s", rank, {{run}});
    Status put =
        user.Wait(user.Start(5min, &client::Session::Put, writer, PutOf(step, rank, value)));
    user.Detach(writer);
    return put;
  }
  // As a process that holds all ranks, and begins with the one that the old run had not put.
  void MixInOneProcess(std::uint8_t value) {
    for (const Rank rank : {1, 2}) ranks_[0].OpenWriter("s", rank, {{"new"}});
    test::Must(Put(ranks_[0], "new", 0, value));
  }
  Result<User::StepPtr> Open() {
    return reader_.Wait(reader_.StartOpen(User::OpenReader("s"), std::nullopt, 35s));
  }

  Users users_;
  User reader_ = users_.Connect("reader");
  std::deque<User> ranks_;
  static constexpr std::uint8_t kValue = 1;
};

TEST_F(SecondRun, FinishesTheStepOnceItsOtherRanksHaveRepeatedIt) {
  for (const Rank rank : {1, 2}) ranks_[rank].OpenWriter("s", rank, {{"new"}});
  const User::WriterPtr writer = ranks_[0].OpenWriter("s", 0, {{"new"}});
  const auto waiting = ranks_[0].Start(5min, &client::Session::Put, writer, PutOf(0, 0, kValue));
  for (const Rank rank : {2, 1}) {
    users_.Pass(20s);
    ASSERT_TRUE(Put(ranks_[rank], "new", rank));
  }
  EXPECT_TRUE(ranks_[0].Wait(waiting));
  EXPECT_TRUE(Open());
}

TEST_F(SecondRun, FinishesItInAnyOrderWithinOneProcess) {
  MixInOneProcess(1);
  ASSERT_TRUE(Put(ranks_[0], "new", 2));
  EXPECT_TRUE(FailsWith(Open(), Code::kIncomplete, "has repeated those of rank 1"));
  ASSERT_TRUE(Put(ranks_[0], "new", 1));
  EXPECT_TRUE(Open());
}

TEST_F(SecondRun, NeverFinishesItWithOtherValues) {
  MixInOneProcess(2);
  EXPECT_TRUE(FailsWith(Put(ranks_[0], "new", 1, 2), Code::kConflict));
  ASSERT_TRUE(Put(ranks_[0], "new", 2));
  ASSERT_TRUE(Put(ranks_[1], "old", 1));
  EXPECT_TRUE(FailsWith(Open(), Code::kIncomplete, "rewind"));
}

TEST_F(SecondRun, ThatIsOneRankIsSoonToldToTakeTheOldName) {
  const Instant began = users_.world.Now();
  EXPECT_TRUE(FailsWith(Put(ranks_[0], "new", 0, 2), Code::kConflict, "sluice run --name 'old'"));
  EXPECT_LT(users_.world.Now() - began, 6s);
  ASSERT_TRUE(Put(ranks_[0], "old", 0));
  EXPECT_TRUE(Open());
}

TEST_F(SecondRun, WhoseRankNeverRepeatsIsToldAfterTheFillTimeout) {
  ranks_[1].OpenWriter("s", 1, {{"new"}});
  const Instant began = users_.world.Now();
  EXPECT_TRUE(FailsWith(Put(ranks_[0], "new", 0), Code::kConflict, "rank 1"));
  EXPECT_LT(users_.world.Now() - began, 31s);
}

TEST_F(SecondRun, ThatGoesOnToALaterStepIsToldAtOnce) {
  ranks_[0].OpenWriter("s", 0, {{"new"}});
  const Instant began = users_.world.Now();
  EXPECT_TRUE(FailsWith(Put(ranks_[1], "new", 1, 1, 1), Code::kConflict, "sluice rewind 's' 0"));
  EXPECT_LT(users_.world.Now() - began, 1s);
}

TEST_F(SecondRun, MayBeginWhileTheFirstFinishesItsLastStep) {
  const User::WriterPtr writer = ranks_[1].OpenWriter("s", 1, {{"new"}});
  const auto waiting = ranks_[1].Start(5min, &client::Session::Put, writer, PutOf(1, 1, kValue));
  users_.Pass(20s);
  ASSERT_TRUE(Put(ranks_[0], "old", 0));
  EXPECT_TRUE(ranks_[1].Wait(waiting));
}

// Each rank of a stage goes on from its last put that succeeded, since it has released that input.
// A launch under a new name, between two of the first, leaves nothing that they cannot finish.
TEST(RelaunchedStage, CanAlwaysGoOnUnderItsFirstName) {
  int refused = 0;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Users users(seed);
    std::deque<User> ranks;
    std::array<Step, kRanksOfACopy> next{};
    const auto launch = [&](const std::string& name, int turns) {
      std::vector<User::WriterPtr> writers;
      for (Rank rank = 0; rank < kRanksOfACopy; ++rank) {
        writers.push_back(ranks[rank].OpenWriter("s", rank, {{name}}));
      }
      for (int turn = 0; turn < turns; ++turn) {
        const auto rank = static_cast<Rank>(users.world.rng().Below(kRanksOfACopy));
        if (next[rank] == kStepsOfACopy) continue;
        const std::uint8_t value = 1;
        const Status put = ranks[rank].Wait(ranks[rank].Start(
            5min, &client::Session::Put, writers[rank], PutOf(next[rank], rank, value)));
        if (put) ++next[rank];
        ASSERT_TRUE(name == "first" ? put.has_value() : !put && put.error().code == Code::kConflict)
            << "seed " << seed;
        refused += put ? 0 : 1;
      }
    };
    for (Rank rank = 0; rank < kRanksOfACopy; ++rank) {
      ranks.emplace_back(users.world, users.cluster, fmt::format("r{}", rank));
    }
    launch("first", static_cast<int>(1 + seed % 8));
    if (std::ranges::min(next) == std::ranges::max(next)) continue;
    launch("second", 4);
    while (std::ranges::min(next) < kStepsOfACopy && !HasFatalFailure()) launch("first", 4);
    for (Step step = 0; step < kStepsOfACopy; ++step) {
      EXPECT_TRUE(ranks[0].Wait(ranks[0].StartOpen(User::OpenReader("s"), step, 1s))) << seed;
    }
  }
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace sluice::sim
