#include "client/attendance.h"

#include <algorithm>
#include <set>

#include "io/shortage.h"

namespace sluice::client {
namespace {

// Quicker puts excuse nothing in other streams, or a rank that neglects one would never be late.
constexpr Duration kHeldUpAfter = 100ms;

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

void Attendance::Add(Token writer, const std::string& stream) {
  writers_.try_emplace(writer, std::make_shared<Writer>(Writer{stream}));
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

std::vector<wire::HoldUp> Attendance::TakeHoldUps() {
  std::set<std::string_view> still_holding;
  for (const Running& call : running_) {
    if (Note(call)) still_holding.insert(call.writer->stream);
  }
  std::vector<Edge> edges = std::exchange(edges_, {});
  if (edges.empty()) return {};
  std::ranges::stable_sort(edges, {}, &Edge::at);

  Duration by_any{};
  std::map<std::string_view, Duration> by_only;
  std::map<std::string_view, int> holding;
  Instant last = edges.front().at;
  for (const auto& [at, begins, writer] : edges) {
    const Duration lasted = at - std::exchange(last, at);
    if (!holding.empty()) by_any += lasted;
    if (holding.size() == 1) by_only[holding.begin()->first] += lasted;
    int& puts = holding[writer->stream];
    puts += begins ? 1 : -1;
    if (puts == 0) holding.erase(writer->stream);
  }

  std::vector<wire::HoldUp> hold_ups;
  const auto window = std::chrono::ceil<Timeout>(loop_.Now() - edges.front().at);
  for (const auto& [token, writer] : writers_) {
    const auto held = std::chrono::ceil<Timeout>(by_any - by_only[writer->stream]);
    if (held == Timeout()) continue;
    hold_ups.push_back({token, writer->last, window, held,
                        still_holding.size() > still_holding.count(writer->stream)});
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
  edges_.insert(edges_.end(), {{call.since, true, call.writer}, {now, false, call.writer}});
  return true;
}

}  // namespace sluice::client
