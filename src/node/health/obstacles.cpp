#include "node/health/obstacles.h"

#include <spdlog/spdlog.h>

#include "base/text.h"

namespace sluice::node {
namespace {

constexpr Duration kObstacleLasts = 3s;
constexpr std::size_t kMostObstaclesReported = 4;

}  // namespace

void Obstacles::NoteControlPort(NodeId node, const Address& address, const std::string& failure) {
  Note(node, fmt::format("node {} runs, but node {} cannot call it back at {} ({}). If it is "
                         "behind NAT or in a container, forward its ports and give it --advertise; "
                         "otherwise check firewalls, routes and its --interface",
                         node, self_.id(), FormatAddress(address), failure));
}

void Obstacles::NoteDataPort(NodeId node, const Address& address) {
  Note(node, fmt::format("node {} runs, but node {} has never got through to its data port, {}. "
                         "Open or forward that port, which --data-port fixes, and check that the "
                         "path carries packets of the cards' MTU",
                         node, self_.id(), FormatAddress(address)));
}

void Obstacles::NoteOwn(std::string words) {
  if (!words.empty()) Note(self_.id(), std::move(words));
}

void Obstacles::Note(NodeId node, std::string words) {
  const Instant now = self_.loop.Now();
  Pace& warnings = node == self_.id() ? own_warnings_ : warnings_;
  if (warnings.Due(now, kWarningPeriod)) spdlog::error("{}", Escaped(words));
  obstacles_[node] = {std::move(words), now + kObstacleLasts};
}

std::string Obstacles::Before(NodeId node) const {
  const auto found = obstacles_.find(node);
  return found != obstacles_.end() && self_.loop.Now() < found->second.until ? found->second.words
                                                                             : "";
}

std::map<NodeId, std::string> Obstacles::Some() const {
  std::map<NodeId, std::string> some;
  for (const auto& [node, obstacle] : obstacles_) {
    if (self_.loop.Now() < obstacle.until && some.size() < kMostObstaclesReported)
      some[node] = obstacle.words;
  }
  return some;
}

}  // namespace sluice::node
