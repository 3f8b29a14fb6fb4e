#include "consensus/member.h"

#include <algorithm>

#include "consensus/refounding.h"
#include "consensus/steering.h"

namespace sluice::consensus {
namespace {

constexpr Duration kBringBackPeriod = 1s;

// Time as the member lived it. A long gap between calls is this process's own stall, with its
// peers' messages still waiting to be read, so little of it counts as their silence.
class WakingClock {
 public:
  explicit WakingClock(Instant real) : real_(real) {}

  void Advance(Instant real) {
    constexpr Duration kLongestStep = 100ms;
    now_ += std::clamp(real - real_, Duration::zero(), kLongestStep);
    real_ = std::max(real_, real);
  }
  [[nodiscard]] const Instant& now() const { return now_; }

 private:
  Instant real_;
  Instant now_{1h};  // So that a default Instant is long past.
};

class RaftMember final : public Member {
 public:
  RaftMember(NodeId self, LogFile file, Host& host, std::uint64_t seed, Instant now)
      : self_(self),
        host_(host),
        clock_(now),
        file_(std::move(file)),
        raft_seat_(self, file_, host, seed, clock_.now()),
        refounding_(raft_seat_, file_, host, clock_.now()),
        steering_(raft_seat_, file_, clock_.now()) {}

  void Found(const std::vector<Seat>& voters, ByteView genesis, Instant now) override {
    clock_.Advance(now);
    refounding_.Found(voters, genesis);
  }

  void Receive(NodeId from, ByteView message, Instant now) override {
    clock_.Advance(now);
    auto parsed = Parse(from, message);
    if (!parsed || from == self_) return;
    auto& [head, entries] = *parsed;
    raft_seat_.NoteWordFrom(from);
    if (auto* raft = std::get_if<RaftMessage>(&head)) {
      raft_seat_.Receive(std::move(*raft), std::move(entries));
      if (Leading()) steering_.FollowThrough();
    } else if (auto* founding = std::get_if<Founding>(&head)) {
      refounding_.OnFounding(std::move(*founding), std::move(entries));
    } else if (const auto* renounce = std::get_if<Renounce>(&head)) {
      refounding_.OnRenounce(from, *renounce);
    } else if (const auto* testimony = std::get_if<Testimony>(&head)) {
      refounding_.OnTestimony(from, *testimony);
    } else if (std::holds_alternative<Fetch>(head)) {
      Send(host_, from, Fetched{host_.Snapshot()});
    } else if (const auto* fetched = std::get_if<Fetched>(&head)) {
      host_.Consider(from, fetched->state);
    } else {
      refounding_.OnInquire(from, std::get<Inquire>(head));
    }
  }

  void ExpectDelay(Duration delay) override { raft_seat_.ExpectRoundTrip(delay); }

  void Distrust(NodeId leader) override { raft_seat_.Distrust(leader); }

  void Excuse(NodeId leader, Duration up_to) override { raft_seat_.Excuse(leader, up_to); }

  void HearPartOfMessage(NodeId from, Instant now) override {
    clock_.Advance(now);
    raft_seat_.HearPartOfMessage(from);
  }

  void Tick(Instant now) override {
    clock_.Advance(now);
    raft_seat_.Tick();
    refounding_.Tick();
    file_.SaveCommitted();
    if (log().last().index >= owed_) {
      owed_ = host_.Applied();
      owed_since_ = clock_.now();
    }
    if (clock_.now() < bring_back_at_) return;
    file_.BringBack();
    if (raft_seat_.live()) std::ignore = file_.RewriteIfDeleted();
    bring_back_at_ = clock_.now() + kBringBackPeriod + DeliveryAllowance(file_.state_bytes());
  }

  bool Propose(ByteView entry, Instant now) override {
    clock_.Advance(now);
    if (!Leading()) return false;
    raft_seat_.Propose(entry);
    return true;
  }

  void Steer(const std::vector<Candidate>& nodes, std::size_t losses, Instant now) override {
    clock_.Advance(now);
    if (Leading()) steering_.Step(nodes, losses);
  }

  bool RewriteLog() override { return file_.RewriteIfDeleted(); }

  void DropLog() override {
    file_.Clear();
    raft_seat_.Vacate();
    owed_ = 0;
  }

  void LeaveGroupBefore(std::uint64_t term) override {
    if (raft_seat_.live() && file_.term() < term) DropLog();
  }

  [[nodiscard]] std::optional<Error> TakeWriteError() override { return file_.TakeWriteError(); }

  [[nodiscard]] Seat seat() const override { return {self_, raft_seat_.seat()}; }
  [[nodiscard]] bool HasLog() const override { return !log().empty(); }
  [[nodiscard]] bool KeepsUp() const override {
    return HasLog() && (log().last().index >= owed_ || clock_.now() - owed_since_ < kLongestLag);
  }
  [[nodiscard]] std::uint64_t term() const override { return file_.term(); }
  [[nodiscard]] bool Leading() const override { return raft_seat_.Leading(); }
  [[nodiscard]] std::size_t Uncommitted() const override {
    return log().last().index - log().committed();
  }
  [[nodiscard]] std::vector<Seat> Voters() const override {
    std::vector<Seat> voters;
    for (const SeatId seat : VotersOf(log().MembershipAt(log().committed()))) {
      voters.push_back({NodeOf(seat), seat});
    }
    return voters;
  }
  [[nodiscard]] std::string Awaiting() const override { return refounding_.Awaiting(); }
  [[nodiscard]] Lack Lacking() const override { return refounding_.Lacking(); }

 private:
  [[nodiscard]] const Log& log() const { return file_.log(); }

  const NodeId self_;
  Host& host_;
  WakingClock clock_;
  LogFile file_;
  RaftSeat raft_seat_;
  Refounding refounding_;
  Steering steering_;
  Instant bring_back_at_;
  LogIndex owed_ = 0;  // The host had applied this when the log last caught up.
  Instant owed_since_;
};

}  // namespace

Result<std::unique_ptr<Member>> Member::Open(NodeId self, io::Directory& directory, Host& host,
                                             std::uint64_t seed, Instant now,
                                             std::size_t slack_bytes, io::Directory* overflow) {
  LogFile file(directory, host, slack_bytes, overflow);
  if (Status loaded = file.Load(); !loaded) return Fail(std::move(loaded.error()));
  file.RaiseTerm(host.OnDisk().pledged);
  return std::make_unique<RaftMember>(self, std::move(file), host, seed, now);
}

}  // namespace sluice::consensus
