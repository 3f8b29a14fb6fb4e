// More puts that wait for room than a gateway has places for.
#include <gtest/gtest.h>

#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

class WaitingPuts : public testing::Test {
 protected:
  static constexpr Rank kRanks = 4000;

  // Every rank waits with step 1 behind step 0, which nobody has read.
  void StartAll(const std::function<Timeout(Rank)>& timeout_of) {
    declaration_.queue_limit = 1;
    declaration_.fill_timeout = 10min;
    std::vector<User::WriterPtr> writers;
    for (Rank rank = 0; rank < kRanks; ++rank) writers.push_back(user_.OpenWithoutLease("s", rank));
    for (const User::WriterPtr& writer : writers) {
      puts_.push_back(user_.StartPut(writer, 0, declaration_));
    }
    for (const Call<void>& put : std::exchange(puts_, {})) test::Must(user_.Wait(put));
    for (Rank rank = 0; rank < kRanks; ++rank) {
      puts_.push_back(user_.StartPut(writers[rank], 1, declaration_, timeout_of(rank)));
    }
    users_.Pass(2s);
  }
  std::uint64_t Requests() {
    std::uint64_t requests = 0;
    for (const Machine& node : users_.cluster.machines()) {
      requests += users_.world.network().Messages(user_.host(), node.address, kControlPort);
    }
    return requests;
  }

  Users users_;
  User user_ = users_.Connect("model");
  User other_ = users_.Connect("other");
  Declaration declaration_ = User::EmptyStep(kRanks);
  std::vector<Call<void>> puts_;
};

TEST_F(WaitingPuts, AskLittleAndAllGoOnOnceThereIsRoom) {
  StartAll([](Rank) { return 10min; });
  const std::uint64_t before = Requests();
  users_.Pass(10s);
  EXPECT_LT(Requests() - before, 200);
  test::Must(other_.Release(User::OpenReader("s"), 0));
  users_.Pass(2s);
  for (const Call<void>& put : puts_) ASSERT_TRUE(put.done() && **put.result);
}

TEST_F(WaitingPuts, EachEndsAtItsOwnTimeoutAndTheRestOutliveTheOneThatAsks) {
  StartAll([](Rank rank) -> Timeout { return rank % 2 == 0 ? 5s : 10min; });
  for (Rank rank = 0; rank < kRanks - 10; ++rank) {
    if (rank % 2 == 1) puts_[rank] = {};
  }
  users_.Pass(3100ms);
  for (Rank rank = 0; rank < kRanks; rank += 2) {
    ASSERT_TRUE(puts_[rank].done());
    ASSERT_TRUE(test::FailsWith(**puts_[rank].result, Code::kBackpressure));
  }
  test::Must(other_.Release(User::OpenReader("s"), 0));
  users_.Pass(2s);
  EXPECT_TRUE(puts_.back().done() && **puts_.back().result);
}

}  // namespace
}  // namespace sluice::sim
