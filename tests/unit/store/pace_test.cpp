// A node with ever more to send, before a link whose queue is reported a while later.
#include "store/pace.h"

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <random>

namespace sluice::store {
namespace {

constexpr std::uint64_t kReplyBytes = 128 * kKiB;

class Path {
 public:
  double bytes_per_s = 200e6;
  Duration lag = 1ms;
  Duration foreign{};      // A queue that others keep.
  Duration window = 20ms;  // The readers' budgets allow no longer a queue of its own.
  std::function<wire::WayBack(Instant)> nonsense;  // Another reader reports it every millisecond.

  struct Figures {
    double busy = 0;    // The link's share of the time.
    Duration queued{};  // On average.
  };
  Figures RunFor(Duration time) {
    Figures figures;
    int replies = 0;
    const auto takes = std::chrono::duration_cast<Duration>(1.0s * kReplyBytes / bytes_per_s);
    for (const Instant end = now_ + time; now_ < end; now_ += 20us) {
      for (; !reports_.empty() && reports_.front().first <= now_; reports_.pop_front()) {
        pace.NoteReport(reports_.front().second, /*puts_go_first=*/false, now_);
      }
      if (nonsense && now_.time_since_epoch() % 1ms < 20us) {
        pace.NoteReport(nonsense(now_), /*puts_go_first=*/false, now_);
      }
      while (drained_at_ < now_ + window) {
        if (!turn_) turn_ = pace.Book(kReplyBytes, now_ - window, now_);
        if (*turn_ > now_) break;
        figures.queued += Send(takes);
        ++replies;
      }
    }
    return {takes * 1.0 * replies / time, figures.queued / std::max(replies, 1)};
  }

  Pace pace;

 private:
  Duration Send(Duration takes) {
    turn_.reset();
    pace.NoteSent(kReplyBytes);
    const Duration own = std::max(drained_at_, now_) - now_;
    const Duration queued = own + foreign;
    drained_at_ = now_ + own + takes;
    clear_run_ = queued > 0s ? 0 : std::min(clear_run_ + 1, UINT8_MAX);
    reports_.emplace_back(
        drained_at_ + foreign + lag,
        wire::WayBack{wire::ClockMicros(now_), static_cast<std::uint16_t>(queued / 1us),
                      static_cast<std::uint8_t>(clear_run_)});
    return own;
  }

  // The clock of the stamps wraps around soon.
  Instant now_{std::chrono::microseconds(UINT32_MAX) - 700ms};
  Instant drained_at_;
  std::optional<Instant> turn_;
  int clear_run_ = 0;
  std::deque<std::pair<Instant, wire::WayBack>> reports_;
};

TEST(Pace, KeepsALinkBusyAndItsQueueShortAtAnyRateAndDistance) {
  for (const double rate : {50e6, 200e6, 2e9}) {
    for (const Duration lag : {100us, 5000us, 30'000us}) {
      SCOPED_TRACE(testing::Message() << rate << " bytes a second, " << lag / 1us << " us");
      Path path;
      path.bytes_per_s = rate;
      path.lag = lag;
      EXPECT_GT(path.RunFor(2s).busy, 0.97);
      const Path::Figures figures = path.RunFor(1s);
      EXPECT_GT(figures.busy, 0.97);
      EXPECT_LT(figures.queued / 1us, 4000);
    }
  }
}

TEST(Pace, FollowsALinkThatOthersJoinAndLeave) {
  Path path;
  path.RunFor(1s);
  path.bytes_per_s /= 4;
  path.RunFor(1s);
  EXPECT_LT(path.RunFor(1s).queued / 1us, 4000);
  path.bytes_per_s *= 16;
  path.RunFor(100ms);
  EXPECT_GT(path.RunFor(500ms).busy, 0.95);
}

TEST(Pace, GivesUpOnAQueueThatIsNotOfItsMaking) {
  for (const Duration foreign : {3ms, 5ms, 15ms}) {
    Path path;
    path.foreign = foreign;
    EXPECT_GT(path.RunFor(5s).busy, 0.8) << foreign / 1ms;
    EXPECT_GT(path.RunFor(15s).busy, 0.97) << foreign / 1ms;
  }
}

TEST(Pace, AReaderThatReportsNonsenseCannotStarveTheOthers) {
  std::mt19937 random(1);
  const std::function<wire::WayBack(Instant)> kinds[] = {
      [](Instant now) {
        return wire::WayBack{wire::ClockMicros(now), UINT16_MAX, 0};
      },
      [](Instant now) {
        return wire::WayBack{wire::ClockMicros(now), 0, UINT8_MAX};
      },
      [](Instant now) {
        return wire::WayBack{wire::ClockMicros(now + 1s), UINT16_MAX, 0};
      },
      [&](Instant now) {
        return wire::WayBack{wire::ClockMicros(now - random() % 2000 * 1us),
                             static_cast<std::uint16_t>(random()),
                             static_cast<std::uint8_t>(random())};
      }};
  for (const auto& kind : kinds) {
    Path path;
    path.nonsense = kind;
    EXPECT_GT(path.RunFor(3s).busy, 0.8);
    path.nonsense = {};
    path.RunFor(9s);
    const Path::Figures figures = path.RunFor(1s);
    EXPECT_GT(figures.busy, 0.97);
    EXPECT_LT(figures.queued / 1us, 4000);
  }
}

TEST(Pace, IsForgottenWhenTheReportsEnd) {
  Path path;
  path.RunFor(1s);
  EXPECT_TRUE(path.pace.binds());
  path.lag = 1h;
  path.RunFor(300ms);
  EXPECT_FALSE(path.pace.binds());
}

}  // namespace
}  // namespace sluice::store
