#include "node/gateway/surveyor.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "consensus/canvass.h"
#include "core/cluster/disk_copies.h"
#include "core/cluster/domains.h"
#include "core/membership/membership.h"
#include "core/recovery/missing_disks.h"
#include "node/absences.h"

namespace sluice::node {
namespace {

constexpr Duration kPollPeriod = 2ms;
constexpr Duration kPauseInAWalk = 1ms;

std::size_t VotersAfterLosses(std::map<NodeId, std::size_t> by_domain, std::size_t losses) {
  for (; losses > 0 && !by_domain.empty(); --losses) {
    by_domain.erase(
        std::ranges::max_element(by_domain, {}, &std::pair<const NodeId, std::size_t>::second));
  }
  std::size_t left = 0;
  for (const auto& [domain, voters] : by_domain) left += voters;
  return left;
}

// A restarted voter's new process has no vote until the leader gives it one.
bool Seated(const wire::Report& report, const decltype(wire::Report::voters)& voters) {
  return std::ranges::count(voters, std::pair(report.node, report.seat)) > 0;
}

// Until a restarted node has joined, the ledger speaks of its last process. And until it has that
// one's vote, it may lack the log. An operator who restarts nodes in turn must wait for both.
bool HasTakenOver(const core::Overview& state, const wire::Report& report,
                  const wire::Report* of_leader) {
  if (state.FindNode({report.node, report.incarnation}) == nullptr) return false;
  return of_leader == nullptr || Seated(report, of_leader->voters) ||
         std::ranges::count(std::views::keys(of_leader->voters), report.node) == 0;
}

std::string TroubleOf(const wire::Report& report) {
  return report.folder_trouble.empty() ? report.memory_trouble : report.folder_trouble;
}

}  // namespace

Surveyor::Surveyor(const Self& self, const core::State& state, Peers& peers, const Feed& feed,
                   Proposer& proposer, ReplyRoom& replies)
    : self_(self),
      state_(state),
      steps_(state),
      peers_(peers),
      feed_(feed),
      proposer_(proposer),
      replies_(replies) {}

io::Coroutine<wire::Reply::What> Surveyor::Serve(Instant deadline, wire::Survey request,
                                                 std::optional<wire::AcceptLoss> accepted) {
  const Timeouts timeouts(state_);
  io::Signal<bool> synced;
  if (feed_.InTouch()) {
    // A caller that names nodes has found a salvage waiting, and has spoken only of that.
    if (state_.withheld && accepted && accepted->nodes.empty())
      proposer_.Propose(core::GiveUpWithheld{});
    proposer_.Propose(core::Barrier{}, [set = synced.Setter()](const auto&) { set(true); });
  }
  self_.loop.After(feed_.InTouch() ? 2 * timeouts.survey : 0s,
                   [set = synced.Setter()] { set(false); });
  const bool has_quorum = co_await synced;

  const auto reports = std::make_shared<Reports>();
  std::erase_if(surveys_, [](const auto& survey) { return survey.second.expired(); });
  Silences silences{.end_the_wait = request.hasty};
  const std::uint64_t survey = ++serial_;
  surveys_[survey] = reports;
  if (has_quorum && !feed_.tree().flat()) {
    peers_.Send(feed_.leader(), wire::Probe{self_.id(), survey, true});
    co_await Await(*reports, silences, timeouts.relayed_survey);
  }
  // On a crowded link a healthy node's answer can take seconds, or go with a replaced connection.
  // Without a quorum no answer would change the verdict, and the client has other nodes to try.
  const Instant now = self_.loop.Now();
  const Instant give_up = has_quorum ? std::min(deadline, now + timeouts.dead) : now;
  for (Duration round = timeouts.survey; round > 0s;
       round = std::min(timeouts.survey, give_up - self_.loop.Now())) {
    AskTheRest(*reports, survey);
    const bool all_in = co_await Await(*reports, silences, round);
    if (all_in) break;
  }
  if (!has_quorum && accepted) PassOnConsent(*reports, *accepted);
  if (has_quorum && accepted) PassOnConsentToMemory(*reports, *accepted);
  auto answering =
      AnswerInTurn(std::make_shared<const Survey>(Survey{survey, has_quorum, reports}));
  co_return co_await answering;
}

bool Surveyor::Survey::Answers(const Survey& other) const {
  return serial >= other.serial && has_quorum == other.has_quorum &&
         std::ranges::equal(std::views::keys(*reports), std::views::keys(*other.reports));
}

io::Coroutine<wire::Reply::What> Surveyor::AnswerInTurn(std::shared_ptr<const Survey> own) {
  std::shared_ptr<Queue> queue = queue_.lock();
  if (!queue) queue_ = queue = std::make_shared<Queue>();
  std::erase_if(queue->waiting, [](const auto& entry) { return entry.second.expired(); });
  queue->waiting[own->serial] = own;
  auto entering = replies_.Enter(steps_.LinesOfStatus());
  const ReplyRoom::Turn turn = co_await entering;
  queue->waiting.erase(own->serial);
  if (!turn) {
    auto summing = StatusFrom(*own);
    co_return co_await summing;
  }
  if (!queue->status || !queue->answered.Answers(*own)) {
    queue->status.reset();
    queue->answered = *own;
    for (const auto& [serial, waiting] : queue->waiting) {
      const std::shared_ptr<const Survey> later = waiting.lock();
      if (later && later->Answers(queue->answered)) queue->answered = *later;
    }
    auto summing = StatusFrom(queue->answered);
    queue->status = co_await summing;
  }
  if (!queue->waiting.empty()) co_return queue->status.value();
  co_return std::exchange(queue->status, std::nullopt).value();
}

io::Coroutine<ClusterStatus> Surveyor::StatusFrom(Survey survey) {
  const bool has_quorum = survey.has_quorum;
  const std::shared_ptr<const Reports> reports = survey.reports;
  ClusterStatus status = Summarise(*reports, has_quorum);
  const bool all_sound = std::ranges::all_of(std::views::values(*reports), &wire::Report::sound) &&
                         state_.on_disk >= state_.rearranged_at;
  Absences absences = steps_.NoteAbsences(status, Serving(*reports));
  absences.DoubtPlacements(all_sound);
  while (!absences.Settle(kPlacedPerHeld * self_.upkeep.fragments_a_turn)) {
    auto woken = io::Sleep(self_.loop, kPauseInAWalk);
    co_await woken;
  }
  if (has_quorum && !state_.withheld) NoteUnseenMemory(*reports, status);
  if (has_quorum && !status.is_protected && status.host_exposure.empty())
    status.host_exposure = WhyUnprotected(*reports, status);
  co_return status;
}

void Surveyor::Receive(wire::Report report) {
  const auto survey = surveys_.find(report.probe.survey);
  if (survey == surveys_.end()) return;
  if (const auto reports = survey->second.lock())
    (*reports)[NodeId{report.node}] = std::move(report);
}

std::set<NodeId> Surveyor::Unlisted() const {
  std::set<NodeId> nodes = state_.index == 0 ? peers_.Acquaintances() : std::set<NodeId>();
  nodes.erase(nodes.begin(), nodes.lower_bound(self_.cluster.founders.size()));
  return nodes;
}

void Surveyor::PassOnConsent(const Reports& reports, const wire::AcceptLoss& accepted) {
  for (const auto& [node, report] : reports) {
    // One that misses most nodes does not say which, so the names go to all.
    const bool is_meant =
        !report.missing.empty() && std::ranges::includes(accepted.nodes, report.missing);
    if (!is_meant && accepted.gone.empty()) continue;
    peers_.Send(node, wire::Consent{report.incarnation, report.as_of, accepted.nodes,
                                    accepted.at_most, accepted.gone});
  }
}

// It names the node alone, and has no `as_of`, so it cannot pass for consent to a salvage.
void Surveyor::PassOnConsentToMemory(const Reports& reports, const wire::AcceptLoss& accepted) {
  if (accepted.at_most == LossAtStake::kNothing || !accepted.gone.empty()) return;
  for (const auto& [node, report] : reports) {
    if (report.awaits_memory && accepted.nodes.contains(node))
      peers_.Send(node, wire::Consent{report.incarnation, 0, {node}});
  }
}

void Surveyor::NoteUnseenMemory(const Reports& reports, ClusterStatus& status) {
  std::set<NodeId> awaited;
  for (const BufferStatus& step : status.buffers) {
    for (const NodeId node : step.absent_nodes) {
      if (step.stranded && reports.contains(node) && reports.at(node).awaits_memory)
        awaited.insert(node);
    }
  }
  if (awaited.empty()) return;
  status.missing_nodes.assign(awaited.begin(), awaited.end());
  status.loss_at_stake = LossAtStake::kStepsInMemory;
  status.awaiting = fmt::format(
      "the memory folders of {} are on other file systems than before, and some steps need them. "
      "Give each container its earlier /dev/shm, or correct --memory-dir. If they are gone for "
      "good, `sluice recover --accept-loss` gives up those steps",
      consensus::NameNodes({awaited.begin(), awaited.end()}));
}

// Only what no node's line shows.
std::string Surveyor::WhyUnprotected(const Reports& reports, const ClusterStatus& status) const {
  for (const BufferStatus& step : status.buffers) {
    if (step.state == BufferState::kLost && !IsOnlyKept(step)) {
      return fmt::format("step {} of {} is lost, until it is released, aborted or rewound",
                         step.step, Quoted(step.stream));
    }
  }
  const auto shows_trouble = [](const NodeStatus& node) {
    return node.state != NodeState::kDead &&
           (!node.up || node.state != NodeState::kUp || !node.folder_trouble.empty());
  };
  if (std::ranges::any_of(status.nodes, shows_trouble)) return {};
  if (state_.policy.parity == 0) return "the cluster has no parity";
  for (const BufferStatus& step : status.buffers) {
    for (const NodeId id : step.absent_nodes) {
      if (!state_.nodes[id].dead && !state_.nodes[id].removed) continue;
      return fmt::format(
          "step {} of {} has a part on node {}, which is {}, and repair needs a host with room "
          "outside its stripe; if this lasts, release the step or add a host",
          step.step, Quoted(step.stream), id, StateName(state_.nodes[id].state()));
    }
  }
  if (!QuorumOutlasts(reports, &core::Node::domain, core::LossesCovered(state_))) {
    return fmt::format(
        "too few of the ledger's voters would be left; if this lasts, start the nodes that are "
        "dead, or add a host{}",
        state_.by_racks ? " to the smallest rack" : "");
  }
  for (const auto& [id, report] : reports) {
    if (!report.sound) return fmt::format("node {} is still checking or moving fragments", id);
  }
  return "the last change of nodes has yet to reach enough disks";
}

void Surveyor::AskTheRest(const Reports& reports, std::uint64_t survey) {
  const std::size_t nodes = std::max(state_.nodes.size(), self_.cluster.founders.size());
  for (NodeId node = 0; node < nodes; ++node) {
    const bool removed = node < state_.nodes.size() && core::HasLeft(state_, state_.nodes[node]);
    if (!removed && !reports.contains(node)) peers_.Send(node, wire::Probe{self_.id(), survey});
  }
  for (const NodeId node : Unlisted()) {
    if (!reports.contains(node)) peers_.Send(node, wire::Probe{self_.id(), survey});
  }
}

io::Coroutine<bool> Surveyor::Await(const Reports& reports, Silences& silences, Duration patience) {
  const Instant asked_at = self_.loop.Now();
  for (NoteSilences(silences); !AllIn(reports, silences, asked_at); NoteSilences(silences)) {
    if (self_.loop.Now() - asked_at >= patience) co_return false;
    auto woken = io::Sleep(self_.loop, kPollPeriod);
    co_await woken;
  }
  co_return true;
}

void Surveyor::NoteSilences(Silences& silences) const {
  std::erase_if(silences.since,
                [&](const auto& entry) { return !feed_.shunning().Silent(entry.first); });
  for (const wire::Verdict& verdict : feed_.shunning().verdicts) {
    if (verdict.ailment == Ailment::kSilent)
      silences.since.try_emplace(verdict.node.node, self_.loop.Now());
  }
}

bool Surveyor::AllIn(const Reports& reports, const Silences& silences, Instant asked_at) const {
  const Duration patience = Timeouts(state_).survey_of_silent;
  const std::size_t nodes = state_.index > 0 ? state_.nodes.size() : self_.cluster.founders.size();
  for (NodeId node = 0; node < nodes; ++node) {
    const bool gone = state_.index > 0 && (state_.nodes[node].dead || state_.nodes[node].removed);
    const auto silence = silences.since.find(node);
    const bool silent = silence != silences.since.end();
    const bool may_answer = reports.contains(node) ? silent : !peers_.BrokeSince(node, asked_at);
    // The verdict outlasts a short silence, so one that has answered is given time to lose it.
    const Duration limit = patience + (reports.contains(node) ? kComplaintLasts : 0s);
    const bool given_up =
        silences.end_the_wait && silent && self_.loop.Now() - silence->second >= limit;
    const bool unsettled = may_answer && !given_up;
    if (!gone && unsettled) return false;
    // With no leader nobody can rejoin, so one that is listed as dead may coordinate a salvage.
    const bool may_be_back = gone && !state_.nodes[node].removed && !feed_.InTouch();
    if (may_be_back && !reports.contains(node) && (node == self_.id() || peers_.Reaches(node)))
      return false;
  }
  return std::ranges::all_of(Unlisted(), [&](NodeId node) {
    return reports.contains(node) || peers_.FailedSince(node, asked_at);
  });
}

std::vector<bool> Surveyor::Serving(const Reports& reports) const {
  std::vector<bool> serving(state_.nodes.size());
  for (const auto& [id, report] : reports) {
    const core::Node* node = state_.FindNode({id, report.incarnation});
    if (node == nullptr) continue;
    serving[id] = report.whole && report.folder_trouble.empty() && !node->dead && !node->removed &&
                  !node->recovering && !feed_.shunning().Silent(id);
  }
  return serving;
}

bool Surveyor::Protected(const Reports& reports, const std::vector<bool>& serving) const {
  if (state_.on_disk < state_.rearranged_at) return false;
  for (const core::Node& node : state_.nodes) {
    if (node.dead || node.removed) {
      if (node.stored_bytes > 0) return false;
      continue;
    }
    const NodeId id = node.info.id;
    if (!serving[id] || !reports.at(id).sound || !core::Listed(state_, node)) return false;
    if (!reports.at(id).memory_trouble.empty()) return false;
  }
  return state_.policy.parity > 0 &&
         QuorumOutlasts(reports, &core::Node::domain, core::LossesCovered(state_));
}

bool Surveyor::QuorumOutlasts(const Reports& reports, NodeId core::Node::*unit,
                              std::size_t losses) const {
  const auto leader = reports.find(feed_.leader());
  if (leader == reports.end()) return false;
  const auto& voters = leader->second.voters;
  std::map<NodeId, std::size_t> seated;  // By unit.
  for (const auto& [node, report] : reports) {
    if (node < state_.nodes.size() && Seated(report, voters)) ++seated[state_.nodes[node].*unit];
  }
  return VotersAfterLosses(std::move(seated), losses) > voters.size() / 2;
}

// A folder that every reboot empties has spent the parity before any disk is lost.
void Surveyor::DoubtDurability(const Reports& reports, ClusterStatus& status) const {
  std::set<NodeId> troubled;
  for (const auto& [node, report] : reports) {
    if (!report.folder_trouble.empty() || report.ledger_copy_fails) troubled.insert(node);
  }
  std::set<NodeId> unsure = troubled;
  for (const core::Node& node : state_.nodes) {
    if (!node.removed && !node.dead && !reports.contains(node.info.id)) unsure.insert(node.info.id);
  }
  if (!unsure.empty() && state_.flash_spread != 0 && status.not_durable.empty()) {
    status.not_durable = core::WhyNoDiskIsSpare(state_, unsure);
    if (!status.not_durable.empty() && !troubled.empty()) {
      status.not_durable +=
          fmt::format(", or mend its disk: see the log of node {}", fmt::join(troubled, ", "));
    }
  }
  for (const auto& [node, report] : std::views::reverse(reports)) {
    if (report.folder_in_memory.empty() || state_.flash_spread == 0) continue;
    status.not_durable = fmt::format(
        "{} of node {} is in memory or on an overlay, which a reboot may empty; put it on a disk, "
        "or in a container on a volume",
        Quoted(report.folder_in_memory), node);
  }
  if (status.not_durable.empty()) return;
  for (BufferStatus& step : status.buffers) step.durable = false;
}

ClusterStatus Surveyor::Summarise(const Reports& reports, bool has_quorum) const {
  ClusterStatus status = steps_.Describe();
  status.has_quorum = has_quorum;
  feed_.shunning().Mark(status);
  const std::vector<bool> serving = Serving(reports);
  status.is_protected = has_quorum && status.host_exposure.empty() && Protected(reports, serving) &&
                        std::ranges::none_of(status.buffers, [](const BufferStatus& step) {
                          return step.state == BufferState::kLost && !IsOnlyKept(step);
                        });
  status.is_rack_protected = status.is_protected && state_.by_racks &&
                             status.rack_exposure.empty() &&
                             QuorumOutlasts(reports, &core::Node::rack, 1);
  const auto leader = has_quorum ? reports.find(feed_.leader()) : reports.end();
  std::map<NodeId, std::string> network_troubles;
  for (const auto& [node, report] : reports) {
    network_troubles.insert(report.network_troubles.begin(), report.network_troubles.end());
  }
  DoubtDurability(reports, status);
  for (const auto& [node, words] : network_troubles) status.network_troubles.push_back(words);
  for (NodeStatus& node : status.nodes) {
    const auto report = reports.find(node.id);
    node.up = report != reports.end();
    if (node.up) {
      node.usage = report->second.usage;
      node.folder_trouble = TroubleOf(report->second);
      const wire::Report* of_leader = leader != reports.end() ? &leader->second : nullptr;
      if (node.state == NodeState::kUp && !HasTakenOver(state_, report->second, of_leader)) {
        node.state = NodeState::kRecovering;
      }
    }
    if (leader == reports.end()) continue;
    node.leader = node.id == leader->first;
    const auto& voters = leader->second.voters;
    node.voter = node.up ? Seated(report->second, voters)
                         : std::ranges::count(std::views::keys(voters), node.id) > 0;
  }
  std::set<NodeId> foreigners;
  for (const auto& [node, report] : reports) {
    foreigners.insert(report.foreigners.begin(), report.foreigners.end());
  }
  status.foreign_nodes.assign(foreigners.begin(), foreigners.end());
  if (has_quorum) return status;
  status.missing_nodes.clear();
  status.awaiting =
      fmt::format("node {} reaches no leader, and no voter that has its log", self_.id());
  const auto explained = std::ranges::max_element(reports, {}, [](const auto& report) {
    return std::pair(!report.second.missing.empty(), !report.second.awaiting.empty());
  });
  if (explained == reports.end() || explained->second.awaiting.empty()) return status;
  status.awaiting = explained->second.awaiting;
  status.loss_at_stake = explained->second.loss_at_stake;
  status.missing_nodes.assign(explained->second.missing.begin(), explained->second.missing.end());
  return status;
}

}  // namespace sluice::node
