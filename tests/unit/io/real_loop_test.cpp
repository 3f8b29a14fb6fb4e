// What only the real loop has: threads, names, descriptors and a shared kernel.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <fstream>
#include <future>
#include <thread>

#include "io/event_loop.h"
#include "io/files.h"
#include "io/threads.h"
#include "unit/io/recorder.h"

namespace sluice::io {
namespace {

using testing::HasSubstr;

class RealLoopTest : public testing::Test {
 protected:
  void Serve() {
    listener_->Start([this](std::size_t, auto channel) { server_.Adopt(std::move(channel)); });
  }
  // Returns the turns that it took.
  int RunUntil(const std::function<bool()>& done) {
    int turns = 0;
    for (; !done(); ++turns) loop_->RunOnce(1s);
    return turns;
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::Create().value();
  std::unique_ptr<Listener> listener_ = Listener::Bind({loop_.get()}, {"127.0.0.1", 0}).value();
  Address address_{"127.0.0.1", listener_->port()};
  Recorder server_;
  Recorder client_;
};

TEST_F(RealLoopTest, ALoopThatStaysAwakeSleepsOnceItIsIdle) {
  loop_->StayAwakeWhenBusy({loop_.get()});
  std::thread runner([&] { loop_->Run(); });
  const auto sleeps = [&] {
    auto counted = std::make_shared<std::promise<std::int64_t>>();
    auto count = counted->get_future();
    loop_->Post([counted] {
      rusage usage{};
      getrusage(RUSAGE_THREAD, &usage);
      counted->set_value(usage.ru_nvcsw);  // NOLINT(*-union-access)
    });
    return count.get();
  };
  std::int64_t busy = 0;
  for (int round = 0; round < 1000; ++round) busy = sleeps();
  std::this_thread::sleep_for(200ms);
  EXPECT_GT(sleeps(), busy);
  loop_->Stop();
  runner.join();
}

TEST(RealLoop, OnlyAnUrgentTimerEndsASleep) {
  const auto loop = EventLoop::Create().value();
  std::optional<Lifetime> ended(std::in_place);
  Lifetime patient;
  const Lifetime urgent;
  patient.SetUrgent(false);
  std::string ran;
  loop->After(1ms, patient.Guard([&] { ran += "patient "; }));
  loop->After(2ms, ended->Guard([&] { ran += "ended "; }));
  const Instant began = loop->Now();
  loop->After(30ms, urgent.Guard([&] { ran += "urgent"; }));
  ended.reset();
  loop->RunOnce(1min);
  EXPECT_GE(loop->Now() - began, 30ms);
  while (!ran.ends_with("urgent")) loop->RunOnce(1min);
  EXPECT_EQ(ran, "patient urgent");
}

TEST_F(RealLoopTest, PostAndStopWakeASleepingLoop) {
  std::thread runner([&] { loop_->Run(); });
  for (int round = 0; round < 1000; ++round) {
    auto ran = std::make_shared<std::promise<std::thread::id>>();
    auto thread = ran->get_future();
    loop_->Post([ran] { ran->set_value(std::this_thread::get_id()); });
    EXPECT_EQ(thread.get(), runner.get_id());
  }
  loop_->Stop();
  runner.join();
}

TEST_F(RealLoopTest, ANameIsResolved) {
  Serve();
  client_.Adopt(loop_->Connect({"localhost", address_.port}));
  client_.channel->Send({BytesOf("hello")});
  RunUntil([&] { return !server_.heads.empty() || client_.closed; });
  EXPECT_FALSE(client_.closed);
}

TEST_F(RealLoopTest, ABusyPortIsNamed) {
  const auto second = Listener::Bind({loop_.get()}, address_);
  ASSERT_FALSE(second);
  EXPECT_THAT(second.error().message, HasSubstr(fmt::format("127.0.0.1:{}", address_.port)));
}

TEST_F(RealLoopTest, ConnectionsAreDealtOutInTurn) {
  const auto other = EventLoop::Create().value();
  const auto listener = Listener::Bind({loop_.get(), other.get()}, {"127.0.0.1", 0}).value();
  std::vector<std::size_t> dealt;
  listener->Start([&](std::size_t index, auto) { dealt.push_back(index); });
  std::array<std::unique_ptr<Channel>, 4> callers;
  for (auto& caller : callers) caller = loop_->Connect({"127.0.0.1", listener->port()});
  while (dealt.size() < callers.size()) {
    loop_->RunOnce(1ms);
    other->RunOnce(1ms);
  }
  EXPECT_THAT(dealt, testing::UnorderedElementsAre(0, 0, 1, 1));
}

TEST_F(RealLoopTest, AFloodIsTakenInTurns) {
  Serve();
  client_.Adopt(loop_->Connect(address_));
  const Bytes body(64 * kMiB);
  client_.channel->Send({BytesOf("skip"), {body}});
  EXPECT_GE(RunUntil([&] { return !server_.bodies.empty(); }), 32);
}

TEST_F(RealLoopTest, LentAndCopiedSpansArriveInOrderThroughAFullSocket) {
  const std::string path = fmt::format("{}lender-{}", testing::TempDir(), address_.port);
  const auto file = MappedFile::Open(path, 16 * kMiB).value();
  std::filesystem::remove(path);
  std::ranges::copy(Pattern(16 * kMiB), file->bytes().begin());
  loop_->LendFrom(*file);
  Serve();
  client_.Adopt(loop_->Connect(address_));

  const Bytes elsewhere = Pattern(9'000'001);
  Frame frame{BytesOf("mixed"),
              {file->bytes().subspan(77), ByteView(elsewhere).subspan(3), file->bytes().first(8),
               file->bytes().subspan(5, kMiB)}};
  Bytes expected;
  for (const ByteView part : frame.body) expected.insert(expected.end(), part.begin(), part.end());
  client_.channel->Send(frame);
  frame.lendable = true;
  client_.channel->Send(frame);
  RunUntil([&] { return server_.bodies.size() == 2; });
  EXPECT_TRUE(server_.bodies[0] == expected && server_.bodies[1] == expected);
}

// Several clients, so that the server's replies come in bursts.
class ErrandTest : public RealLoopTest {
 protected:
  ErrandTest() {
    loop_->LeaveRepliesTo({senders_[0].get(), senders_[1].get()});
    std::size_t accepted = 0;
    listener_->Start(
        [&](std::size_t, auto channel) { servers_.at(accepted++).Adopt(std::move(channel)); });
    for (Recorder& client : clients_) client.channel = loop_->Connect(address_);
    RunUntil([&] { return accepted == servers_.size(); });
    loop_->RunOnce({});
  }

