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
                                        {attendance.Find(writer), step, attendance.loop_.Now()})) {}

Attendance::Call::~Call() {
  io::Survive([this] { attendance_.Note(*place_); });
  attendance_.running_.erase(place_);
}

void Attendance::Add(Token writer, const std::string& stream) {
  writers_.try_emplace(writer, std::make_shared<Writer>(Writer{stream}));
}

void Attendance::Remove(Token writer) {
  if (const auto gone = writers_.extract(writer)) gone.mapped()->removed = true;
}

std::shared_ptr<Attendance::Writer> Attendance::Find(Token writer) const {
  const auto found = writers_.find(writer);
  return found != writers_.end() ? found->second : nullptr;
}

std::vector<std::pair<Token, Step>> Attendance::Take() {
  for (const Running& call : running_) Note(call);
  std::vector<std::pair<Token, Step>> present;
  for (auto& [token, writer] : writers_) {
    if (const std::optional<Step> lowest = std::exchange(writer->lowest, std::nullopt)) {
      present.emplace_back(token, *lowest);
    } else if (held_up_.size() > held_up_.count(writer->stream)) {
      present.emplace_back(token, writer->last);
    }
  }
  held_up_.clear();
  return present;
}

void Attendance::Note(const Running& call) {
  if (!call.writer || call.writer->removed) return;
  Writer& writer = *call.writer;
  writer.last = call.step;
  writer.lowest = std::min(writer.lowest.value_or(call.step), call.step);
  if (call.refused || loop_.Now() - call.since >= kHeldUpAfter) held_up_.insert(writer.stream);
}

}  // namespace sluice::client
