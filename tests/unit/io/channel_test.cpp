// The contract of Loop and Channel, which the real ones and the fakes must both keep.
#include <gmock/gmock.h>

#include "io/event_loop.h"
#include "sim/fakes/world.h"
#include "unit/io/recorder.h"

namespace sluice::io {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Real {
 public:
  Loop& loop() { return *loop_; }

  Address Listen(Recorder& server) {
    listener_ = Listener::Bind({loop_.get()}, {"127.0.0.1", 0}).value();
    listener_->Start([&](std::size_t, auto channel) { server.Adopt(std::move(channel)); });
    return {"127.0.0.1", listener_->port()};
  }
  void StopListening() { listener_.reset(); }

  bool RunUntil(const std::function<bool()>& done) {
    const Instant deadline = loop_->Now() + 60s;
    while (!done() && loop_->Now() < deadline) loop_->RunOnce(10ms);
    return done();
  }

 private:
  std::unique_ptr<EventLoop> loop_ = EventLoop::Create().value();
  std::unique_ptr<Listener> listener_;
};

class Fake {
 public:
  Loop& loop() { return client_.loop(); }

  Address Listen(Recorder& server) {
    server_.Listen(1, server_.loop(), [&](auto channel) { server.Adopt(std::move(channel)); });
    return {server_.host(), 1};
  }
  void StopListening() { server_.Kill(); }

  bool RunUntil(const std::function<bool()>& done) { return world_.RunUntil(done); }

 private:
  sim::World world_{1};
  sim::Process& client_ = world_.Spawn("client");
  sim::Process& server_ = world_.Spawn("server");
};

template <class Io>
class ChannelTest : public testing::Test {
 protected:
  ChannelTest() { client_.Adopt(io_.loop().Connect(address_)); }

  void AwaitHeads(std::size_t count) {
    ASSERT_TRUE(io_.RunUntil([&] { return server_.heads.size() >= count; }));
  }
  void AwaitClose(const Recorder& end) {
    ASSERT_TRUE(io_.RunUntil([&] { return end.closed.has_value(); }));
    EXPECT_TRUE(IsRetryable(end.closed->code));
  }

