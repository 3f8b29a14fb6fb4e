#include "node/health/lookout.h"

#include <spdlog/spdlog.h>

#include <list>

#include "base/recent_peak.h"
#include "io/ways.h"
#include "node/health/opinion.h"
#include "node/health/watch_ring.h"
#include "transfer/links/channel_link.h"

namespace sluice::node {
namespace {

// Every second tick.
constexpr Duration kRoundPeriod = kTickPeriod * 3 / 2;
// An idle cluster should leave its cores alone. A step's first entry ends the idleness.
constexpr Duration kIdleRoundPeriod = 250ms;
constexpr Duration kIdleAfter = 2s;
// After a partition, TCP's own retries can take minutes.
constexpr Duration kRedialPeriod = 1s;
constexpr int kSlowAnswerMargin = 3;
// Each time, the next subject's ping is padded.
constexpr Duration kPaddingPeriod = 250ms;
constexpr Duration kReportAfter = 3s;

}  // namespace

// One watched process, with at most one ping under way on each way to it. The first answer counts,
// so a node is not blamed for one of its cards, or for one of this host's.
class Lookout::Subject {
 public:
  Subject(const Self& self, const core::NodeInfo& info)
      : loop_(self.loop), receipt_{info.id, info.incarnation} {
    for (io::Way& way : io::WaysTo(loop_, info.data, info.cards)) {
      lines_.emplace_back(*this, self.cluster.credentials, std::move(way));
    }
  }

  // `awake` has passed, not counting the time in which this node did not run.
  void Wait(Duration awake) {
    if (waited_) opinion.Note(*waited_ += awake, false, loop_.Now());
    for (Line& line : lines_) line.Wait(awake);
    just_heard = std::exchange(heard_since_tick_, false);
  }

  void Ask() {
    for (Line& line : lines_) line.Ask();
    waited_ = waited_.value_or(Duration());
  }
  // Its pings are padded until one of those is answered.
  void Pad() {
    for (Line& line : lines_) line.padded = true;
  }

  // Whether it has never answered, though its control port has for a good while.
  bool IsBlocked(Duration awake, Peers& peers) {
    if (has_answered_ || Answers()) return false;
    blocked_for_ = peers.Reaches(receipt_.node) ? blocked_for_ + awake : Duration();
    return blocked_for_ >= kReportAfter;
  }

  [[nodiscard]] Receipt receipt() const { return receipt_; }

  Opinion opinion;
  bool just_heard = false;
  bool heard_since_report = false;

 private:
  struct Line final : transfer::Link::Observer {
    struct Ping final : transfer::Call {
      Ping(Line& on, transfer::Request request) : Call(std::move(request)), line(on) {}
      void OnAnswer(const transfer::Answer& answer) override { line.OnAnswer(*this, answer); }
      Line& line;
    };

    Line(Subject& to, const wire::Credentials& credentials, io::Way way)
        : subject(to), link(to.loop_, credentials, *this, to.receipt_.node, std::move(way)) {}

    void Ask() {
      // A dead card of a node that answers is not worth a new connection in every round.
      const bool rests = outlived >= kReportAfter && subject.Answers() &&
                         !redials.Due(subject.loop_.Now(), kRedialPeriod);
      if (link.busy() || rests) return;
      waited = waited.value_or(Duration());
      link.Ask(padded ? padded_ping : ping);
    }

    void Wait(Duration awake) {
      if (!waited) return;
      *waited += awake;
      // A node that is this slow would take several times as long to accept a new connection.
      const Instant now = subject.loop_.Now();
      const Duration patience = std::clamp(kSlowAnswerMargin * slowest.At(now), kRedialPeriod,
                                           kSlowAnswerMargin * kRedialPeriod);
      if (*waited >= patience && hangups.Due(now, patience)) link.Disconnect();
      outlived = subject.Answers() ? outlived + awake : Duration();
      if (outlived < kReportAfter || !expected || std::exchange(reported, true)) return;
      spdlog::warn(
          "node {} does not answer at {}, so its other cards are used: check that card, this "
          "host's own on that network, and the switch",
          subject.receipt_.node, link.way().to.host);
    }

    // With no answer the wait goes on, and the next round asks again.
    void OnAnswer(const Ping& answered, const transfer::Answer& answer) {
      if (!answer) return;
      if (&answered == &padded_ping) padded = false;
      waited.reset();
      outlived = {};
      expected = true;
      if (std::exchange(reported, false)) {
        spdlog::warn("node {} answers at {} again", subject.receipt_.node, link.way().to.host);
      }
      const Duration round_trip = answer->round_trip.value_or(transfer::RoundTrip()).whole;
      slowest.Note(round_trip, subject.loop_.Now());
      subject.NoteAnswer(round_trip);
      if (answer->from.incarnation == subject.receipt_.incarnation)
        subject.heard_since_tick_ = subject.heard_since_report = true;
    }
    void OnReply(NodeId /*node*/) override {}
    void OnFailure(NodeId /*node*/, const std::string& /*why*/) override {}

    Subject& subject;
    transfer::ChannelLink link;
    Ping ping{*this, wire::DataPing{}};
    Ping padded_ping{*this, wire::PaddedPing{Bytes(wire::kPingPaddingBytes)}};
    bool padded = true;
    bool expected = link.way().presumed;  // To work.
    bool reported = false;
    std::optional<Duration> waited;  // Since its first ping that is still unanswered.
    Duration outlived{};             // The last part of that, in which other ways were answered.
    RecentPeak slowest;
    Pace redials;
    Pace hangups;
  };

  [[nodiscard]] bool Answers() const { return waited_ < kRedialPeriod; }

  void NoteAnswer(Duration round_trip) {
    has_answered_ = true;
    if (!waited_) return;
    opinion.Note(std::min(round_trip, *std::exchange(waited_, std::nullopt) + kTickPeriod), true,
                 loop_.Now());
  }

  io::Loop& loop_;
  Receipt receipt_;
  std::list<Line> lines_;
  bool has_answered_ = false;
  bool heard_since_tick_ = false;
  Duration blocked_for_{};
  std::optional<Duration> waited_;  // Since the first round that is still unanswered.
};

Lookout::Lookout(const Self& self, const core::Overview& state, Peers& peers, const Feed& feed)
    : self_(self), state_(state), peers_(peers), feed_(feed) {}

Lookout::~Lookout() = default;

void Lookout::Tick(bool votes) {
  const Instant now = self_.loop.Now();
  const Duration elapsed = now - std::exchange(ticked_at_, now).value_or(now);
  ChooseSubjects(votes ? feed_.leader() : kNoNode);
  for (const auto& [node, subject] : subjects_) {
    const Duration awake = std::min(elapsed, kTickPeriod);
    subject->Wait(awake);
    if (subject->IsBlocked(awake, peers_)) {
      peers_.obstacles().NoteDataPort(node, state_.nodes[node].info.data);
    }
  }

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

bool Lookout::HasJustHeard(NodeId node) const {
  const auto subject = subjects_.find(node);
  return subject != subjects_.end() && subject->second->just_heard;
}

std::vector<Receipt> Lookout::TakeAnswering() {
  std::vector<Receipt> nodes;
  for (const auto& [node, subject] : subjects_) {
    if (std::exchange(subject->heard_since_report, false)) nodes.push_back(subject->receipt());
  }
  return nodes;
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
