#include "client/writing/attendance.h"

#include <algorithm>
#include <set>

#include "io/shortage.h"

namespace sluice::client {
namespace {

// Quicker puts excuse nothing in other streams, or a rank that neglects one would never be late.
constexpr Duration kHeldUpAfter = 100ms;
// A verdict waits so long for a refused put to be tried again.
constexpr Duration kLongestBackOff = 10s;

}  // namespace

Attendance::Call::Call(Attendance& attendance, Token writer, Step step)
    : attendance_(attendance),
      place_(attendance.running_.insert(attendance.running_.end(),
                                        {attendance.Find(writer), step, attendance.loop_.Now()})) {
  if (!place_->writer) return;
  // A rank that comes back for the same step has been waiting for its room.
  const auto refused_at = std::exchange(place_->writer->refused_at, std::nullopt);
  if (refused_at && place_->writer->last == step) place_->since = *refused_at;
}

Attendance::Call::~Call() {
  io::Survive([this] { attendance_.Note(*place_); });
  if (place_->writer && place_->refused && !place_->saved) {
    place_->writer->refused_at = attendance_.loop_.Now();
  }
  attendance_.running_.erase(place_);
}

void Attendance::Add(Token writer, const std::string& stream, std::function<bool()> is_awaited) {
  writers_.try_emplace(writer, std::make_shared<Writer>(
                                   Writer{.stream = stream, .is_awaited = std::move(is_awaited)}));
}

void Attendance::Remove(Token writer) { writers_.erase(writer); }

std::shared_ptr<Attendance::Writer> Attendance::Find(Token writer) const {
  const auto found = writers_.find(writer);
  return found != writers_.end() ? found->second : nullptr;
}

wire::Ping Attendance::TakePing(SessionId session) {
  wire::Ping ping{.session = session, .putting = {}, .held_up = TakeHoldUps()};
  for (auto& [token, writer] : writers_) {
    if (const std::optional<Step> lowest = std::exchange(writer->lowest, std::nullopt)) {
      ping.putting.emplace_back(token, *lowest);
    }
  }
  return ping;
}

std::map<std::string_view, Instant> Attendance::Pauses() const {
  std::map<std::string_view, Instant> pauses;
  for (const auto& [token, writer] : writers_) {
    const std::optional<Instant> at = writer->refused_at;
    if (!at || loop_.Now() - *at > kLongestBackOff) continue;
    Instant& first = pauses.try_emplace(writer->stream, *at).first->second;
    first = std::min(first, *at);
  }
  return pauses;
}

std::vector<wire::HoldUp> Attendance::TakeHoldUps() {
  std::set<std::string_view> still_holding;
  for (const Running& call : running_) {
    if (Note(call)) still_holding.insert(call.writer->stream);
  }
  std::vector<Edge> edges = std::exchange(edges_, {});
  const std::map<std::string_view, Instant> pauses = Pauses();
  const Instant now = loop_.Now();
  if (std::exchange(blocked_, false)) blocked_at_ = attended_at_ = now;
  if (program_waits_.exchange(false)) attended_at_ = now;
  if (edges.empty() && pauses.empty()) return {};
  std::ranges::stable_sort(edges, {}, &Edge::at);

  Duration by_any{};
  std::map<std::string_view, Duration> by_only;
  std::map<std::string_view, int> holding;
  const Instant first = edges.empty() ? now : edges.front().at;
  Instant last = first;
  for (const auto& [at, begins, writer] : edges) {
    const Duration lasted = at - std::exchange(last, at);
    if (!holding.empty()) by_any += lasted;
    if (holding.size() == 1) by_only[holding.begin()->first] += lasted;
    int& puts = holding[writer->stream];
    puts += begins ? 1 : -1;
    if (puts == 0) holding.erase(writer->stream);
  }

  std::vector<wire::HoldUp> hold_ups;
  const auto window = std::chrono::ceil<Timeout>(now - first);
  for (const auto& [token, writer] : writers_) {
    const auto held = std::chrono::ceil<Timeout>(by_any - by_only[writer->stream]);
    const bool goes_on = still_holding.size() > still_holding.count(writer->stream);
    const bool pausing = !goes_on && pauses.size() > pauses.count(writer->stream);
    if (held == Timeout() && !pausing) continue;
    Timeout paused{};
    for (const auto& [stream, since] : pauses) {
      if (pausing && stream != writer->stream)
        paused = std::max(paused, std::chrono::floor<Timeout>(now - since));
    }
    const auto since = [&](std::optional<Instant> then) {
      if (pausing) return Timeout();
      return then ? std::chrono::ceil<Timeout>(now - *then) : kForever;
    };
    hold_ups.push_back({token, writer->last, window, held, goes_on || pausing, paused,
                        since(blocked_at_), since(attended_at_)});
  }
  return hold_ups;
}

bool Attendance::Note(const Running& call) {
  if (!call.writer) return false;
  Writer& writer = *call.writer;
  writer.last = call.step;
  writer.lowest = std::min(writer.lowest.value_or(call.step), call.step);
  const Instant now = loop_.Now();
  if (!call.refused && now - call.since < kHeldUpAfter) return false;
  blocked_ = writer.is_awaited() || blocked_;
  edges_.insert(edges_.end(), {{call.since, true, call.writer}, {now, false, call.writer}});
  return true;
}

}  // namespace sluice::client
