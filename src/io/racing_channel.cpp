#include <algorithm>
#include <limits>
#include <list>
#include <optional>

#include "io/ways.h"

namespace sluice::io {
namespace {

class RacingChannel final : public Channel {
 public:
  RacingChannel(Loop& loop, std::vector<Way> ways) : loop_(loop), ways_(std::move(ways)) {
    Launch();
  }

  void Start(Receiver& receiver) override {
    receiver_ = &receiver;
    for (Runner& runner : runners_) runner.channel->Start(runner);
  }

  void Send(Frame frame) override {
    if (decided_) return leader().Send(std::move(frame));
    Check(frame.body.empty(), "what goes on every way has no body");
    for (const Runner& runner : runners_) runner.channel->Send({frame.head});
    heads_.push_back(std::move(frame.head));
  }

  void Limit(std::size_t head_bytes, std::size_t body_bytes) override {
    most_head_bytes_ = head_bytes;
    most_body_bytes_ = body_bytes;
    for (const Runner& runner : runners_) runner.channel->Limit(head_bytes, body_bytes);
  }

  void Resume() override { leader().Resume(); }
  [[nodiscard]] std::size_t UnsentBytes() const override { return leader().UnsentBytes(); }
  [[nodiscard]] std::size_t UndeliveredBytes() const override {
    return leader().UndeliveredBytes();
  }
  [[nodiscard]] std::optional<std::size_t> BytesAtCard() const override {
    return leader().BytesAtCard();
  }
  [[nodiscard]] bool RefusedByCard() const override { return leader().RefusedByCard(); }
  [[nodiscard]] std::uint64_t Losses() const override { return leader().Losses(); }
  [[nodiscard]] Instant LastArrival() const override { return leader().LastArrival(); }
  [[nodiscard]] std::uint64_t ReceivedBytes() const override { return leader().ReceivedBytes(); }
  [[nodiscard]] Address Peer() const override { return leader().Peer(); }
  [[nodiscard]] std::string OwnHost() const override { return leader().OwnHost(); }
  [[nodiscard]] bool PeerIsOnThisHost() const override { return leader().PeerIsOnThisHost(); }

 private:
  struct Runner final : Receiver {
    Runner(RacingChannel& of, std::unique_ptr<Channel> own) : race(of), channel(std::move(own)) {}

    Landing OnHead(ByteView head, std::size_t body_bytes) override {
      race.Decide(*this);
      return race.receiver_->OnHead(head, body_bytes);
    }
    void OnBody() override { race.receiver_->OnBody(); }
    bool MayGather(std::size_t bytes) override { return race.receiver_->MayGather(bytes); }
    void OnClosed(const Error& why) override { race.Drop(*this, why); }

    RacingChannel& race;
    std::unique_ptr<Channel> channel;
  };

  [[nodiscard]] Channel& leader() const { return *runners_.front().channel; }

  void Launch() {
    if (decided_ || launched_ == ways_.size()) return;
    const Way& way = ways_[launched_++];
    Runner& runner = runners_.emplace_back(*this, loop_.ConnectFrom(way.from, way.to));
    runner.channel->Limit(most_head_bytes_, most_body_bytes_);
    if (receiver_ != nullptr) runner.channel->Start(runner);
    for (const Bytes& head : heads_) runner.channel->Send({head});
    loop_.After(kHeadStart, lifetime_.Guard([this, launched = launched_] {
      if (launched == launched_) Launch();
    }));
  }

  void Decide(const Runner& winner) {
    if (std::exchange(decided_, true)) return;
    runners_.remove_if([&](const Runner& runner) { return &runner != &winner; });
  }

  void Drop(const Runner& closed, const Error& why) {
    Launch();
    // The first way's failure names the address that the caller knows.
    if (runners_.size() == 1) return receiver_->OnClosed(decided_ ? why : failure_.value_or(why));
    failure_ = failure_.value_or(why);
    runners_.remove_if([&](const Runner& runner) { return &runner == &closed; });
  }

  Loop& loop_;
  std::vector<Way> ways_;
  std::size_t launched_ = 0;
  std::list<Runner> runners_;  // Never empty.
  bool decided_ = false;
  Receiver* receiver_ = nullptr;
  std::vector<Bytes> heads_;
  std::size_t most_head_bytes_ = std::numeric_limits<std::size_t>::max();
  std::size_t most_body_bytes_ = std::numeric_limits<std::size_t>::max();
  std::optional<Error> failure_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Channel> ConnectByAny(Loop& loop, std::vector<Way> ways, std::size_t first) {
  if (ways.size() == 1) return loop.ConnectFrom(ways.front().from, ways.front().to);
  std::ranges::rotate(ways, ways.begin() + static_cast<std::ptrdiff_t>(first % ways.size()));
  return std::make_unique<RacingChannel>(loop, std::move(ways));
}

}  // namespace sluice::io
