#include "wire/handshake.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "sim/fakes/world.h"
#include "sluice/client.h"
#include "unit/io/recorder.h"

namespace sluice::wire {
namespace {

using io::Recorder;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

// The layout that every release must keep.
struct Envelope {
  std::string magic = "sluice";
  std::uint32_t version = 0;
  Bytes rest;
};

class HandshakeTest : public testing::Test {
 protected:
  HandshakeTest() {
    server_.Listen(address_.port, server_.loop(), [this](std::unique_ptr<io::Channel> accepted) {
      node_.Adopt(guarded_ ? Admit(server_.loop(), std::move(accepted), credentials_, spoken_)
                           : std::move(accepted));
    });
  }

  void Call(const Credentials& credentials) { caller_.Adopt(Dial(client_, address_, credentials)); }
  void CallBare() { caller_.Adopt(client_.Connect(address_)); }

  static void ExpectDenied(const Recorder& end, const testing::Matcher<std::string>& reason) {
    ASSERT_TRUE(end.closed);
    EXPECT_EQ(end.closed->code, Code::kDenied);
    EXPECT_THAT(end.closed->message, reason);
    EXPECT_TRUE(end.heads.empty());
  }

  sim::World world_{1};
  sim::Process& server_ = world_.Spawn("node");
  io::Loop& client_ = world_.Spawn("rank").loop();
  Address address_{"node", 1};
  Credentials credentials_{"ours", {std::byte{7}}};
  Versions spoken_ = SpokenVersions();
  bool guarded_ = true;
  Recorder node_;
  Recorder caller_;
};

TEST_F(HandshakeTest, FramesSentAtOnceArriveInOrderAfterTheProof) {
  Call(credentials_);
  const Bytes body = io::Pattern(100'000);
  caller_.channel->Send({io::BytesOf("one"), {body}});
  caller_.channel->Send({io::BytesOf("two")});
  EXPECT_GE(caller_.channel->UnsentBytes(), body.size());
  EXPECT_EQ(caller_.channel->ReceivedBytes(), 0);
  world_.RunFor(1min);
  EXPECT_THAT(node_.heads, ElementsAre("one", "two"));
  EXPECT_THAT(node_.bodies, ElementsAre(body));
  EXPECT_GT(caller_.channel->ReceivedBytes(), 0);
  EXPECT_FALSE(node_.closed || caller_.closed);
}

TEST_F(HandshakeTest, TheLimitAppliesAfterTheProof) {
  Call(credentials_);
  caller_.channel->Limit(3, 0);
  world_.RunFor(1s);
  node_.channel->Send({io::BytesOf("fit")});
  node_.channel->Send({io::BytesOf("too long")});
  world_.RunFor(1s);
  EXPECT_THAT(caller_.heads, ElementsAre("fit"));
  EXPECT_TRUE(caller_.closed);
}

TEST_F(HandshakeTest, AnotherClusterIsRefusedByName) {
  Call({"theirs\n", credentials_.key});
  caller_.channel->Send({io::BytesOf("secret")});
  world_.RunFor(10ms);
  ExpectDenied(caller_, AllOf(HasSubstr("'ours'"), HasSubstr("'theirs?'"), HasSubstr("node:1")));
  ExpectDenied(node_, HasSubstr("'theirs?'"));
}

TEST_F(HandshakeTest, AWrongKeyIsRefusedAtBothEnds) {
  Call({"ours", {std::byte{8}}});
  world_.RunFor(10ms);
  ExpectDenied(caller_, HasSubstr("key"));
  ExpectDenied(node_, HasSubstr("key"));
}

TEST_F(HandshakeTest, ANodeTellsALaterCallerItsVersion) {
  CallBare();
  caller_.channel->Send({Encode(Envelope{.version = 99, .rest = io::BytesOf("anything")})});
  world_.RunFor(1s);
  ExpectDenied(node_,
               HasSubstr(fmt::format("version 99 and the node version {}", kHandshakeVersion)));
  ASSERT_EQ(caller_.heads.size(), 1);
  EXPECT_EQ(Decode<Envelope>(io::BytesOf(caller_.heads[0])).value().version, kHandshakeVersion);
}

TEST_F(HandshakeTest, ACallerNamesALaterNodesVersion) {
  guarded_ = false;
  Call(credentials_);
  world_.RunFor(10ms);
  node_.channel->Send({Encode(Envelope{.version = 99})});
  world_.RunFor(1s);
  ExpectDenied(caller_, HasSubstr(fmt::format("{} and the node version 99", kHandshakeVersion)));
}

TEST_F(HandshakeTest, AClientNeedsOnlyOneVersionInCommon) {
  spoken_ = {.clients = {4, 6}, .peers = 9};
  for (const VersionRange versions : {VersionRange{4, 4}, {1, 5}, {6, 8}}) {
    caller_.Adopt(Dial(client_, address_, credentials_, Protocol::kClients, {versions, 4}));
    caller_.channel->Send({io::BytesOf("request")});
    world_.RunFor(1s);
  }
  EXPECT_THAT(node_.heads, ElementsAre("request", "request", "request"));
}

TEST_F(HandshakeTest, AClientWithNoVersionInCommonIsToldBothRanges) {
  spoken_.clients = {5, 6};
  caller_.Adopt(Dial(client_, address_, credentials_, Protocol::kClients, {{4, 4}, spoken_.peers}));
  world_.RunFor(1s);
  ExpectDenied(caller_, HasSubstr("version 4 and the node versions 5 to 6; link the program"));
  ExpectDenied(caller_, HasSubstr(fmt::format("0.5.0 or earlier and the node {})", Version())));
}

TEST_F(HandshakeTest, NodesNeedTheSameVersion) {
  spoken_.peers = 5;
  caller_.Adopt(Dial(client_, address_, credentials_, Protocol::kPeers, {spoken_.clients, 4}));
  world_.RunFor(1s);
  ExpectDenied(caller_, HasSubstr("version 4 and the node version 5; run the same release"));
}

TEST_F(HandshakeTest, NobodyInBetweenCanLowerTheVersion) {
  spoken_.clients = {4, 6};
  Recorder relay;
  Recorder upstream;
  server_.Listen(2, server_.loop(), [&](auto accepted) { relay.Adopt(std::move(accepted)); });
  caller_.Adopt(Dial(client_, {"node", 2}, credentials_, Protocol::kClients, spoken_));
  upstream.Adopt(client_.Connect(address_));
  world_.RunFor(10ms);
  Bytes hello = io::BytesOf(relay.heads.at(0));
  std::byte& newest = hello[hello.size() - 3];  // Before the ends of its two structs.
  ASSERT_EQ(std::exchange(newest, std::byte{4}), std::byte{6});
  upstream.channel->Send({hello});
  world_.RunFor(10ms);
  relay.channel->Send({io::BytesOf(upstream.heads.at(0))});
  world_.RunFor(1s);
  ExpectDenied(caller_, HasSubstr("key"));
}

TEST_F(HandshakeTest, ARecordedHandshakeCannotBeReplayed) {
  // A relay between two honest ends records what the caller says.
  Recorder relay;
  Recorder upstream;
  server_.Listen(2, server_.loop(), [&](auto accepted) { relay.Adopt(std::move(accepted)); });
  caller_.Adopt(Dial(client_, {"node", 2}, credentials_));
  upstream.Adopt(client_.Connect(address_));
  world_.RunFor(10ms);
  upstream.channel->Send({io::BytesOf(relay.heads.at(0))});
  world_.RunFor(10ms);
  relay.channel->Send({io::BytesOf(upstream.heads.at(0))});
  world_.RunFor(10ms);
  ASSERT_EQ(relay.heads.size(), 2);

  CallBare();
  for (const std::string& head : relay.heads) caller_.channel->Send({io::BytesOf(head)});
  caller_.channel->Send({io::BytesOf("request")});
  world_.RunFor(1s);
  ExpectDenied(node_, HasSubstr("key"));
}

TEST_F(HandshakeTest, NonsenseIsRefused) {
  CallBare();
  caller_.channel->Send({io::BytesOf("GET / HTTP/1.1")});
  world_.RunFor(1s);
  ExpectDenied(node_, HasSubstr("does not speak Sluice"));
  EXPECT_TRUE(caller_.closed);
}

TEST_F(HandshakeTest, AStrangerGetsFewBytes) {
  CallBare();
  caller_.channel->Send({Bytes(kKiB)});
  world_.RunFor(10ms);
  EXPECT_TRUE(caller_.closed && node_.closed);
}

TEST_F(HandshakeTest, AStrangerGetsFewSeconds) {
  CallBare();
  world_.RunFor(6s);
  EXPECT_TRUE(caller_.closed && node_.closed);
}

TEST_F(HandshakeTest, APausedNodeIsRetryable) {
  server_.Pause();
  Call(credentials_);
  world_.RunFor(1min);
  ASSERT_TRUE(caller_.closed);
  EXPECT_EQ(caller_.closed->code, Code::kUnavailable);
}

}  // namespace
}  // namespace sluice::wire
