#include "node/replication/impasse.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/recovery/missing_disks.h"

namespace sluice::node {
namespace {

constexpr Duration kAnnouncementPeriod = 250ms;
constexpr Duration kAnnouncementLasts = 4 * kAnnouncementPeriod;
constexpr Duration kConsentLasts = 5s;  // Its command repeats it more often.
constexpr std::size_t kMostFoldersNamed = 8;

// The nodes that run, and have answered without their disks or their memory.
std::set<NodeId> WithoutFolders(const consensus::Lack& lack) {
  std::set<NodeId> nodes = lack.Nodes();
  for (const NodeId node : lack.silent) nodes.erase(node);
  return nodes;
}

const char* InWords(LossAtStake loss) {
  return loss == LossAtStake::kEveryStep ? "every step" : "the steps in memory";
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
    consent_ = {};
    missing_.clear();
    heard_.clear();
    return;
  }
  const Instant now = self_.loop.Now();
  const std::set<NodeId> missing = lack.silent.empty() ? lack.Nodes() : std::set<NodeId>();
  if (std::exchange(missing_, missing) != missing) missing_since_ = now;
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
  consent_ = consent;
  consented_at_ = self_.loop.Now();
}

void Impasse::Receive(wire::Stalled stalled) {
  heard_ = std::move(stalled.awaiting);
  heard_at_ = self_.loop.Now();
}

LossAtStake Impasse::AtStake(const consensus::Lack& lack) const {
  if (lack.empty()) return LossAtStake::kNothing;
  if (lack.disks.empty()) return LossAtStake::kStepsInMemory;
  // Every listed node is empty, and the others never have most votes.
  if (state_.index == 0) return LossAtStake::kEveryStep;
  if (!core::ParityCovers(state_, lack.silent)) return LossAtStake::kNothing;
  // A folder of another history stops a salvage by itself, but costs no more than an empty one.
  const bool covered = !state_.withheld && core::ParityCovers(state_, lack.disks);
  return covered ? LossAtStake::kStepsInMemory : LossAtStake::kEveryStep;
}

bool Impasse::Accepts(const consensus::Lack& lack) const {
  const Instant now = self_.loop.Now();
  const std::optional<Timeout>& patience = self_.cluster.accept_loss_after;
  if (patience && lack.silent.empty() && lack.Nodes() == missing_ &&
      std::chrono::floor<Timeout>(now - missing_since_) >= *patience) {
    return true;
  }
  const LossAtStake loss = AtStake(lack);
  // Who names the nodes expects the complete steps to stay, and only a fence keeps those.
  const bool is_covered = consent_.gone.empty()
                              ? loss != LossAtStake::kNothing && loss <= consent_.at_most
                              : lack.fences;
  return is_covered && HasConsent() && std::ranges::includes(consent_.nodes, lack.Nodes());
}

bool Impasse::HasConsent() const { return self_.loop.Now() - consented_at_ <= kConsentLasts; }

bool Impasse::AreGone(const std::set<NodeId>& silent) const {
  return !silent.empty() && HasConsent() && std::ranges::includes(consent_.gone, silent);
}

std::string Impasse::Describe(const consensus::Lack& lack, std::string awaiting) const {
  if (lack.empty()) return awaiting;
  std::vector<core::NodeInfo> nodes;
  for (const NodeId id : WithoutFolders(lack)) {
    nodes.push_back(id < state_.nodes.size() ? state_.nodes[id].info : core::NodeInfo());
    nodes.back().id = id;
  }
  if (lack.silent.empty() && !lack.memories.empty()) {
    for (core::NodeInfo& node : nodes) node.state_dir.clear();
    return fmt::format(
        "the memory folders of {} are on other file systems than before, though those hosts have "
        "not rebooted, so nothing is served or deleted until they have their own again. Give each "
        "container its earlier /dev/shm, or correct --memory-dir. {}",
        NameFolders(nodes), HowToAccept(LossAtStake::kStepsInMemory));
  }
  if (lack.silent.empty() && state_.withheld) {
    return fmt::format(
        "release 0.3.0 went on in wrong folders, and the steps that were put since need those: {}. "
        "Start the nodes with them, and then with their true folders one at a time. Or `sluice "
        "recover --accept-loss` gives up those steps, and keeps the true folders'",
        NameFolders(nodes));
  }
  const LossAtStake loss = AtStake(lack);
  if (lack.silent.empty() && loss == LossAtStake::kStepsInMemory) {
    return fmt::format(
        "these have folders of another history than the rest, so nothing is served or deleted "
        "until "
        "they have their own again: {}. {}",
        NameFolders(nodes), WayOut(loss));
  }
  if (lack.silent.empty()) {
    return fmt::format(
        "more folders are missing than the parity covers, so nothing is served or deleted until "
        "these have their own again: {}. {}",
        NameFolders(nodes), WayOut(loss));
  }
  if (!nodes.empty()) awaiting += ". These run without their own folders: " + NameFolders(nodes);
  if (loss == LossAtStake::kNothing) {
    return awaiting +
           ". They are more than the parity covers and may be serving, so they cannot be given up "
           "unless they are named";
  }
  return fmt::format("{}. `sluice recover --accept-loss` goes on without them, and gives up {}",
                     awaiting, InWords(loss));
}

std::string Impasse::WayOut(LossAtStake loss) const {
  return "Mount them, or correct --state-dir. " + HowToAccept(loss);
}

std::string Impasse::HowToAccept(LossAtStake loss) const {
  const std::optional<Timeout>& patience = self_.cluster.accept_loss_after;
  return fmt::format("If they are gone for good, `sluice recover --accept-loss` gives up {}{}",
                     InWords(loss),
                     patience ? fmt::format(", as the cluster does by itself after {:g} s",
                                            std::chrono::duration<double>(*patience).count())
                              : "");
}

std::string Impasse::Heard() const {
  return self_.loop.Now() - heard_at_ <= kAnnouncementLasts ? heard_ : std::string();
}

}  // namespace sluice::node
