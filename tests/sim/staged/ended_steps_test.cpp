// A step ends while it is being read, and one of its nodes is silent.
#include "sim/staged/backlog.h"
#include "store/store.h"

namespace sluice::sim {
namespace {

class EndedStepsTest : public Backlog {
 protected:
  // Its reads reach the nodes only after `end` has taken effect.
  Status GetWhile(const std::function<void(User&)>& end) {
    Start(6);
    values_ = 4000;  // One stripe. Any other that lacked the silent node would end the get.
    Must(Put(0));
    User other = users_->Connect("other");
    const User::StepPtr open = Must(Open(0));
    const std::set spared{user().Gateway().id, other.Gateway().id};
    for (const NodeId node : All()) {
      if (spared.contains(node) || machine(node).node->Leading()) continue;
      if (machine(node).node->store().Generations().empty()) continue;
      machine(node).process->Pause();
      break;
    }
    Must(Get(open));  // So the client knows that node for silent.
    std::vector<std::uint32_t> values(values_);
    const std::vector<Target> whole{{"a", {{0}, {values_}}, DType::kUint32, values.data()}};
    const auto data_loop = [](Machine& one) { return one.loops.at(1); };
    for (Machine& one : cluster().machines()) data_loop(one)->Pause();
    const auto getting = user().Start(User::kPatience, &client::Session::Get, open, whole);
    world().RunFor(5ms);
    end(other);
    world().RunFor(5ms);
    for (Machine& one : cluster().machines()) {
      if (one.node->store().Generations().empty()) data_loop(one)->Resume();
    }
    EXPECT_TRUE(world().RunUntil([&] { return getting.done(); }, 500ms));
    return user().Wait(getting);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, EndedStepsTest, testing::Range<std::uint64_t>(1, 21));

TEST_P(EndedStepsTest, AGetOfAFreedOneEndsAtOnce) {
  const Status got = GetWhile([](User& other) { Must(other.Release(User::OpenReader("s"), 0)); });
  EXPECT_TRUE(FailsWith(got, Code::kAlreadyFreed));
}

TEST_P(EndedStepsTest, AGetOfAnAbortedOneSaysSo) {
  const Status got = GetWhile([](User& other) { other.Administer("s", wire::Abort{0}); });
  EXPECT_TRUE(FailsWith(got, Code::kAborted));
}

TEST_P(EndedStepsTest, AGetOfARewoundOneSaysSo) {
  const Status got = GetWhile([](User& other) { other.Administer("s", wire::Rewind{0}); });
  EXPECT_TRUE(FailsWith(got, Code::kRewound));
}

}  // namespace
}  // namespace sluice::sim
