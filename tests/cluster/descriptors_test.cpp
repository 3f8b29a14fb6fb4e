// More clients than the nodes' hard limit on open files has room for.
#include <sys/resource.h>

#include <deque>
#include <fstream>

#include "cluster/harness/flow_test.h"

namespace sluice::test {
namespace {

constexpr std::size_t kNodeLimit = 192;

class FewDescriptors : public FlowTest {
 protected:
  void SetUp() override {
    rlimit files{};
    ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &files), 0);
    files.rlim_cur = files.rlim_max;
    ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &files), 0);

    Start({.nodes = 4, .memory = kSmallestNode, .flash = 256 * kMiB, .threads = 2});
    Must(cluster().StopAll());
    const std::filesystem::path limited = scratch().path() / "limited-sluice";
    std::ofstream(limited) << fmt::format("#!/bin/sh\nulimit -n {}\nexec '{}' \"$@\"\n", kNodeLimit,
                                          SluiceProgram());
    permissions(limited, std::filesystem::perms::owner_all);
    cluster() = Must(launch::LocalCluster::Open(limited, cluster().folder()));
    Must(cluster().Up());
    AwaitProtected();
  }

  // Connects clients until one is refused, and returns what that one was told.
  Error Crowd() {
    while (crowd_.size() < 4 * kNodeLimit) {
      Result<Client> client = Impatiently([&](Timeout moment) {
        return Client::Connect(
            {.cluster_file = cluster().cluster_file(), .connect_timeout = moment});
      });
      if (!client) return client.error();
      crowd_.push_back(std::move(*client));
    }
    return {Code::kSystem, "nobody was refused"};
  }

  std::deque<Client> crowd_;
};

TEST_F(FewDescriptors, ExtraClientsAreToldWhyAndGetInOnceOthersLeave) {
  EXPECT_TRUE(FailsWith(Status(Fail(Crowd())), Code::kBackpressure, "only 192 files"));
  crowd_.pop_back();
  EXPECT_TRUE(Ok(NewFlow().Produce(0)));
}

TEST_F(FewDescriptors, ACrowdStopsNeitherSpillsNorElectionsNorAnyClientThatGotIn) {
  Flow backlog = NewFlow({.stream = "backlog", .bytes = 16 * kMiB});
  ASSERT_EQ(Crowd().code, Code::kBackpressure);

  // Between them they want more data connections than a node has room for.
  const FlowSpec spec{.bytes = crowd_.size() * 256 * kKiB,
                      .producers = static_cast<Rank>(crowd_.size())};
  std::deque<Flow> ranks;
  std::vector<std::future<Status>> puts;
  for (Rank rank = 0; rank < spec.producers; ++rank) {
    Flow& flow = ranks.emplace_back(crowd_[rank], spec);
    puts.push_back(InBackground([&flow, rank] { return flow.Put(0, rank); }));
  }
  for (std::future<Status>& put : puts) EXPECT_TRUE(Ok(put.get()));

  Must(backlog.Produce(0, 8));
  EXPECT_GT(TotalNow(&NodeUsage::spilled_bytes), 0);
  Must(cluster().Kill(Leader()));
  EXPECT_TRUE(Ok(backlog.Consume(0, 8)));
  for (const Client& client : crowd_) EXPECT_TRUE(Ok(client.GetStatus(kPatience)));
  EXPECT_TRUE(Ok(ranks.back().Consume(0)));
  EXPECT_EQ(TotalNow(&NodeUsage::flash_errors), 0);
  for (NodeId node = 0; node < nodes(); ++node) {
    EXPECT_THAT(cluster().Log(node), testing::Not(testing::HasSubstr("Too many open files")));
  }
}

}  // namespace
}  // namespace sluice::test
