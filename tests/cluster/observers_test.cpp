// Reading as no consumer, and the values that the ledger itself holds, under pressure and faults.
#include <array>

#include "cluster/harness/flow_test.h"

namespace sluice::test {
namespace {

using Observers = FlowTest;

TEST_F(Observers, ThatKeepEveryStepOpenStallNobody) {
  Start({.memory = kSmallestNode});
  Flow flow = NewFlow({.bytes = 16 * kMiB});
  const Observer observer = Must(Connect().OpenObserver(flow.stream()));
  std::vector<OpenStep> open;
  for (Step step = 0; step < 12; ++step) {
    Must(flow.Produce(step));
    EXPECT_TRUE(Ok(flow.Get(open.emplace_back(Must(observer.Next(kPatience))))));
    Must(open.back().Release());
    Must(flow.Consume(step));
  }
  AwaitEmpty();
  EXPECT_TRUE(FailsWith(flow.Get(open.front()), Code::kAlreadyFreed));
}

TEST_F(Observers, FindAKeptStepWholeAfterEveryNodeRestarts) {
  Start();
  Declaration declaration{.participants = 2, .keep_newest = true};
  declaration.arrays.push_back({.name = "time", .dtype = DType::kFloat64, .shared = true});
  declaration.attributes = {Attribute::Of("names", std::vector<std::string>{"u", "v"})};
  const Client client = Connect();
  const auto put = [&](Rank rank, double time) {
    const std::array pieces{Source{"time", {}, DType::kFloat64, &time}};
    return Must(client.OpenWriter("grid", rank, kPatience))
        .Put(0, declaration, pieces, {.timeout = kPatience});
  };
  Must(put(1, 2.5));
  for (NodeId node = 0; node < nodes(); ++node) Must(cluster().Kill(node));
  Must(cluster().Up());
  EXPECT_TRUE(FailsWith(put(0, 3.5), Code::kConflict, "'time'"));
  Must(put(0, 2.5));

  const OpenStep step = Must(Must(client.OpenObserver("grid")).Latest(kPatience));
  double time = 0;
  const std::array pieces{Target{"time", {}, DType::kFloat64, &time}};
  Must(step.Get(pieces, kPatience));
  EXPECT_EQ(time, 2.5);
  EXPECT_EQ(step.declaration(), declaration);
}

}  // namespace
}  // namespace sluice::test
