#include "store/pace.h"

#include <algorithm>
#include <utility>

namespace sluice::store {
namespace {

// Admission and the commit each cross the queue five times.
constexpr Duration kAim = 1800us;
constexpr Duration kAimBesidePuts = 600us;
// A pace is set when the queue has been so much longer, on average, for a survey's time.
constexpr Duration kExcess = 1500us;
constexpr Duration kSurveyTime = 24ms;
constexpr int kLeastReports = 4;
// An older report is no news, and so long a silence ends a pace.
constexpr Duration kMemory = 100ms;
// So does holding nothing back for this long.
constexpr Duration kLongestSlack = 1s;
// Hosts that come and go cause no more than one survey in this time.
constexpr Duration kLeastTerm = 100ms;

// The pace would take up the queue's excess in this time, or in so many lags if that is longer.
constexpr Duration kLeastResponse = 15ms;
constexpr int kLagsToRespond = 3;
constexpr int kLagMemory = 8;
constexpr double kMostCorrection = 0.3;
// The link's rate follows so many times more slowly, which keeps the two from swinging.
constexpr double kLinkSlowness = 1.5;
// A host that has met no queue so many times in a row has the rate grow by e in a response's time.
constexpr double kClearRun = 24;

// The survey is rough, and to start too slowly would cost the readers.
constexpr double kHeadroom = 1.2;
// Where nodes share a link, one with too slow a pace holds the readers up while the link idles. Its
// line shows which it is: with no queue, one this long has the rate grow by e in a response's time.
constexpr Duration kUrgentLine = 120ms;
constexpr double kMostUrgency = 0.3;

// The pace stays above this share of the survey's rate. A queue that is hardly ever short even then
// is somebody else's, or mere jitter, and the pace is lifted, for longer each time.
constexpr int kMostHeeded = 32;
constexpr int kReportsPerShortOne = 4;
constexpr double kDeepestCut = 0.6;
constexpr Duration kLeastRespite = 25ms;
constexpr Duration kMostRespite = 8s;

// Timers are coarse, so a reply may make up for so much lost time.
constexpr Duration kCredit = 500us;

}  // namespace

Instant Pace::Book(std::uint64_t bytes, Instant asked_at, Instant now) {
  if (!binds()) return now;
  const std::scoped_lock lock(mutex_);
  if (now - news_of_ > 2 * kMemory) Lift(now);
  if (!binds()) return now;
  const Instant turn = std::max(free_at_, now - kCredit);
  const std::chrono::duration<double> takes(static_cast<double>(bytes) / rate_);
  free_at_ = turn + std::min<Duration>(std::chrono::duration_cast<Duration>(takes), kSurveyTime);
  if (turn > now) held_at_ = now;
  line_ += (std::max(turn, now) - asked_at - line_) / kLagMemory;
  return turn;
}

void Pace::NoteReport(const wire::WayBack& report, bool puts_go_first, Instant now) {
  const Duration age = (wire::ClockMicros(now) - report.clock_us) * 1us;
  const std::scoped_lock lock(mutex_);
  if (age > kMemory) {
    // Its host is new or back after a pause, and may be far faster than those that set the pace.
    const bool in_its_way = binds() || survey_.excess > 0s;
    if (!in_its_way || puts_go_first || now - welcomed_at_ < kLeastTerm) return;
    welcomed_at_ = now;
    return Lift(now);
  }
  if (now - age <= news_of_) return;
  const Duration step = now - age - std::exchange(news_of_, now - age);
  lag_ += (age - lag_) / kLagMemory;
  if (step > kMemory || (binds() && now - held_at_ > kLongestSlack)) Lift(now);
  const Duration aim = puts_go_first ? kAimBesidePuts : kAim;
  binds() ? Steer(report, aim, step, now) : Watch(report.queued_us * 1us - aim, now);
}

void Pace::Watch(Duration excess, Instant now) {
  survey_.excess += excess;
  ++survey_.reports;
  const std::chrono::duration<double> took = now - survey_.began_at;
  if (took < kSurveyTime || survey_.reports < kLeastReports) return;
  const std::uint64_t sent = sent_bytes_.load(std::memory_order_relaxed) - survey_.sent_before;
  if (survey_.excess < survey_.reports * kExcess || sent == 0 || now < futile_at_ + respite_) {
    return Lift(now);
  }
  free_rate_ = static_cast<double>(sent) / took.count();
  rate_ = link_rate_ = kHeadroom * free_rate_;
  line_ = {};
  heeded_ = 0;
  free_at_ = held_at_ = now;
  binds_ = true;
}

void Pace::Steer(const wire::WayBack& report, Duration aim, Duration step, Instant now) {
  const std::chrono::duration<double> response = std::max(kLeastResponse, kLagsToRespond * lag_);
  const Duration queued = report.queued_us * 1us;
  const double correction =
      std::clamp((aim - queued) / response, -kMostCorrection, kMostCorrection);
  const double clear = report.clear_run / kClearRun;
  const double room = std::max(1 - queued * 1.0 / aim, 0.0);
  const double urgency = std::min<double>(line_ * 1.0 / kUrgentLine, kMostUrgency);
  const double growth = correction / kLinkSlowness + room * urgency + clear * clear;
  // A pace that holds nothing back says nothing of a faster link.
  if (growth < 0 || now - held_at_ < response) {
    link_rate_ *= 1 + std::min(growth * std::min(step / response, 1.0), 1.0);
  }
  rate_ = link_rate_ * (1 + correction);
  heeded_ = std::clamp<std::int64_t>(heeded_ + (queued <= kAim ? kReportsPerShortOne : -1),
                                     -kMostHeeded, kMostHeeded);
  if (heeded_ == kMostHeeded) respite_ = {};
  const double least = kDeepestCut * free_rate_;
  if (rate_ > least) return;
  rate_ = least;
  link_rate_ = std::max(link_rate_, least);
  if (heeded_ >= 0) return;
  respite_ = std::clamp(4 * respite_, kLeastRespite, kMostRespite);
  futile_at_ = now;
  Lift(now);
}

void Pace::Lift(Instant now) {
  binds_ = false;
  survey_ = {now, sent_bytes_.load(std::memory_order_relaxed)};
}

}  // namespace sluice::store
