// Channels that give way get a share of each turn, and cannot keep the others waiting.
#include <gtest/gtest.h>

#include <deque>
#include <thread>

#include "io/event_loop.h"
#include "unit/io/recorder.h"

namespace sluice::io {
namespace {

// More than the loop learns of in one system call.
constexpr std::size_t kCallers = 300;

class GivingWayTest : public testing::Test {
 protected:
  // A caller says which kind it is. Each request of a client then takes a whole slice.
  struct Served final : Receiver {
    Served(GivingWayTest& of, std::unique_ptr<Channel> accepted)
        : test(of), channel(std::move(accepted)) {
      channel->Start(*this);
    }
    Landing OnHead(ByteView head, std::size_t /*body_bytes*/) override {
      const std::string words(reinterpret_cast<const char*>(head.data()), head.size());
      if (words == "client") channel->GiveWay();
      if (words == "request") std::this_thread::sleep_for(kTimeSlice);
      ++test.heard_[words];
      return {};
    }
    void OnClosed(const Error& /*why*/) override {}

    GivingWayTest& test;
    std::unique_ptr<Channel> channel;
  };

  void SetUp() override {
    listener_->Start(
        [this](std::size_t, auto made) { served_.emplace_back(*this, std::move(made)); });
    for (std::size_t count = 0; count <= kCallers; ++count) {
      Recorder& caller = count < kCallers ? clients_.emplace_back() : peer_;
      caller.Adopt(callers_loop_->Connect({"127.0.0.1", listener_->port()}));
      caller.channel->Send({BytesOf(count < kCallers ? "client" : "peer")});
      while (heard_["client"] + heard_["peer"] <= count) {
        callers_loop_->RunOnce(0s);
        loop_->RunOnce(0s);
      }
    }
  }

  void Deliver(Recorder& caller, std::string_view words) {
    caller.channel->Send({BytesOf(words)});
    callers_loop_->SendNow();
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::Create().value();
  std::unique_ptr<EventLoop> callers_loop_ = EventLoop::Create().value();
  std::unique_ptr<Listener> listener_ = Listener::Bind({loop_.get()}, {"127.0.0.1", 0}).value();
  std::map<std::string, std::size_t> heard_;
  std::deque<Served> served_;
  std::deque<Recorder> clients_;
  Recorder peer_;
};

TEST_F(GivingWayTest, APeerAndATimerPassAllThatWait) {
  for (Recorder& client : clients_) Deliver(client, "request");
  Deliver(peer_, "heartbeat");
  std::optional<std::size_t> before_timer;
  loop_->After(0s, [&] { before_timer = heard_["request"]; });
  while (heard_["heartbeat"] == 0 || !before_timer) loop_->RunOnce(1s);
  // The kernel may deliver a moment later.
  EXPECT_LT(heard_["request"], kCallers / 3);
  EXPECT_LE(before_timer, 2);
}

TEST_F(GivingWayTest, EachHasItsTurnBeforeAnyHasAnother) {
  constexpr std::size_t kFew = 20;
  const auto waits = [](const Served& served) { return served.channel->WaitForShare() > 0s; };
  for (std::size_t index = 1; index <= kFew; ++index) Deliver(clients_[index], "request");
  while (heard_["request"] + std::ranges::count_if(served_, waits) < kFew) loop_->RunOnce(1s);
  Deliver(clients_.front(), "later");
  while (heard_["later"] == 0) loop_->RunOnce(1s);
  EXPECT_EQ(heard_["request"], kFew);
  EXPECT_EQ(std::ranges::count_if(served_, waits), 0);
}

}  // namespace
}  // namespace sluice::io
