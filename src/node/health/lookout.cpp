#include "node/health/lookout.h"

#include "node/health/opinion.h"
#include "node/health/watch_ring.h"
#include "transfer/channel_link.h"

namespace sluice::node {
namespace {

// Every second tick.
constexpr Duration kRoundPeriod = kTickPeriod * 3 / 2;
// An idle cluster should leave its cores alone. A step's first entry ends the idleness.
constexpr Duration kIdleRoundPeriod = 250ms;
constexpr Duration kIdleAfter = 2s;
// After a partition, TCP's own retries can take minutes.
constexpr Duration kRedialPeriod = 1s;
// Each time, the next subject's ping is padded.
constexpr Duration kPaddingPeriod = 250ms;

}  // namespace

// One watched process, with at most one ping under way.
class Lookout::Subject final : transfer::Link::Observer {
 public:
  Subject(const Self& self, const core::NodeInfo& info)
      : loop_(self.loop),
        receipt_{info.id, info.incarnation},
        link_(self.loop, self.cluster.credentials, *this, info.id, info.data) {}

  // `awake` has passed, not counting the time in which this node did not run.
  void Wait(Duration awake) {
    if (!waited_) return;
    opinion.Note(*waited_ += awake, false, loop_.Now());
    if (*waited_ >= kRedialPeriod && redials_.Due(loop_.Now(), kRedialPeriod)) link_.Disconnect();
  }

  void Ask() {
    if (link_.busy()) return;
    waited_ = waited_.value_or(Duration());
    link_.Ask(padded_ ? padded_ping_ : ping_);
  }
  // Its pings are padded until one of those is answered.
  void Pad() { padded_ = true; }

  [[nodiscard]] Receipt receipt() const { return receipt_; }

  Opinion opinion;

 private:
  struct Ping final : transfer::Call {
    Ping(Subject& owner, transfer::Request request) : Call(std::move(request)), subject(owner) {}
    void OnAnswer(const transfer::Answer& answer) override { subject.OnAnswer(*this, answer); }
    Subject& subject;
  };

  // With no answer the wait goes on, and the next round asks again.
  void OnAnswer(const Ping& ping, const transfer::Answer& answer) {
    if (!answer) return;
    if (&ping == &padded_ping_) padded_ = false;
    const Duration waited = std::exchange(waited_, std::nullopt).value_or(Duration());
    const Duration took =
        std::min(answer->round_trip.value_or(transfer::RoundTrip()).whole, waited + kTickPeriod);
    opinion.Note(took, true, loop_.Now());
  }
  void OnReply(NodeId /*node*/) override {}
  void OnFailure(NodeId /*node*/, const std::string& /*why*/) override {}

  io::Loop& loop_;
  Receipt receipt_;
  transfer::ChannelLink link_;
  Ping ping_{*this, wire::DataPing{}};
  Ping padded_ping_{*this, wire::PaddedPing{Bytes(wire::kPingPaddingBytes)}};
  bool padded_ = true;
  std::optional<Duration> waited_;  // Since the first ping that is still unanswered.
  Pace redials_;
};

Lookout::Lookout(const Self& self, const core::Overview& state, Peers& peers, const Feed& feed)
    : self_(self), state_(state), peers_(peers), feed_(feed) {}

Lookout::~Lookout() = default;

void Lookout::Tick(bool votes) {
  const Instant now = self_.loop.Now();
  const Duration elapsed = now - std::exchange(ticked_at_, now).value_or(now);
  ChooseSubjects(votes ? feed_.leader() : kNoNode);
  for (const auto& [node, subject] : subjects_) subject->Wait(std::min(elapsed, kTickPeriod));

  const bool new_round = rounds_.Due(now, RoundPeriod(now));
  if (new_round && paddings_.Due(now, kPaddingPeriod)) PadNextPing();
  std::vector<const Opinion*> others;
  for (const auto& [node, subject] : subjects_) {
    others.clear();
    for (const auto& [other, peer] : subjects_) {
      if (other != node && !state_.nodes[other].dead) others.push_back(&peer->opinion);
    }
    subject->opinion.JudgeSilence(others, now);
    if (!new_round) continue;
    subject->opinion.JudgeSpeed(others);
    subject->Ask();
  }
  Complain(now);
}

bool Lookout::FindsSilent(NodeId node) const {
  const auto subject = subjects_.find(node);
  return subject != subjects_.end() && subject->second->opinion.silent();
}

void Lookout::ChooseSubjects(NodeId leader) {
  const std::tuple occasion(state_.map_version, leader, feed_.shunning().version);
  if (std::exchange(chosen_for_, occasion) == occasion) return;
  std::vector<NodeId> wanted = WatchRing(state_).SubjectsOf(self_.id());
  if (leader < state_.nodes.size() && leader != self_.id()) wanted.push_back(leader);
  std::erase_if(wanted, [this](NodeId node) {
    // A dead node that is still listed as silent may not rejoin until it answers.
    return (state_.nodes[node].dead && !feed_.shunning().Silent(node)) ||
           state_.nodes[node].removed;
  });
  std::erase_if(subjects_, [&](const auto& subject) {
    return std::ranges::count(wanted, subject.first) == 0 ||
           state_.FindNode(subject.second->receipt()) == nullptr;
  });
  for (const NodeId node : wanted) {
    std::unique_ptr<Subject>& subject = subjects_[node];
    if (!subject) subject = std::make_unique<Subject>(self_, state_.nodes[node].info);
  }
}

void Lookout::PadNextPing() {
  auto next = subjects_.upper_bound(last_padded_);
  if (next == subjects_.end()) next = subjects_.begin();
  if (next == subjects_.end()) return;
  last_padded_ = next->first;
  next->second->Pad();
}

Duration Lookout::RoundPeriod(Instant now) {
  const auto doubtful = [](const auto& subject) { return subject.second->opinion.doubtful(); };
  if (std::exchange(seen_index_, state_.index) != state_.index) active_at_ = now;
  const bool idle = now - active_at_ > kIdleAfter && std::ranges::none_of(subjects_, doubtful);
  return idle ? kIdleRoundPeriod : kRoundPeriod;
}

// It goes straight to the leader, since the way up the tree may lead through the sick node.
void Lookout::Complain(Instant now) {
  wire::Complaints complaints;
  std::vector<std::pair<NodeId, bool>> gist;
  for (const auto& [node, subject] : subjects_) {
    const Opinion& opinion = subject->opinion;
    if (!opinion.silent() && !opinion.slow()) continue;
    complaints.all.push_back(
        {subject->receipt(), opinion.silent(), opinion.wait(), opinion.usual()});
    gist.emplace_back(node, opinion.silent());
  }
  if (gist.empty() && told_.empty()) return;
  if (std::exchange(told_in_, feed_.term()) != feed_.term() || gist != told_) reminders_.Reset();
  told_ = std::move(gist);
  if (reminders_.Due(now, kComplaintPeriod)) peers_.Send(feed_.leader(), std::move(complaints));
}

}  // namespace sluice::node
