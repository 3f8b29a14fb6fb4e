// How new clients settle on a gateway.
#include "sim/staged/user.h"
#include "wire/control_messages.h"
#include "wire/handshake.h"

namespace sluice::sim {
namespace {

class Pinger final : public io::Receiver {
 public:
  explicit Pinger(std::unique_ptr<io::Channel> channel) : channel_(std::move(channel)) {
    channel_->Limit(wire::kMaxReplyBytes, 0);
    channel_->Start(*this);
    channel_->Send({Encode(wire::ControlMessage(wire::Request{.id = 1, .what = wire::Ping{}}))});
  }

  [[nodiscard]] bool answered() const { return busy_.has_value(); }
  [[nodiscard]] bool busy() const { return busy_.value_or(false); }

 private:
  io::Landing OnHead(ByteView head, std::size_t /*body_bytes*/) override {
    const wire::Reply reply = Decode<wire::Reply>(head).value();
    if (const auto* pong = std::get_if<wire::Pong>(&reply.what)) busy_ = pong->busy;
    return {};
  }
  void OnClosed(const Error& why) override { ADD_FAILURE() << why.message; }

  std::unique_ptr<io::Channel> channel_;
  std::optional<bool> busy_;
};

std::ptrdiff_t BusyAmong(std::uint32_t nodes) {
  Rig rig(PlanFor(nodes, 1000), 1);
  EXPECT_TRUE(rig.Await([&] { return rig.StepsRead() >= 3; }, 10s));
  io::Loop& loop = rig.world.Spawn("client").loop();
  std::deque<Pinger> pingers;
  for (const core::Node& node : rig.Leader().node->ledger().state().nodes) {
    pingers.emplace_back(wire::Dial(loop, node.info.control, rig.cluster.file().credentials));
  }
  EXPECT_TRUE(rig.Await([&] { return std::ranges::all_of(pingers, &Pinger::answered); }, 1s));
  EXPECT_EQ(pingers[rig.Leader().id].busy(), std::ranges::any_of(pingers, &Pinger::busy));
  return std::ranges::count_if(pingers, &Pinger::busy);
}

TEST(NewClients, AreSentAwayByTheLeaderAndInALargeClusterByEveryVoter) {
  EXPECT_EQ(BusyAmong(5), 0);
  EXPECT_EQ(BusyAmong(9), 1);
  EXPECT_EQ(BusyAmong(32), 5);
}

TEST(NewClients, LeaveAPausedGatewayAsSoonAsOldOnesDo) {
  std::size_t paused = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Users users(seed);
    User user = users.Connect("user");
    const User::WriterPtr writer = user.OpenWriter("s");
    Machine& gateway = user.Gateway();
    if (gateway.node->Leading()) continue;
    gateway.process->Pause();
    ++paused;
    const Instant began = users.world.Now();
    user.Put(writer, 0);
    EXPECT_LT(users.world.Now() - began, 300ms) << "seed " << seed;
  }
  EXPECT_GT(paused, 0);
}

}  // namespace
}  // namespace sluice::sim
