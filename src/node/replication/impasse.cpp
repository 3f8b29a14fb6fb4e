#include "node/replication/impasse.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/text.h"

namespace sluice::node {
namespace {

constexpr Duration kAnnouncementPeriod = 250ms;
constexpr Duration kAnnouncementLasts = 4 * kAnnouncementPeriod;
constexpr std::size_t kMostFoldersNamed = 8;

// The nodes that run, and have answered without their disks.
std::set<NodeId> WithoutFolders(const consensus::Lack& lack) {
  std::set<NodeId> nodes = lack.disks;
  for (const NodeId node : lack.silent) nodes.erase(node);
  return nodes;
}

}  // namespace

std::string NameFolders(const std::vector<core::NodeInfo>& nodes) {
  std::vector<std::string> names;
  for (const core::NodeInfo& node : std::views::take(nodes, kMostFoldersNamed)) {
    // Earlier releases did not record the folder.
    const std::string folder = node.state_dir.empty() ? "" : Quoted(node.state_dir) + " ";
    const std::string place = fmt::format(" ({}on host {})", folder, Quoted(node.host));
    names.push_back(fmt::format("node {}{}", node.id, node.host.empty() ? "" : place));
  }
  if (nodes.size() > names.size()) {
    names.push_back(fmt::format("and {} more", nodes.size() - names.size()));
  }
  return fmt::to_string(fmt::join(names, ", "));
}

void Impasse::Tick(const consensus::Lack& lack, const std::string& awaiting, bool in_touch) {
  if (in_touch) {
    given_up_.clear();
    missing_.clear();
    heard_.clear();
    return;
  }
  const Instant now = self_.loop.Now();
  if (lack.silent.empty() && !lack.disks.empty() && lack.disks != missing_) {
    missing_ = lack.disks;
    missing_since_ = now;
  }
  if (WithoutFolders(lack).empty()) return;
  if (announcements_.Due(now, kAnnouncementPeriod)) TellEveryNode(awaiting);
  if (lack.silent.empty() && warnings_.Due(now, kWarningPeriod)) spdlog::error("{}", awaiting);
}

void Impasse::TellEveryNode(const std::string& awaiting) {
  std::set<NodeId> nodes = peers_.Acquaintances();
  for (const auto& [node, address] : self_.cluster.Contacts()) nodes.insert(node);
  for (const core::Node& node : state_.nodes) {
    if (!node.removed) nodes.insert(node.info.id);
  }
  for (const NodeId node : nodes) peers_.Send(node, wire::Stalled{awaiting});
}

// One that was long on its way may be about an earlier impasse.
void Impasse::Receive(const wire::Consent& consent) {
  if (consent.incarnation != self_.info.incarnation || consent.as_of != state_.index) return;
  given_up_.insert(consent.nodes.begin(), consent.nodes.end());
}

void Impasse::Receive(wire::Stalled stalled) {
  heard_ = std::move(stalled.awaiting);
  heard_at_ = self_.loop.Now();
}

bool Impasse::OperatorAccepts(const consensus::Lack& lack) const {
  return !given_up_.empty() && std::ranges::includes(given_up_, lack.Nodes());
}

bool Impasse::Accepts(const consensus::Lack& lack) const {
  const std::optional<Timeout>& patience = self_.cluster.accept_loss_after;
  const bool has_waited =
      patience && lack.silent.empty() && lack.disks == missing_ &&
      std::chrono::floor<Timeout>(self_.loop.Now() - missing_since_) >= *patience;
  return has_waited || OperatorAccepts(lack);
}

std::string Impasse::Describe(const consensus::Lack& lack, std::string awaiting) const {
  if (lack.empty()) return awaiting;
  std::vector<core::NodeInfo> nodes;
  for (const NodeId id : WithoutFolders(lack)) {
    nodes.push_back(id < state_.nodes.size() ? state_.nodes[id].info : core::NodeInfo());
    nodes.back().id = id;
  }
  if (lack.silent.empty() && state_.withheld) {
    return fmt::format(
        "release 0.3.0 went on in wrong folders, and the steps that were put since need those: {}. "
        "Start the nodes with them, and then with their true folders one at a time. Or `sluice "
        "recover --accept-loss` gives up those steps, and keeps the true folders'",
        NameFolders(nodes));
  }
  if (lack.silent.empty()) {
    return fmt::format(
        "more folders are missing than the parity covers, so nothing is served or deleted until "
        "these have their own again: {}. {}",
        NameFolders(nodes), WayOut());
  }
  if (!nodes.empty()) awaiting += ". These run without their own folders: " + NameFolders(nodes);
  return fmt::format("{}. `sluice recover --accept-loss` goes on without them, and gives up {}",
                     awaiting, lack.disks.empty() ? "the steps in memory" : "every step");
}

std::string Impasse::WayOut() const {
  const std::optional<Timeout>& patience = self_.cluster.accept_loss_after;
  return fmt::format(
      "Mount them, or correct --state-dir. If they are gone for good, `sluice recover "
      "--accept-loss` gives up every step{}",
      patience ? fmt::format(", as the cluster does by itself after {:g} s",
                             std::chrono::duration<double>(*patience).count())
               : "");
}

std::string Impasse::Heard() const {
  return self_.loop.Now() - heard_at_ <= kAnnouncementLasts ? heard_ : std::string();
}

}  // namespace sluice::node
