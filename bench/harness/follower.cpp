// A host other than the first.
#include <thread>

#include "base/text.h"
#include "harness/host_link.h"
#include "io/event_loop.h"
#include "launch/interrupt.h"
#include "wire/cluster_file.h"

namespace sluice::bench {
namespace {

class Follower final : public Hosts {
 public:
  Follower(Meeting meeting, std::unique_ptr<io::EventLoop> loop)
      : Hosts(""), meeting_(std::move(meeting)), loop_(std::move(loop)) {}

  Status Join() {
    Dial();
    if (Status joined = Await([this] { return clock_readings_ == kClockReadings; }); !joined) {
      return joined;
    }
    loop_->RunOnce(0s);
    return verdict_.value_or(Status());
  }

  void Attach(const Board& board) override {
    Hosts::Attach(board);
    relay_ = RelayLevels(board, *loop_, [this](const Levels& own) { link_->Send(own); });
  }

  void Poll(Duration limit) override { loop_->RunOnce(limit); }

  Status Gather(std::vector<StepRecord>& records) override {
    link_->Send(records);
    return {};
  }

  Status Conclude(Status outcome) override {
    if (!outcome) link_->Send(Verdict{outcome.error().message});
    const Status heard = Await([] { return false; });
    return outcome ? heard.and_then([this] { return *verdict_; }) : outcome;
  }

 private:
  static constexpr int kClockReadings = 32;

  void Dial() {
    link_.emplace(
        wire::Dial(*loop_, meeting_.coordinator, meeting_.credentials),
        [this](const HostMessage& message) { Receive(message); },
        [this](const Error& why) {
          if (stream_.empty() && IsRetryable(why.code) && !verdict_) {
            return loop_->After(200ms, [this] { Dial(); });
          }
          End(Fail(Code::kSystem, "lost the coordinator: {}", why.message));
        });
    link_->Send(Hello{meeting_.workload, meeting_.hosts, meeting_.host_index});
  }

  void Receive(const HostMessage& message) {
    if (const auto* welcome = std::get_if<Welcome>(&message)) {
      stream_ = welcome->stream;
      AskTheTime();
    } else if (const auto* clock = std::get_if<Clock>(&message)) {
      SetClock(clock->now);
    } else if (const auto* levels = std::get_if<Levels>(&message)) {
      if (board_ != nullptr) board_->Publish(*levels);
    } else if (const auto* verdict = std::get_if<Verdict>(&message)) {
      End(verdict->failure ? Fail(Code::kSystem, "{}", Escaped(*verdict->failure)) : Status());
    }
  }

  void AskTheTime() {
    asked_at_ = LocalNow();
    link_->Send(Clock{});
  }

  // The quickest round trip bounds the error best: to half of itself.
  void SetClock(Nanos theirs) {
    const Nanos round_trip = LocalNow() - asked_at_;
    if (round_trip < quickest_round_trip_) {
      quickest_round_trip_ = round_trip;
      clock_offset_ = theirs - (asked_at_ + round_trip / 2);
    }
    if (++clock_readings_ < kClockReadings) return AskTheTime();
    link_->Send(Joined{});
  }

  void End(Status verdict) {
    if (verdict_) return;
    if (!verdict && board_ != nullptr) board_->Fail(verdict.error().message);
    verdict_ = std::move(verdict);
  }

  // Also ends when there is a verdict.
  Status Await(const std::function<bool()>& done) {
    const Instant deadline = loop_->Now() + meeting_.patience;
    const std::string awaited = "the coordinator at " + FormatAddress(meeting_.coordinator);
    while (!verdict_ && !done()) {
      Poll(50ms);
      if (Status waiting = launch::KeepWaiting(deadline, awaited); !waiting) return waiting;
    }
    return {};
  }

  const Meeting meeting_;
  std::unique_ptr<io::EventLoop> loop_;
  std::optional<HostLink> link_;
  int clock_readings_ = 0;
  Nanos asked_at_ = 0;
  Nanos quickest_round_trip_ = INT64_MAX;
  std::optional<Status> verdict_;
  std::jthread relay_;
};

}  // namespace

Result<std::unique_ptr<Hosts>> Follow(const Meeting& meeting) {
  auto loop = io::EventLoop::Create();
  if (!loop) return Fail(loop.error());
  auto follower = std::make_unique<Follower>(meeting, *std::move(loop));
  if (Status joined = follower->Join(); !joined) return Fail(joined.error());
  return follower;
}

}  // namespace sluice::bench
