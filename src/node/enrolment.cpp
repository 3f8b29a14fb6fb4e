#include "node/enrolment.h"

#include <spdlog/spdlog.h>

#include "core/ledger.h"
#include "core/membership.h"

namespace sluice::node {
namespace {

constexpr NodeId kFirstFounder = 0;
constexpr Duration kSeekPeriod = 50ms;
constexpr std::size_t kNeighboursAsked = 8;
constexpr Duration kSeekLasts = 3s;

}  // namespace

Enrolment::Enrolment(const Self& self, const core::State& state, Peers& peers, Feed& feed,
                     consensus::Member& member, Proposer& proposer, const Keeper& keeper,
                     bool holds_fragments)
    : self_(self),
      state_(state),
      peers_(peers),
      feed_(feed),
      member_(member),
      proposer_(proposer),
      keeper_(keeper),
      holds_fragments_(holds_fragments) {}

void Enrolment::Receive(NodeId from, wire::Seek seek) {
  feed_.Greet(from);
  if (self_.id() != kFirstFounder || !Blank() || from >= self_.cluster.founders.size()) return;
  seek.node.id = from;
  founders_[from] = {std::move(seek), self_.loop.Now()};
  if (founders_.size() == self_.cluster.founders.size() && AbsentFounders().empty()) Found();
}

void Enrolment::Tick() {
  if (!feed_.InTouch()) {
    const Duration period = kSeekPeriod + 500us * self_.cluster.founders.size();
    if (seeks_.Due(self_.loop.Now(), period)) Seek();
    return;
  }
  const core::Node* node = state_.FindNode(self_.receipt());
  was_enrolled_ = was_enrolled_ || node != nullptr;
  if (proposing_ || !feed_.Current() || Dismissed()) return;
  if (node == nullptr || node->dead) {
    const bool known = self_.id() < state_.nodes.size();
    Propose(
        core::Join{self_.info, known ? state_.nodes[self_.id()].info.incarnation : Incarnation{}});
  } else if (node->recovering && keeper_.Whole()) {
    Propose(core::Recovered{self_.receipt()});
  }
}

bool Enrolment::Dismissed() const {
  const core::Node* node = state_.FindNode(self_.receipt());
  return node != nullptr ? node->removed : was_enrolled_;
}

std::string Enrolment::Awaiting() const {
  if (self_.id() != kFirstFounder || !Blank()) return "";
  return fmt::format(
      "the cluster starts once all its nodes are running and empty; waiting for node {}",
      fmt::join(AbsentFounders(), ", "));
}

bool Enrolment::Blank() const {
  return state_.index == 0 && !member_.HasLog() && !holds_fragments_;
}

// A second founding would forget acknowledged data, so it takes every founder's word that it has
// never seen a first.
std::vector<NodeId> Enrolment::AbsentFounders() const {
  std::vector<NodeId> absent;
  for (NodeId node = 0; node < self_.cluster.founders.size(); ++node) {
    const auto heard = founders_.find(node);
    if (heard == founders_.end() || !heard->second.first.blank ||
        self_.loop.Now() - heard->second.second > kSeekLasts) {
      absent.push_back(node);
    }
  }
  return absent;
}

void Enrolment::Seek() {
  const wire::Seek seek{self_.info, member_.seat().id, Blank()};
  if (seek.blank) peers_.Send(kFirstFounder, seek);
  // Asking everyone in turn finds a leader at last, but must not connect all nodes to all while a
  // large cluster starts.
  const std::size_t founders = self_.cluster.founders.size();
  const bool starting = seek.blank && self_.id() < founders;
  const std::size_t choices = starting ? std::min(founders, kNeighboursAsked) : founders;
  peers_.Send((self_.id() + 1 + next_to_ask_++ % choices) % founders, seek);
}

void Enrolment::Found() {
  std::vector<core::NodeInfo> nodes;
  for (const auto& [id, heard] : founders_) nodes.push_back(heard.first.node);
  core::State genesis = core::Genesis(self_.cluster.policy, nodes);
  genesis.index = consensus::kGenesisIndex;
  std::vector<consensus::Candidate> candidates;
  for (const auto& [id, heard] : std::exchange(founders_, {})) {
    candidates.push_back({{id, heard.first.seat}, genesis.nodes[id].domain, true, true});
  }
  spdlog::info("founding a cluster of {} nodes", nodes.size());
  member_.Found(consensus::ChooseVoters(candidates), core::Ledger(std::move(genesis)).Snapshot(),
                self_.loop.Now());
}

void Enrolment::Propose(core::Command command) {
  proposing_ = true;
  proposer_.Propose(std::move(command), [this](const core::Outcome&) { proposing_ = false; });
}

}  // namespace sluice::node
