#include "store/reply_pacer.h"

#include <algorithm>

namespace sluice::store {
namespace {

// A flight that takes this much longer than the quickest has stood in queues.
constexpr Duration kQueueingDelay = 8ms;
// If even the quickest flight takes this long, the link is a long one.
constexpr Duration kLongFlight = 20ms;
// A reply to a machine that is gone holds the others up for this long at most.
constexpr Duration kFlightLapse = 100ms;
// An acknowledgement raises no event, so the pacer looks for them while it holds replies.
constexpr Duration kLookInterval = 1ms;

}  // namespace

ReplyPacer::ReplyPacer(io::Loop& loop, const Turnstile& turnstile, const ReplyPacing& pacing)
    : loop_(loop),
      turnstile_(turnstile),
      pacing_(pacing),
      limit_bytes_(pacing.least_limit_bytes),
      quickest_(kFlightLapse) {}

void ReplyPacer::Offer(const io::Channel& channel, std::uint32_t bytes, io::Task send) {
  if (bytes < pacing_.least_paced_bytes) return send();
  Reply reply{&channel, bytes, std::move(send)};
  if (held_.empty()) {
    if (!HasRoom()) NoteArrivals();
    if (HasRoom()) return Launch(reply);
  }
  held_.push_back(std::move(reply));
  ++held_replies_;
  ReleaseSoon();
}

void ReplyPacer::Forget(const io::Channel& channel) {
  std::erase_if(held_, [&](const Reply& reply) { return reply.channel == &channel; });
  const auto route = std::ranges::find(routes_, &channel, &Route::channel);
  if (route == routes_.end()) return;
  for (const Flight& flight : route->flights) flying_bytes_ -= flight.bytes;
  routes_.erase(route);
}

// Readers' acknowledgements queue behind the fragments that writers were called for, so the two
// directions move in the ratio of their bytes in flight. What comes in has parity too.
bool ReplyPacer::HasRoom() const {
  return flying_bytes_ < std::max(limit_bytes_, turnstile_.granted_bytes() * 7 / 8);
}

void ReplyPacer::Launch(const Reply& reply) {
  auto route = std::ranges::find(routes_, reply.channel, &Route::channel);
  if (route == routes_.end()) route = routes_.insert(route, {reply.channel});
  route->flights.push_back({reply.bytes, loop_.Now()});
  flying_bytes_ += reply.bytes;
  reply.send();
}

void ReplyPacer::NoteArrivals() {
  for (Route& route : routes_) NoteArrivals(route);
  std::erase_if(routes_, [](const Route& route) { return route.flights.empty(); });
  limit_bytes_ = std::clamp(limit_bytes_, pacing_.least_limit_bytes, pacing_.most_limit_bytes);
}

// Looks may be far apart, so a flight counts as late or prompt only if it was seen to be.
void ReplyPacer::NoteArrivals(Route& route) {
  const Instant now = loop_.Now();
  std::uint64_t in_transit = route.channel->BytesInTransit();
  if (in_transit == 0) quickest_ = std::min(quickest_, now - route.flights.back().began);
  auto flying = route.flights.end();
  while (flying != route.flights.begin() && in_transit > 0 &&
         now - std::prev(flying)->began < kFlightLapse) {
    Flight& flight = *--flying;
    in_transit -= std::min<std::uint64_t>(in_transit, flight.bytes);
    if (!Prompt(now - flight.began) && !std::exchange(flight.late, true)) {
      limit_bytes_ -= std::min<std::uint64_t>(limit_bytes_, StepFor(flight));
    }
  }
  for (const Flight& ended : std::span(route.flights.begin(), flying)) {
    flying_bytes_ -= ended.bytes;
    if (Prompt(now - ended.began)) limit_bytes_ += StepFor(ended);
  }
  route.flights.erase(route.flights.begin(), flying);
}

// A full link may cost a reply two more round trips: one behind the replies that left with it, and
// one for its connection's window. On a long link those, and not a queue, would set the limit.
bool ReplyPacer::Prompt(Duration flown) const {
  return flown <= quickest_ + std::max(kQueueingDelay, 2 * quickest_);
}

// The limit moves by a share of itself each round trip. On a long link an eighth is too slow.
std::uint32_t ReplyPacer::StepFor(const Flight& flight) const {
  const bool long_link = quickest_ > kLongFlight && quickest_ < kFlightLapse;
  return flight.bytes / (long_link ? 2 : 8);
}

void ReplyPacer::ReleaseSoon() {
  if (held_.empty() || std::exchange(release_due_, true)) return;
  loop_.After(kLookInterval, lifetime_.Guard([this] {
    release_due_ = false;
    NoteArrivals();
    while (!held_.empty() && HasRoom()) {
      const Reply reply = std::move(held_.front());
      held_.pop_front();
      Launch(reply);
    }
    ReleaseSoon();
  }));
}

}  // namespace sluice::store
