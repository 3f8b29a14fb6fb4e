// What a gateway proposes for a put that it stores on its client's behalf.
#include "node/gateway/courier.h"

#include <gtest/gtest.h>

#include <deque>

#include "node/replication/replica.h"
#include "port/data_server.h"
#include "scenarios/rig.h"
#include "sim/fakes/world.h"

namespace sluice::node {
namespace {

constexpr std::uint64_t kPutBytes = 100;
constexpr std::uint16_t kDataPort = 7001;

// A node's store and data port.
class Holder {
 public:
  Holder(sim::World& world, const core::NodeInfo& node, const wire::Credentials& credentials) {
    sim::Process& process = world.Spawn(node.data.host);
    sim::FakeLoop& loop = process.loop();
    server_ = port::DataServer::Create(loop, *store_, {node.id, node.incarnation});
    process.Listen(kDataPort, loop, [this, &loop, credentials](auto channel) {
      server_->Serve(wire::Admit(loop, std::move(channel), credentials));
    });
  }

 private:
  Bytes arena_ = Bytes(kMiB);
  std::unique_ptr<store::Store> store_ = store::Store::Open({.arena = arena_}).value();
  std::unique_ptr<port::DataServer> server_;
};

// Node 0 leads, so its batches come to itself. The test decides when the ledger applies them.
class CourierTest : public testing::Test {
 protected:
  CourierTest() {
    for (NodeId id = 0; id < std::ssize(state_.nodes); ++id) {
      core::Join join = rig_.Restart(id);
      join.node.data = {join.node.host, kDataPort};
      rig_.Apply(join);
      holders_.emplace_back(world_, join.node, self_.cluster.credentials);
    }
    feed_.Pulse(1, {});
  }

  // A step of rank 0 alone. Returns its layout, which the ledger then knows, as a parcel needs.
  Digest PutAndFree(Step step) {
    rig_.Apply("sst", test::DeclareOf(step, test::StepOf(kPutBytes)));
    const core::Commit commit = rig_.Store("sst", {step, 0, 0, kPutBytes});
    rig_.Apply("sst", commit);
    Free(step);
    return commit.layout.value().digest;
  }
  void Free(Step step) { rig_.Apply("sst", core::Release{step, {"analysis", 0}}); }

  // The commands that the courier proposes when rank 1 encloses the whole step, and seals last.
  std::vector<core::Command> Carry(Step step, const Digest& layout) {
    rig_.Apply("sst", test::DeclareOf(step, test::StepOf(kPutBytes, 2)));
    rig_.Apply("sst", rig_.Store("sst", {step, 0, 0, 0}));
    const Bytes payload(kPutBytes, std::byte{7});
    const transfer::PutJob::Part whole{payload.data(), {.run_bytes = kPutBytes}};
    auto [bytes, contents] = transfer::Pack({&whole, 1});
    const wire::Begin begin{"sst", 0, {step}, 1, {{true, layout, contents, std::move(bytes)}}};
    auto delivery = courier_.Deliver(begin, DestinationIn(*rig_.Find("sst", step), 1));
    delivery.Start([](bool /*committed*/) {});
    Check(world_.RunUntil([&] { return !proposed_.empty(); }), "the courier proposes");
    return Decode<core::Batch>(proposed_.front().batch).value().commands;
  }

  test::Rig rig_{{.nodes = 3}};
  const core::State& state_ = rig_.state();
  sim::World world_{1};
  std::deque<Holder> holders_;
  const Self self_{.info = state_.nodes[0].info,
                   .cluster = {.credentials = {"test", {std::byte{1}}}, .founders = {3, Address{}}},
                   .loop = world_.Spawn("gateway").loop()};
  std::vector<wire::Propose> proposed_;
  core::Ledger unused_;
  Peers peers_{self_, state_, [this](wire::PeerMessage message) {
                 proposed_ = std::get<wire::Upward>(std::move(message)).batches;
               }};
  Impasse impasse_{self_, state_, peers_};
  Replica replica_{self_, unused_, peers_, feed_, impasse_, {}};
  Feed feed_{self_, state_, peers_, replica_};
  Uplink uplink_{self_, state_, peers_, feed_};
  Proposer proposer_{self_, state_, uplink_, feed_};
  Courier courier_{self_, state_, proposer_, feed_};
};

// A gateway that skips to a snapshot sends its batch again, and hears only the second outcome.
TEST_F(CourierTest, ItsCommitMayBeRepeatedAfterTheStepIsForgotten) {
  const std::vector<core::Command> commit = Carry(1, PutAndFree(0));
  ASSERT_FALSE(rig_.Apply(commit).error);
  ASSERT_TRUE(rig_.Find("sst", 1)->complete());
  Free(1);
  for (Step step = 2; step <= 5; ++step) PutAndFree(step);
  ASSERT_FALSE(rig_.StreamOf("sst").steps.remembered.contains(1));

  EXPECT_FALSE(rig_.Apply(commit).error);
}

}  // namespace
}  // namespace sluice::node
