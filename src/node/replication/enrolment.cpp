#include "node/replication/enrolment.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/rack_names.h"
#include "base/text.h"
#include "core/cluster/voter_sites.h"
#include "core/ledger.h"
#include "core/membership/membership.h"
#include "core/recovery/lineage.h"

namespace sluice::node {
namespace {

constexpr Duration kSeekPeriod = 50ms;
constexpr std::size_t kNeighboursAsked = 8;
constexpr Duration kSeekLasts = 3s;
// Before a founding, nodes that the cluster file does not list get this long to call,
constexpr Duration kCallPeriod = 250ms;
constexpr Duration kHearOutStrangers = 4 * kCallPeriod;
// or if there was an earlier one, long enough to give up their connections to a vanished host.
constexpr Duration kHearOutSurvivors = 5s;

}  // namespace

Enrolment::Enrolment(const Self& self, const core::Overview& state, Peers& peers, Feed& feed,
                     consensus::Member& member, Proposer& proposer, const Keeper& keeper,
                     const Impasse& impasse, Past past, bool has_fragments)
    : self_(self),
      state_(state),
      peers_(peers),
      feed_(feed),
      member_(member),
      proposer_(proposer),
      keeper_(keeper),
      impasse_(impasse),
      past_(std::move(past)),
      saw_cluster_(past_.has_left || has_fragments),
      unattested_(core::LandmarkOf(state)) {
  for (const auto& [node, address] : self.cluster.Contacts()) contacts_.push_back(node);
  for (const auto& [node, address] : self.cluster.nodes) peers.Learn(node, address);
  for (const auto& [node, address] : self.cluster.spares.nodes) peers.Overhear(node, address);
}

void Enrolment::Receive(NodeId from, wire::Seek seek) {
  feed_.Greet(from);
  for (const NodeId node : seek.unreached) {
    if (auto address = peers_.Learned(node)) peers_.Send(from, wire::Whereabouts{node, *address});
  }
  if (self_.id() != contacts_.front() || !Blank()) return;
  seek.node.id = from;
  seekers_[from] = {std::move(seek), self_.loop.Now()};
  if (seekers_.size() >= contacts_.size()) ConsiderFounding();
}

void Enrolment::Tick(bool may_join) {
  if (const std::optional<Address>& holder = peers_.id_taken_by()) {
    refusal_ = {Code::kConflict,
                fmt::format("node {} is already running, at {}: give this one another --id, or "
                            "stop that one",
                            self_.id(), Escaped(FormatAddress(*holder)))};
  }
  MeetForeigners();
  if (!feed_.InTouch()) {
    if (!unattested_) unattested_ = core::LandmarkOf(state_);
    const Duration period = kSeekPeriod + 500us * self_.cluster.founders.size();
    if (seeks_.Due(self_.loop.Now(), period)) Seek();
    return;
  }
  all_blank_since_.reset();
  Attest();
  if (feed_.leader() == self_.id()) CallOnStrays();
  const core::Node* node = state_.FindNode(self_.receipt());
  if (node != nullptr) enrolled_in_ = state_.era;
  if (proposing_ || !may_join || !feed_.Current() || Dismissed()) return;
  if (node != nullptr && node->removed) return;
  // It was declared dead though it can talk, because nobody can reach its data.
  if (node != nullptr && node->dead && feed_.shunning().Silent(self_.id())) return;
  if (node == nullptr || node->dead) {
    Join();
  } else if (node->recovering && keeper_.Whole()) {
    Propose(core::Recovered{self_.receipt()});
  }
}

void Enrolment::Join() {
  const core::NodeInfo& own = self_.info;
  const core::Node holder = own.id < state_.nodes.size() ? state_.nodes[own.id] : core::Node();
  if (core::IsStranger(holder, own.incarnation, own.control, own.disk)) return;
  Propose(core::Join{own, holder.info.incarnation});
}

bool Enrolment::Dismissed() const {
  if (refusal_) return true;
  const core::Node* node = state_.FindNode(self_.receipt());
  return node != nullptr ? core::HasLeft(state_, *node) : enrolled_in_ == state_.era;
}

std::string Enrolment::Awaiting() const {
  if (saw_cluster_ && state_.index == 0 && !feed_.InTouch()) {
    return fmt::format(
        "{} has served before but has no copy of the ledger; start every node with its own "
        "folder, and if none has a copy, run `sluice down --discard`",
        NameFolders({self_.info}));
  }
  if (self_.id() != contacts_.front() || !Blank() || FoundedBefore()) return "";
  if (std::string why = WhyTooFewRacks(); !why.empty()) return why;
  if (const consensus::Lack lack = Lacking(); !lack.empty()) {
    std::vector<core::NodeInfo> nodes;
    for (const NodeId node : lack.disks) {
      if (!lack.silent.contains(node)) nodes.push_back(seekers_.at(node).seek.node);
    }
    return fmt::format(
        "{}, and no node has its ledger, so it is not founded anew until these have their own "
        "folders again: {}. {}",
        Recalled().empty() && CannotTell()
            ? "the cluster file's folder is read-only or full, so nothing shows whether the "
              "cluster has run before (if it is new, let nodes write there and restart them, or "
              "run `sluice recover --accept-loss` and then `sluice forget`)"
            : "the cluster has run before",
        NameFolders(nodes),
        lack.silent.empty()
            ? impasse_.WayOut(LossAtStake::kEveryStep)
            : fmt::format("Node {} had joined it, and may have the ledger: start it. Or `sluice "
                          "recover --accept-loss` gives up every step",
                          fmt::join(lack.silent, ", ")));
  }
  if (Absent().empty()) return "the listed nodes are empty, and give others a moment to speak";
  return fmt::format("the cluster starts once all its nodes are running; waiting for node {}",
                     fmt::join(Absent(), ", "));
}

consensus::Lack Enrolment::Lacking() const {
  if (self_.id() != contacts_.front() || !Blank() || FoundedBefore() || !Absent().empty())
    return {};
  const bool has_run = !Recalled().empty() || CannotTell();
  consensus::Lack lack{.silent = SilentJoiners()};
  lack.disks = lack.silent;
  for (const NodeId node : contacts_) {
    if (has_run || seekers_.at(node).seek.node.disk == core::kNoDisk) lack.disks.insert(node);
  }
  return lack;
}

std::string Enrolment::DescribeForeigners() const {
  return fmt::format(
      "node {} has the ledger of founding {:016x}, and is kept apart from the nodes of another "
      "({}), "
      "so that neither's steps are deleted: stop the nodes of one, clear them with `sluice down`, "
      "and start them again",
      self_.id(), state_.founding(), fmt::join(std::views::keys(peers_.foreigners()), ", "));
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

std::set<FoundingId> Enrolment::Recalled() const {
  std::set<FoundingId> foundings;
  for (const Seeker& seeker : std::views::values(seekers_)) {
    foundings.insert(seeker.seek.recalls.begin(), seeker.seek.recalls.end());
  }
  const wire::SpareContacts& spares = self_.cluster.spares;
  if (!spares.nodes.empty() && !past_.is_new_job) foundings.insert(spares.founding);
  std::erase_if(foundings, std::bind_front(&Enrolment::HasEnded, this));
  return foundings;
}

// One node's word is not enough, since the others may have gone on.
bool Enrolment::HasEnded(FoundingId founding) const {
  return std::ranges::all_of(
      contacts_, [&](NodeId node) { return seekers_.at(node).seek.ended.founding == founding; });
}

std::set<NodeId> Enrolment::SilentJoiners() const {
  std::set<NodeId> silent;
  for (const FoundingId founding : Recalled()) {
    if (past_.is_new_job || !past_.unlisted.contains(founding)) continue;
    for (const NodeId node : std::views::keys(past_.unlisted.at(founding))) {
      if (!seekers_.contains(node) || !Fresh(seekers_.at(node))) silent.insert(node);
    }
  }
  return silent;
}

bool Enrolment::CannotTell() const {
  return std::ranges::none_of(contacts_,
                              [&](NodeId node) { return seekers_.at(node).seek.would_recall; });
}

// A second founding would forget acknowledged data, so it takes the word of every node in the
// cluster file that it has nothing of a first, and the silence of all others. If a first is known
// of, its folders may only be unmounted, so it takes consent too.
void Enrolment::ConsiderFounding() {
  if (FoundedBefore() || !Absent().empty()) return all_blank_since_.reset();
  const Instant now = self_.loop.Now();
  all_blank_since_ = all_blank_since_.value_or(now);
  const Duration unrecalled = past_.known ? 0s : kHearOutStrangers;
  if (now - *all_blank_since_ < (Recalled().empty() ? unrecalled : kHearOutSurvivors)) return;
  if (const std::string why = WhyTooFewRacks(); !why.empty()) {
    if (warnings_.Due(now, kWarningPeriod)) spdlog::error("{}", why);
    return;
  }
  if (const consensus::Lack lack = Lacking(); lack.empty() || impasse_.Accepts(lack)) Found();
}

void Enrolment::Seek() {
  const wire::Seek seek{
      self_.info,      member_.seat().id, Blank(),           peers_.TakeUnreached(),
      past_.foundings, past_.ended,       past_.would_recall};
  if (seek.blank) peers_.Send(contacts_.front(), seek);
  // Asking everyone in turn finds a leader at last, but must not connect all nodes to all while a
  // large cluster starts.
  const bool starting = seek.blank && self_.id() < self_.cluster.founders.size();
  const std::size_t choices =
      starting ? std::min(contacts_.size(), kNeighboursAsked) : contacts_.size();
  if (const wire::NodeAddresses& spares = self_.cluster.spares.nodes; !spares.empty()) {
    const auto turn = static_cast<std::ptrdiff_t>(next_to_ask_ % spares.size());
    peers_.Send(std::next(spares.begin(), turn)->first, seek);
  }
  peers_.Send(contacts_[(self_.id() + 1 + next_to_ask_++ % choices) % contacts_.size()], seek);
}

// An old copy of the cluster file still lists the nodes that have left, and its first would found.
// And the silent nodes that an accepted loss did without may be serving.
void Enrolment::CallOnStrays() {
  if (!calls_.Due(self_.loop.Now(), kCallPeriod)) return;
  for (const core::Node& node : std::views::take_while(state_.nodes, &core::Node::removed)) {
    feed_.Greet(node.info.id);
  }
  if (state_.given_up.empty()) return;
  for (const core::Node& node : state_.nodes) {
    if (node.dead && node.info.disk == core::kNoDisk) feed_.Greet(node.info.id);
  }
}

// The others may have gone on from older folders meanwhile, and this node alone may know.
void Enrolment::Attest() {
  const std::optional<core::Landmark> seen = std::exchange(unattested_, std::nullopt);
  if (seen && seen->index != 0) proposer_.Propose(core::Attest{*seen, /*by_node=*/true});
}

void Enrolment::MeetForeigners() {
  if (peers_.foreigners().empty()) return;
  if (warnings_.Due(self_.loop.Now(), kWarningPeriod)) spdlog::error("{}", DescribeForeigners());
  for (const auto& [node, foreigner] : peers_.foreigners()) {
    const FoundingId founding = foreigner.origin.founding;
    if (foreigner.origin.used && !proposing_ && feed_.Current() && !state_.IsOrSucceeds(founding) &&
        !state_.other_foundings.contains(founding)) {
      Propose(core::MeetFounding{founding});
    }
  }
}

std::string Enrolment::WhyTooFewRacks() const {
  if (!self_.cluster.policy.survive_rack || !Absent().empty()) return "";
  std::set<std::string> names;
  for (const NodeId id : contacts_) {
    names.insert(Quoted(RackKey(seekers_.at(id).seek.node.rack)));
    if (names.size() == kMinRacks) return "";
  }
  return fmt::format(
      "--survive rack needs hosts in three racks, and they are only in {}: start the nodes with "
      "their --rack, or found the cluster without that option",
      fmt::join(names, " and "));
}

void Enrolment::Found() {
  std::set<FoundingId> earlier = Recalled();
  const bool may_lack_streams =
      !earlier.empty() || CannotTell() || std::ranges::any_of(contacts_, [&](NodeId node) {
        return seekers_.at(node).seek.ended.discarded_steps;
      });
  const auto founders = std::exchange(seekers_, {});
  std::vector<core::NodeInfo> nodes;
  nodes.reserve(contacts_.size());
  for (const NodeId id : contacts_) nodes.push_back(founders.at(id).seek.node);
  core::State genesis = core::Genesis(self_.cluster.policy, nodes);
  genesis.index = consensus::kGenesisIndex;
  genesis.era = genesis.vouched_since = FirstEra(self_.loop.Random());
  genesis.founded_as = NewFounding(self_.loop.Random());
  genesis.may_lack_streams = may_lack_streams;
  genesis.other_foundings = std::move(earlier);
  std::vector<consensus::Candidate> candidates;
  candidates.reserve(contacts_.size());
  const core::VoterSites sites = core::SitesForVoters(genesis);
  for (const NodeId id : contacts_) {
    candidates.push_back({.seat = {id, founders.at(id).seek.seat},
                          .domain = sites.places[id].domain,
                          .fit = true,
                          .responsive = true,
                          .group = sites.places[id].group});
  }
  spdlog::info("founding a cluster of {} nodes", nodes.size());
  if (genesis.may_lack_streams) {
    spdlog::error("no node has a copy of the ledger, so every step from before is lost");
  }
  member_.Found(consensus::ChooseVoters(candidates), core::Ledger(std::move(genesis)).Snapshot(),
                self_.loop.Now());
}

void Enrolment::Propose(core::Command command) {
  proposing_ = true;
  proposer_.Propose(std::move(command), [this](const core::Outcome& outcome) {
    proposing_ = false;
    if (outcome.error && outcome.error->code == Code::kTooLarge) refusal_ = outcome.error;
  });
}

}  // namespace sluice::node
