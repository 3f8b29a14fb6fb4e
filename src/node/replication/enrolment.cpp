#include "node/replication/enrolment.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "core/ledger.h"
#include "core/membership/membership.h"

namespace sluice::node {
namespace {

constexpr Duration kSeekPeriod = 50ms;
constexpr std::size_t kNeighboursAsked = 8;
constexpr Duration kSeekLasts = 3s;

}  // namespace

Enrolment::Enrolment(const Self& self, const core::Overview& state, Peers& peers, Feed& feed,
                     consensus::Member& member, Proposer& proposer, const Keeper& keeper,
                     bool saw_cluster)
    : self_(self),
      state_(state),
      peers_(peers),
      feed_(feed),
      member_(member),
      proposer_(proposer),
      keeper_(keeper),
      saw_cluster_(saw_cluster) {
  for (const auto& [node, address] : self.cluster.Contacts()) contacts_.push_back(node);
  for (const auto& [node, address] : self.cluster.nodes) peers.Learn(node, address);
}

void Enrolment::Receive(NodeId from, wire::Seek seek) {
  feed_.Greet(from);
  for (const NodeId node : seek.unreached) {
    if (auto address = peers_.Learned(node)) peers_.Send(from, wire::Whereabouts{node, *address});
  }
  if (self_.id() != contacts_.front() || !Blank()) return;
  seek.node.id = from;
  seekers_[from] = {std::move(seek), self_.loop.Now()};
  if (seekers_.size() >= contacts_.size() && MayFound()) Found();
}

void Enrolment::Tick() {
  if (!feed_.InTouch()) {
    const Duration period = kSeekPeriod + 500us * self_.cluster.founders.size();
    if (seeks_.Due(self_.loop.Now(), period)) Seek();
    return;
  }
  const core::Node* node = state_.FindNode(self_.receipt());
  if (node != nullptr) enrolled_in_ = state_.era;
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
  return node != nullptr ? node->removed : enrolled_in_ == state_.era;
}

std::string Enrolment::Awaiting() const {
  if (saw_cluster_ && state_.index == 0 && !feed_.InTouch()) {
    return fmt::format(
        "node {} has served before but has no copy of the ledger; start every node, and if none "
        "has a "
        "copy, run `sluice down --discard`",
        self_.id());
  }
  if (self_.id() != contacts_.front() || !Blank() || FoundedBefore()) return "";
  return fmt::format("the cluster starts once all its nodes are running; waiting for node {}",
                     fmt::join(Absent(), ", "));
}

bool Enrolment::Blank() const { return state_.index == 0 && !member_.HasLog() && !saw_cluster_; }

bool Enrolment::Fresh(const Seeker& seeker) const {
  return self_.loop.Now() - seeker.heard_at <= kSeekLasts;
}

bool Enrolment::FoundedBefore() const {
  return feed_.InTouch() ||
         std::ranges::any_of(std::views::values(seekers_), [&](const Seeker& seeker) {
           return Fresh(seeker) && !seeker.seek.blank;
         });
}

std::set<NodeId> Enrolment::Absent() const {
  std::set<NodeId> absent(contacts_.begin(), contacts_.end());
  for (const auto& [node, seeker] : seekers_) {
    if (Fresh(seeker)) absent.erase(node);
  }
  return absent;
}

// A second founding would forget acknowledged data, so it takes the word of every node in the
// cluster file that it has never seen a first.
bool Enrolment::MayFound() const { return !FoundedBefore() && Absent().empty(); }

void Enrolment::Seek() {
  const wire::Seek seek{self_.info, member_.seat().id, Blank(), peers_.TakeUnreached()};
  if (seek.blank) peers_.Send(contacts_.front(), seek);
  // Asking everyone in turn finds a leader at last, but must not connect all nodes to all while a
  // large cluster starts.
  const bool starting = seek.blank && self_.id() < self_.cluster.founders.size();
  const std::size_t choices =
      starting ? std::min(contacts_.size(), kNeighboursAsked) : contacts_.size();
  peers_.Send(contacts_[(self_.id() + 1 + next_to_ask_++ % choices) % contacts_.size()], seek);
}

void Enrolment::Found() {
  const auto founders = std::exchange(seekers_, {});
  std::vector<core::NodeInfo> nodes;
  nodes.reserve(contacts_.size());
  for (const NodeId id : contacts_) nodes.push_back(founders.at(id).seek.node);
  core::State genesis = core::Genesis(self_.cluster.policy, nodes);
  genesis.index = consensus::kGenesisIndex;
  genesis.era = genesis.vouched_since = FirstEra(self_.loop.Random());
  std::vector<consensus::Candidate> candidates;
  candidates.reserve(contacts_.size());
  for (const NodeId id : contacts_) {
    candidates.push_back({{id, founders.at(id).seek.seat}, genesis.nodes[id].domain, true, true});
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