  void Reply(const std::string& head) {
    for (Recorder& server : servers_) server.channel->Send({BytesOf(head)});
    loop_->SendNow();
    sent_.push_back(head);
  }
  void ExpectAllToArrive() {
    for (Recorder& client : clients_) {
      client.channel->Start(client);
      RunUntil([&] { return client.heads.size() >= sent_.size() || client.closed; });
      EXPECT_TRUE(client.heads == sent_);
    }
  }

  std::array<std::unique_ptr<EventLoop>, 2> senders_{EventLoop::Create().value(),
                                                     EventLoop::Create().value()};
  std::array<Recorder, 8> servers_;
  std::array<Recorder, 8> clients_;
  std::vector<std::string> sent_;
};

TEST_F(ErrandTest, EitherSenderSendsAWholeBurst) {
  Reply("one");
  clients_[0].channel->Start(clients_[0]);
  loop_->RunOnce({});
  EXPECT_TRUE(clients_[0].heads.empty());
  senders_[1]->RunOnce({});
  ExpectAllToArrive();
}

TEST_F(ErrandTest, AClosingChannelDoesNotWaitForTheSender) {
  Reply("one");
  Reply("two");
  for (Recorder& server : servers_) server.channel.reset();
  ExpectAllToArrive();
  senders_[0]->RunOnce({});
}

TEST_F(ErrandTest, RepliesArriveInOrderThroughAFullSocket) {
  const std::jthread first([&] { senders_[0]->Run(); });
  const std::jthread second([&] { senders_[1]->Run(); });
  for (int count = 0; servers_[0].channel->UnsentBytes() < kMiB; ++count) {
    Reply(std::to_string(count) + std::string(count % 100 == 99 ? 40'000 : 9'000, '.'));
  }
  ExpectAllToArrive();
  for (const auto& sender : senders_) sender->Stop();
}

TEST_F(RealLoopTest, AListenerWithNoDescriptorsWaitsAndRecovers) {
  Serve();
  client_.Adopt(loop_->Connect(address_));
  client_.channel->Send({BytesOf("hello")});
  loop_->RunOnce(0s);

  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{0, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
  bool waited = false;
  loop_->After(200ms, [&] { waited = true; });
  const int turns = RunUntil([&] { return waited; });
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);

  EXPECT_LT(turns, 50);
  EXPECT_TRUE(server_.heads.empty());
  RunUntil([&] { return !server_.heads.empty(); });
}

TEST(DescriptorTable, GrowsAsFarAsTheLimitAllowsWithNothingLeftOpen) {
  constexpr int kLimit = 1000;
  rlimit before{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &before), 0);
  const rlimit lowered{kLimit, before.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &lowered), 0);
  MakeRoomForDescriptors(kMiB);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &before), 0);

  std::ifstream status("/proc/self/status");
  int places = 0;
  for (std::string word; status >> word;) {
    if (word == "FDSize:") status >> places;
  }
  EXPECT_GE(places, kLimit);
  EXPECT_EQ(fcntl(kLimit - 1, F_GETFD), -1);
}

}  // namespace
}  // namespace sluice::io
