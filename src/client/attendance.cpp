#include "client/attendance.h"

#include <algorithm>

#include "io/shortage.h"

namespace sluice::client {
namespace {

// Quicker puts excuse nothing in other streams, or a rank that neglects one would never be late.
constexpr Duration kHeldUpAfter = 100ms;

}  // namespace

Attendance::Call::Call(Attendance& attendance, Token writer, Step step)
    : attendance_(attendance),
      place_(attendance.running_.insert(attendance.running_.end(),
                                        {writer, step, attendance.loop_.Now()})) {}

Attendance::Call::~Call() {
  io::Survive([this] { attendance_.Note(*place_); });
  attendance_.running_.erase(place_);
}

std::vector<std::pair<Token, Step>> Attendance::Take() {
  for (const Running& call : running_) Note(call);
  std::vector<std::pair<Token, Step>> present;
  for (auto& [token, writer] : writers_) {
    if (const std::optional<Step> lowest = std::exchange(writer.lowest, std::nullopt)) {
      present.emplace_back(token, *lowest);
    } else if (held_up_.size() > held_up_.count(writer.stream)) {
      present.emplace_back(token, writer.last);
    }
  }
  held_up_.clear();
  return present;
}

void Attendance::Note(const Running& call) {
  const auto found = writers_.find(call.writer);
  if (found == writers_.end()) return;
  Writer& writer = found->second;
  writer.last = call.step;
  writer.lowest = std::min(writer.lowest.value_or(call.step), call.step);
  if (call.refused || loop_.Now() - call.since >= kHeldUpAfter) held_up_.insert(writer.stream);
}

}  // namespace sluice::client
