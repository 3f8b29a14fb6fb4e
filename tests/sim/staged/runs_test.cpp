// Two live copies of a model never fill one step, however their calls fall and whatever fails.
#include <deque>

#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

using test::FailsWith;

constexpr Rank kRanksOfACopy = 3;
constexpr Step kStepsOfACopy = 3;

enum class Naming : std::uint8_t { kNone, kOneLaunch, kTwoLaunches, kGiven };

core::RunName NameOfCopy(Naming naming, int copy) {
  if (naming == Naming::kNone) return {};
  if (naming == Naming::kOneLaunch) return {"both", 2 * kRanksOfACopy};
  return {std::to_string(copy), naming == Naming::kGiven ? 0 : kRanksOfACopy};
}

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

  // Without names, nothing can show a second copy before it and the first have opened one rank.
  [[nodiscard]] bool MayPut(const Member& member) const {
    if (naming_ >= Naming::kTwoLaunches) return true;
    const auto has_opened = [&](const Member& other) {
      return other.copy != first_copy_ || other.writer;
    };
    return member.next < kStepsOfACopy && std::ranges::all_of(ranks_, has_opened);
  }

  void Act(Member& member) {
    User& user = member.user;
    if (!member.writer) {
      first_copy_ = first_copy_.value_or(member.copy);
      member.writer = user.OpenWriter("s", member.rank, {NameOfCopy(naming_, member.copy)});
      return;
    }
    if (!MayPut(member)) return;
    Declaration declaration = User::EmptyStep(kRanksOfACopy);
    declaration.arrays[0].shape = {kRanksOfACopy};
    declaration.fill_timeout = 1h;
    const auto value = static_cast<std::uint8_t>(member.copy);
    const client::PutCall call{member.next,
                               client::Schema::Of(declaration).value(),
                               {{"a", {{member.rank}, {1}}, DType::kUint8, &value}}};
    const Status put = user.Wait(user.Start(1s, &client::Session::Put, member.writer, call));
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
  std::optional<int> first_copy_;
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
  EXPECT_GT(complete, 0);
}

INSTANTIATE_TEST_SUITE_P(Namings, Runs,
                         testing::Values(Naming::kNone, Naming::kOneLaunch, Naming::kTwoLaunches,
                                         Naming::kGiven));

// Rank 0 has put step 0, and rank 1 is opened again while its first process runs.
class ReplacedRank : public testing::Test {
 protected:
  void SetUp() override { first_.Put(zero_, 0, 2); }
  Status Finish(User& user, const User::WriterPtr& writer, Timeout timeout = 10s) {
    return user.Wait(user.StartPut(writer, 0, User::EmptyStep(2), timeout));
  }

  Users users_;
  User first_ = users_.Connect("first");
  User hung_ = users_.Connect("hung");
  User next_ = users_.Connect("next");
  const User::WriterPtr zero_ = first_.OpenWriter("s", 0);
  const User::WriterPtr old_ = hung_.OpenWriter("s", 1, {.run = {"a"}, .process = 4711});
};

TEST_F(ReplacedRank, WaitsUntilItsOldProcessIsDead) {
  const User::WriterPtr writer = next_.OpenWriter("s", 1);
  EXPECT_TRUE(FailsWith(Finish(next_, writer), Code::kNotYet, "process 4711 on 'hung'"));
  hung_.Pause();
  EXPECT_TRUE(Finish(next_, writer, 4s));
}

TEST_F(ReplacedRank, WaitsForEachOfItsOldProcesses) {
  User between = users_.Connect("between");
  between.OpenWriter("s", 1);
  const User::WriterPtr writer = next_.OpenWriter("s", 1);
  hung_.Pause();
  EXPECT_TRUE(FailsWith(Finish(next_, writer), Code::kNotYet, "'between'"));
  between.Pause();
  EXPECT_TRUE(Finish(next_, writer, 4s));
}

TEST_F(ReplacedRank, IsRefusedOnceAnyOfItsOldProcessesHasTriedToGoOn) {
  User between = users_.Connect("between");
  between.OpenWriter("s", 1);
  const User::WriterPtr writer = next_.OpenWriter("s", 1);
  between.Pause();
  EXPECT_TRUE(FailsWith(Finish(next_, writer), Code::kNotYet, "'hung'"));
  ASSERT_TRUE(FailsWith(Finish(hung_, old_), Code::kFenced));
  hung_.Pause();
  EXPECT_TRUE(FailsWith(Finish(next_, writer), Code::kConflict, "'hung'"));
}

