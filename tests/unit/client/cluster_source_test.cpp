#include "client/gateway/cluster_source.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace sluice::client {
namespace {

TEST(ClusterSource, AHungReadIsNotWaitedForAndHidesNoEarlierAnswer) {
  const auto allowed = std::make_shared<std::atomic<int>>(0);
  const ClusterSource source = InBackground([allowed]() -> Result<wire::ClusterFile> {
    while (*allowed == 0) std::this_thread::sleep_for(1ms);
    --*allowed;
    return Fail(Code::kUnavailable, "missing");
  });
  EXPECT_NE(source().error().message, "missing");
  ++*allowed;
  while (source().error().message != "missing") std::this_thread::sleep_for(1ms);
  EXPECT_EQ(source().error().message, "missing");
  ++*allowed;
}

}  // namespace
}  // namespace sluice::client