  Io io_;
  Recorder server_;
  Recorder client_;
  Address address_ = io_.Listen(server_);
};
using Implementations = testing::Types<Real, Fake>;
TYPED_TEST_SUITE(ChannelTest, Implementations);

TYPED_TEST(ChannelTest, FramesOfEverySizeArriveWholeAndInOrder) {
  const Bytes source = Pattern(3 * kMiB);
  sim::Rng rng(1);
  const auto slice = [&] {
    const std::uint64_t most = rng.Percent(3) ? kMiB : rng.OneOf({0, 20, 300, 40'000});
    return ByteView(source).subspan(rng.Below(kMiB), rng.Between(0, most));
  };
  std::vector<Bytes> heads;
  std::vector<Bytes> bodies;
  for (int count = 0; count < 1000; ++count) {
    const ByteView head = slice();
    Frame frame{heads.emplace_back(head.begin(), head.end())};
    Bytes body;
    for (std::uint64_t parts = rng.Below(4); parts > 0; --parts) {
      const ByteView part = frame.body.emplace_back(slice());
      body.insert(body.end(), part.begin(), part.end());
    }
    if (!body.empty()) bodies.push_back(body);
    this->client_.channel->Send(std::move(frame));
    if (rng.Percent(10)) this->AwaitHeads(heads.size());
  }
  heads.push_back(BytesOf("end"));
  this->client_.channel->Send({heads.back()});
  this->AwaitHeads(heads.size());

  EXPECT_TRUE(std::ranges::equal(this->server_.heads, heads, {}, BytesOf));
  EXPECT_TRUE(this->server_.bodies == bodies);
  EXPECT_EQ(this->client_.channel->UnsentBytes(), 0);
}

TYPED_TEST(ChannelTest, ThePeersAddressLeadsToItAgain) {
  this->client_.channel->Send({BytesOf("first")});
  this->AwaitHeads(1);
  this->client_.Adopt(this->io_.loop().Connect(this->client_.channel->Peer()));
  this->client_.channel->Send({BytesOf("second")});
  this->AwaitHeads(2);
  EXPECT_THAT(this->server_.heads, ElementsAre("first", "second"));
}

TYPED_TEST(ChannelTest, ABodyMayHaveManyParts) {
  const Bytes body = Pattern(5000);
  Frame frame{BytesOf("many")};
  for (std::size_t at = 0; at < body.size(); at += 5) frame.body.emplace_back(&body[at], 5);
  this->client_.channel->Send(std::move(frame));
  ASSERT_TRUE(this->io_.RunUntil([&] { return !this->server_.bodies.empty(); }));
  EXPECT_EQ(this->server_.bodies[0], body);
}

TYPED_TEST(ChannelTest, ASkippedBodyIsFollowedByOnBodyAndTheNextFrame) {
  const Bytes body = Pattern(300'000);
  this->client_.channel->Send({BytesOf("skip"), {body}});
  this->client_.channel->Send({BytesOf("next")});
  this->AwaitHeads(2);
  EXPECT_THAT(this->server_.bodies, ElementsAre(Bytes()));
  EXPECT_GT(this->server_.channel->ReceivedBytes(), body.size());
}

TYPED_TEST(ChannelTest, TheOwnerIsHeldUntilTheBodyHasLeft) {
  auto body = std::make_shared<Bytes>(32 * kMiB);
  this->client_.channel->Send({BytesOf("skip"), {*body}, body});
  EXPECT_EQ(body.use_count(), 2);
  EXPECT_GT(this->client_.channel->UnsentBytes(), 0);
  ASSERT_TRUE(this->io_.RunUntil([&] { return !this->server_.bodies.empty(); }));
  EXPECT_EQ(body.use_count(), 1);
}

TYPED_TEST(ChannelTest, TheLastArrivalLiesBetweenTheSendAndTheRead) {
  this->client_.channel->Send({BytesOf("ask")});
  this->AwaitHeads(1);
  const Instant before = this->io_.loop().Now();
  this->server_.channel->Send({BytesOf("answer")});
  ASSERT_TRUE(this->io_.RunUntil([&] { return !this->client_.heads.empty(); }));
  // The kernel stamps it by the wall clock, and the two clocks cannot be read at one moment.
  EXPECT_GE(this->client_.channel->LastArrival(), before - 1s);
  EXPECT_LE(this->client_.channel->LastArrival(), this->io_.loop().Now() + 1s);
}

TYPED_TEST(ChannelTest, DestroyingTheSenderLetsGoOfTheBodyAndEndsTheFrame) {
  auto body = std::make_shared<Bytes>(64 * kMiB);
  this->client_.channel->Send({BytesOf("skip"), {*body}, body});
  this->AwaitHeads(1);
  this->client_.channel.reset();
  EXPECT_EQ(body.use_count(), 1);
  body.reset();
  this->AwaitClose(this->server_);
  EXPECT_TRUE(this->server_.bodies.empty());
}

TYPED_TEST(ChannelTest, AReceiverMayDestroyTheChannel) {
  for (const char* head : {"first", "hang up", "never"}) {
    this->client_.channel->Send({BytesOf(head)});
  }
  this->AwaitClose(this->client_);
  EXPECT_THAT(this->server_.heads, ElementsAre("first", "hang up"));
  EXPECT_FALSE(this->server_.closed);
}

TYPED_TEST(ChannelTest, WhatLeftBeforeACloseStillArrives) {
  this->client_.channel->Send({BytesOf("last words")});
  ASSERT_TRUE(this->io_.RunUntil([&] { return this->client_.channel->UnsentBytes() == 0; }));
  this->client_.channel.reset();
  this->AwaitClose(this->server_);
  EXPECT_THAT(this->server_.heads, ElementsAre("last words"));
}

TYPED_TEST(ChannelTest, AFramePastTheLimitClosesTheChannel) {
  ASSERT_TRUE(this->io_.RunUntil([&] { return this->server_.channel != nullptr; }));
  this->server_.channel->Limit(4, 10);
  const Bytes body(11);
  this->client_.channel->Send({BytesOf("fits"), {ByteView(body).first(10)}});
  this->client_.channel->Send({BytesOf("over"), {body}});
  this->AwaitClose(this->server_);
  EXPECT_THAT(this->server_.heads, ElementsAre("fits"));
  EXPECT_THAT(this->server_.closed->message, HasSubstr("limit"));
}

TYPED_TEST(ChannelTest, FailureToConnectNamesTheAddress) {
  this->io_.StopListening();
  this->client_.channel->Send({BytesOf("anyone?")});
  this->AwaitClose(this->client_);
  EXPECT_THAT(this->client_.closed->message,
              HasSubstr(fmt::format("{}:{}", this->address_.host, this->address_.port)));
}

TYPED_TEST(ChannelTest, TasksRunInOrderAndTimersNeverEarly) {
  Loop& loop = this->io_.loop();
  const Instant start = loop.Now();
  std::vector<int> tasks;
  std::vector<Duration> timers;
  for (const Duration delay : {Duration::max(), Duration(500ms), Duration(1ms)}) {
    loop.After(delay, [&, delay] {
      EXPECT_GE(loop.Now() - start, delay);
      timers.push_back(delay);
    });
  }
  for (int task = 0; task < 3; ++task) loop.Post([&, task] { tasks.push_back(task); });
  ASSERT_TRUE(this->io_.RunUntil([&] { return timers.size() == 2; }));
  EXPECT_THAT(tasks, ElementsAre(0, 1, 2));
  EXPECT_THAT(timers, testing::UnorderedElementsAre(1ms, 500ms));
}

using RealChannelTest = ChannelTest<Real>;

TEST_F(RealChannelTest, ALongHeadStaysWithTheKernelUntilItMayCome) {
  server_.may_gather = false;
  client_.channel->Send({Pattern(kMiB)});
  client_.channel->Send({BytesOf("next")});
  ASSERT_TRUE(io_.RunUntil([&] { return !server_.long_heads.empty(); }));
  io_.RunUntil([turns = 0]() mutable { return ++turns > 5; });
  EXPECT_LT(server_.channel->ReceivedBytes(), 16 * kKiB);
  server_.channel->Resume();
  AwaitHeads(2);
  EXPECT_EQ(BytesOf(server_.heads[0]), Pattern(kMiB));
  EXPECT_THAT(server_.long_heads, ElementsAre(kMiB));

  client_.channel->Send({Pattern(32 * kKiB)});
  ASSERT_TRUE(io_.RunUntil([&] { return server_.long_heads.size() == 2; }));
  client_.channel.reset();
  EXPECT_TRUE(io_.RunUntil([&] { return server_.closed.has_value(); }));
}

}  // namespace
}  // namespace sluice::io