TEST_F(ReplacedRank, DoesNotWaitIfItNamesTheSameRun) {
  EXPECT_TRUE(Finish(next_, next_.OpenWriter("s", 1, {{"a"}}), 100ms));
}

TEST_F(ReplacedRank, DoesNotWaitForOneThatDetaches) {
  const User::WriterPtr writer = next_.OpenWriter("s", 1);
  hung_.Detach(old_);
  EXPECT_TRUE(Finish(next_, writer, 100ms));
}

TEST_F(ReplacedRank, IsRefusedOnceTheOldOneHasTriedToGoOnUntilItIsRestarted) {
  const User::WriterPtr writer = next_.OpenWriter("s", 1);
  ASSERT_TRUE(FailsWith(Finish(hung_, old_), Code::kFenced, "'next'"));
  hung_.Pause();
  users_.Pass(1min);
  EXPECT_TRUE(FailsWith(Finish(next_, writer), Code::kConflict, "process 4711 on 'hung'"));
  EXPECT_TRUE(FailsWith(Finish(next_, next_.OpenWriter("s", 1)), Code::kConflict));
  next_.Pause();
  User third = users_.Connect("third");
  EXPECT_TRUE(Finish(third, third.OpenWriter("s", 1)));
}

TEST_F(ReplacedRank, ThatWasASecondCopyIsForgottenByARewind) {
  next_.OpenWriter("s", 1);
  ASSERT_TRUE(FailsWith(Finish(hung_, old_), Code::kFenced));
  next_.Administer("s", wire::Rewind{});
  EXPECT_TRUE(Finish(first_, first_.OpenWriter("s", 0), 100ms));
  EXPECT_TRUE(Finish(next_, next_.OpenWriter("s", 1), 100ms));
}

// A launch has put ranks 1 and 2 of a step, and has ended.
class SecondRun : public testing::Test {
 protected:
  void SetUp() override {
    for (const Rank rank : {1, 2}) test::Must(Put("old", rank));
  }
  Status Put(const std::string& run, Rank rank, std::uint8_t value = 1) {
    Declaration declaration = User::EmptyStep(kRanksOfACopy);
    declaration.arrays[0].shape = {kRanksOfACopy};
    const client::PutCall call{
        0, client::Schema::Of(declaration).value(), {{"a", {{rank}, {1}}, DType::kUint8, &value}}};
    const User::WriterPtr writer = model_.OpenWriter("s", rank, {{run, kRanksOfACopy}});
    Status put = model_.Wait(model_.Start(1s, &client::Session::Put, writer, call));
    model_.Detach(writer);
    return put;
  }
  Result<User::StepPtr> Open() { return model_.Wait(model_.StartOpen(User::OpenReader("s"))); }

  Users users_;
  User model_ = users_.Connect("model");
};

TEST_F(SecondRun, FinishesTheStepByRepeatingItInAnyOrder) {
  ASSERT_TRUE(Put("new", 2));
  ASSERT_TRUE(Put("new", 0));
  EXPECT_TRUE(FailsWith(Open(), Code::kIncomplete, "run 'new' has repeated those of rank 1"));
  ASSERT_TRUE(Put("new", 1));
  EXPECT_TRUE(Open());
}

TEST_F(SecondRun, NeverFinishesItWithOtherValues) {
  ASSERT_TRUE(Put("new", 0, 2));
  EXPECT_TRUE(FailsWith(Put("new", 1, 2), Code::kConflict));
  ASSERT_TRUE(Put("new", 2));
  ASSERT_TRUE(Put("old", 1));
  EXPECT_TRUE(FailsWith(Open(), Code::kIncomplete, "rewind"));
}

TEST_F(SecondRun, ThatWasOneRankMayBeRunAgainUnderTheOldName) {
  ASSERT_TRUE(Put("new", 0));
  ASSERT_TRUE(Put("old", 0));
  EXPECT_TRUE(Open());
}

}  // namespace
}  // namespace sluice::sim
