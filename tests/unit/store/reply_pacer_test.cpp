// Readers that want more than a node's link carries. Times are the simulator's, and so exact.
#include <algorithm>

#include "unit/store/rig.h"

namespace sluice::store {
namespace {

class ReplyPacerTest : public Rig {
 protected:
  using Readers = std::vector<std::unique_ptr<Peer>>;

  static constexpr std::uint64_t kBytesPerSecond = 100 * kMiB;
  static constexpr std::size_t kReaders = 32;
  static constexpr std::size_t kReadsEach = 4;
  static constexpr Duration kLinkTime =
      Duration(1s) * kReaders * kReadsEach * kUsualBytes / kBytesPerSecond;

  ReplyPacerTest() {
    world_.network().SetLink(address_.host, {.bytes_per_s = kBytesPerSecond});
    Start();
    Fill(1, 1);
  }

  Readers ConnectReaders(const std::string& host = "analysis") {
    Readers readers;
    while (readers.size() < kReaders) {
      readers.push_back(std::make_unique<Peer>(world_, address_, host));
      readers.back()->OutcomeOf(wire::DataPing{});
    }
    return readers;
  }

  void AskAll(const Readers& readers) {
    for (const auto& reader : readers) {
      reader->answers.clear();
      for (std::size_t read = 0; read < kReadsEach; ++read) {
        reader->Send(wire::ReadBlocks{Id(1), 0, kUsualBytes});
      }
    }
  }

  Duration TimeToReadAll(const Readers& readers) {
    const Instant began = world_.Now();
    AskAll(readers);
    const auto served = [](const auto& reader) { return reader->answers.size() == kReadsEach; };
    EXPECT_TRUE(world_.RunUntil([&] { return std::ranges::all_of(readers, served); }));
    const Bytes expected = BodyOf(Id(1), kUsualBytes);
    for (const auto& reader : readers) {
      for (const auto& [id, answer] : reader->answers) EXPECT_TRUE(answer.body == expected);
    }
    return world_.Now() - began;
  }

  Duration TimeToAsk(const Request& request) {
    const Instant began = world_.Now();
    EXPECT_EQ(peer_->OutcomeOf(request), DataOutcome::kDone);
    return world_.Now() - began;
  }
};

TEST_F(ReplyPacerTest, CallsAndSmallReadsPassTheLargeReplies) {
  const Readers readers = ConnectReaders();
  AskAll(readers);
  world_.RunFor(kLinkTime / 4);
  EXPECT_LT(TimeToAsk(wire::ReadBlocks{Id(1), 0, kBlockBytes}), 15ms);
  EXPECT_LT(TimeToAsk(wire::AwaitTurn{kUsualBytes}), 15ms);
}

TEST_F(ReplyPacerTest, TheLinkStaysFull) {
  EXPECT_LT(TimeToReadAll(ConnectReaders()), kLinkTime * 102 / 100);
}

TEST_F(ReplyPacerTest, ALongLinkFillsToo) {
  const sim::Link link{.latency = 20ms, .bytes_per_s = kBytesPerSecond};
  world_.network().SetLink(address_.host, link);
  world_.network().SetLink("analysis", link);
  const Readers readers = ConnectReaders();
  TimeToReadAll(readers);
  EXPECT_LT(TimeToReadAll(readers), kLinkTime + 60ms);
}

TEST_F(ReplyPacerTest, MoreMayBeInFlightWhileWritersHaveTurns) {
  const auto sent_at_once = [&] {
    const Readers readers = ConnectReaders();
    const std::uint64_t before = usage().sent_bytes;
    AskAll(readers);
    world_.RunFor(2ms);
    return usage().sent_bytes - before;
  };
  const std::uint64_t alone = sent_at_once();
  world_.RunFor(1s);
  for (int turn = 0; turn < 2; ++turn) peer_->OutcomeOf(wire::AwaitTurn{kMaxFragmentBytes});
  EXPECT_GT(sent_at_once(), alone * 3 / 2);
}

TEST_F(ReplyPacerTest, PausedReadersHoldNobodyUp) {
  const Readers paused = ConnectReaders();
  AskAll(paused);
  world_.RunFor(1ms);
  for (const auto& reader : paused) reader->process.Pause();
  EXPECT_LT(TimeToAsk(wire::ReadBlocks{Id(1), 0, kUsualBytes}), kLinkTime);
}

TEST_F(ReplyPacerTest, AReaderThatIsCutOffHoldsNobodyUpForLong) {
  Readers gone = ConnectReaders("gone");
  gone.resize(1);
  AskAll(gone);
  world_.RunFor(1ms);
  world_.network().Isolate("gone");
  EXPECT_LT(TimeToAsk(wire::ReadBlocks{Id(1), 0, kUsualBytes}), 110ms);
}

TEST_F(ReplyPacerTest, RepliesToReadersThatHaveLeftAreDropped) {
  Readers readers = ConnectReaders();
  AskAll(readers);
  world_.RunFor(5ms);
  store_->Drop(Id(1));
  EXPECT_GT(usage().memory_used, 0) << "held replies keep their bytes";
  readers.clear();
  world_.RunFor(20ms);
  EXPECT_EQ(usage().memory_used, 0);
  EXPECT_LT(usage().sent_bytes, 8 * kUsualBytes);
}

}  // namespace
}  // namespace sluice::store
