#include "client/carriers/combining_carrier.h"

#include <algorithm>

#include "base/codec.h"
#include "client/carriers/consignment.h"
#include "io/timeline.h"
#include "transfer/flow/flow.h"
#include "transfer/jobs/combiner.h"
#include "transfer/jobs/commit.h"

namespace sluice::client {
namespace {

using transfer::Line;

// A unit is 128 KiB by default. A larger put has large fragments of its own.
constexpr std::uint64_t kMostPutUnits = 6;
constexpr std::uint64_t kMostLoadUnits = 32;
constexpr std::uint64_t kHoldUnits = 512;
constexpr Line::Sizes kLineSizes{.request_bytes = 64 * kMostLabelBytes, .reply_bytes = 64 * kKiB};

// Where puts wait less than this, a copy and two more wake-ups would cost more than they save.
constexpr Duration kLeastWait = 50ms;
// Its riders may have a better way to the nodes or the ledger. But to send their bytes again is no
// cure for a busy cluster.
constexpr Duration kLongestStandstill = 2s;
// A put that is cut short alone can go on where it stopped, and a load cannot.
constexpr Timeout kLeastTimeLeft = 5s;

// After a put that has taken that long, so many more expect to.
constexpr int kPutsToExpectWait = 3;
// One whose bytes go in vain again and again keeps apart, for up to so many. Once shows nothing: it
// happens to a whole host in its first step, and most to a slow one, which needs company most.
constexpr int kMostPutsToGoAlone = 15;

// A rank that has carried has the connections for that, so it goes first, and is taken last.
constexpr std::uint32_t kRidersLane = 0;
constexpr std::uint32_t kCarriersLane = 1;

// What a rider is told. Anything else only sends it on alone.
struct Saved {
  core::Landmark at;
};

// Bytes that nodes hold for each so many that are stored in such stripes.
double StoredShare(const Striping& striping) {
  return static_cast<double>(striping.width()) / striping.data;
}

}  // namespace

// One put, from when it joins the queue until it is saved, is stored alone, or must begin again.
class CombiningCarrier::Journey final : transfer::Combiner {
 public:
  struct Ending {
    enum Kind : std::uint8_t { kDone, kStoredAlone, kAgain };
    Kind kind = kAgain;
    Status status{};
  };

  Journey(CombiningCarrier& all, Tries& tries, const PreparedPut& put)
      : all_(all), tries_(tries), put_(put), job_(put.job.value()) {
    all.is_under_way_ = true;
    all.puts_to_expect_wait_ = std::max(all.puts_to_expect_wait_ - 1, 0);
  }
  Journey(const Journey&) = delete;
  Journey& operator=(const Journey&) = delete;
  ~Journey() {
    storing_.reset();
    if (unclaimed_) liaison_.Disown(job_.generation, *unclaimed_);
    all_.is_under_way_ = false;
    all_.counts_.carrying = 0;
    if (HasTakenLong()) all_.puts_to_expect_wait_ = kPutsToExpectWait;
    if (!is_at_stake_) return;
    all_.puts_to_go_alone_ = all_.next_puts_to_go_alone_;
    all_.next_puts_to_go_alone_ = std::min(2 * all_.puts_to_go_alone_ + 1, kMostPutsToGoAlone);
  }

  io::Signal<Ending>& Start() {
    transfer::PutJob job = job_;
    job.combiner = this;
    storing_ = liaison_.data().Put(std::move(job), std::bind_front(&Journey::OnStored, this));
    return ended_;
  }

 private:
  [[nodiscard]] bool HasTakenLong() const { return loop_.Now() - began_at_ >= kLeastWait; }
  [[nodiscard]] bool SeeksCompany() const { return expects_wait_ || HasTakenLong(); }

  [[nodiscard]] bool ExpectsCompany() const override { return expects_wait_; }

  bool OnHeld(std::uint64_t bytes_ahead) override {
    if (!SeeksCompany()) return false;
    // Further back, others would take its berth before its turn came.
    if (bytes_ahead < kHoldUnits * all_.unit() / 2 && !std::exchange(is_offered_, true)) {
      loop_.Post(lifetime_.Guard([this] { Offer(); }));
    }
    return all_.has_carried_;
  }

  // False if the put cannot go with others. It may have been refused, and then ends soon.
  bool ConsignOwn(Meeting& meeting) {
    if (label_) return true;
    put_.commit.spent_ms = tries_.Spent().count();
    Result<std::optional<Label>> label = Consign(put_, meeting.hold);
    if (label) return (label_ = *std::move(label)).has_value();
    is_refused_ = true;
    loop_.Post(lifetime_.Guard([this, error = label.error()] {
      End({Ending::kDone, Fail(error)});
    }));
    return false;
  }

  [[nodiscard]] Line::Terms TermsOfOwn() const {
    return {HashOf(job_.generation), put_.commit.participant, DivideUp(job_.bytes(), kBlockBytes),
            all_.has_carried_ ? kCarriersLane : kRidersLane};
  }

  void Offer() {
    Meeting* const meeting = had_turn_ ? nullptr : all_.Meet();
    if (meeting == nullptr || !ConsignOwn(*meeting)) return;
    ticket_ = meeting->line.Offer(
        TermsOfOwn(), [this] { return Encode(label_.value()); },
        std::bind_front(&Journey::OnNews, this));
  }

  void OnNews(Line::News news) {
    storing_.reset();
    if (news == Line::News::kCarried) {
      is_at_stake_ = true;
      return job_.errand->NoteMoved(loop_.Now());
    }
    if (news == Line::News::kStranded) std::ignore = ticket_->TakeOver();  // That returns them.
    std::array<Saved, 1> saved;
    if (news != Line::News::kAnswered ||
        !ticket_->ReadReply(std::as_writable_bytes(std::span(saved)))) {
      io::Span(news == Line::News::kStranded ? "put/stranded" : "put/returned").End();
      return End({Ending::kAgain});
    }
    liaison_.gateway().NoteSeen(saved.front().at);
    ++all_.counts_.rides;
    io::Span("put/carried").End();
    EndSaved();
  }

  Turn OnTurn(Capacity capacity) override {
    had_turn_ = true;
    if (is_refused_ || (ticket_ && !ticket_->Withdraw())) return {.is_wanted = false};
    ticket_.reset();
    Meeting* const meeting = SeeksCompany() ? all_.Meet() : nullptr;
    if (meeting == nullptr) return {};
    std::vector<transfer::PutJob::Part> parts = TakeLoad(*meeting, capacity);
    return {!is_refused_, std::move(parts)};
  }

  // Gives its parts, which are none if the put is to go alone.
  std::vector<transfer::PutJob::Part> TakeLoad(Meeting& meeting, Capacity capacity) {
    Line::Choice choice(meeting.line, TermsOfOwn());
    const std::uint64_t room = RoomFor(choice.Weight(), capacity);
    if (room == 0 || !ConsignOwn(meeting)) return {};
    Load load(meeting.hold, Destination::Of(put_));
    if (!load.Add(label_.value())) return {};
    Line::Fares taken;
    std::ignore = choice.Take(kCarriersLane, choice.Take(kRidersLane, room, taken), taken);
    for (auto& fare : taken) {
      Result<Label> label = Decode<Label>(fare->ReadRequest().value_or(Bytes()));
      if (label && load.Add(*std::move(label))) fares_.push_back(std::move(fare));
    }
    if (fares_.empty()) return {};
    for (const auto& fare : std::span(fares_).subspan(1)) fare->LetRelax();

    io::Span("put/carry").End();
    all_.counts_.carrying = fares_.size();
    all_.has_carried_ = true;
    is_at_stake_ = true;
    job_.errand->NoteMoved(loop_.Now());
    KeepRenewing();
    return load_.emplace(std::move(load)).TakeParts();
  }

  // The blocks that it may take beside its own, of so many that wait.
  [[nodiscard]] std::uint64_t RoomFor(std::uint64_t waiting, Capacity capacity) const {
    const StripePolicy& policy = liaison_.gateway().policy();
    const std::uint64_t stripe = std::uint64_t{policy.max_fragment_bytes} * policy.data;
    const std::uint64_t share = waiting * kBlockBytes / capacity.carriers + job_.bytes();
    std::uint64_t bytes = std::min(
        {capacity.bytes, kMostLoadUnits * all_.unit(), std::max(share + kBlockBytes, stripe)});
    if (bytes > stripe && bytes < share)
      bytes -= bytes % stripe;  // A little more would halve its fragments.
    const std::uint64_t blocks = bytes / kBlockBytes;
    return waiting == 0 ? 0 : blocks - std::min(blocks, TermsOfOwn().weight);
  }

  // False if any of the others has gone on without it.
  bool Renew() { return std::ranges::count_if(fares_, &Line::Fare::Renew) == std::ssize(fares_); }

  // A standstill is counted in renewals, so that time in which it waits for a core is left out.
  void KeepRenewing() {
    loop_.After(transfer::kFareRenewal, lifetime_.Guard([this] {
      const Instant moved_at = job_.errand->moved_at();
      if (std::exchange(seen_moved_at_, moved_at) != moved_at) standstill_ = {};
      standstill_ += transfer::kFareRenewal;
      const bool stands = standstill_ > kLongestStandstill;
      const bool has_all = Renew();
      if (!committing_ && (stands || !has_all)) return End({Ending::kAgain});
      stands ? fares_.clear() : KeepRenewing();
    }));
  }

  void OnStored(Result<transfer::StoredPut> stored) {
    span_.End();
    if (!load_) {
      return End({Ending::kStoredAlone, std::move(stored).map([this](transfer::StoredPut alone) {
                    transfer::NoteStored(put_.commit, std::move(alone));
                  })});
    }
    if (stored) unclaimed_ = stored->placement.put;
    // The bytes of a put that is left out would take room that nobody has reserved.
    if (!stored || !load_->Matches(*stored) || !Renew()) return End({Ending::kAgain});
    committing_.emplace(Commit(load_->TakeCommand(*std::move(stored))))
        .Start([this](const Status& saved) { saved ? EndSaved() : End({Ending::kAgain}); });
  }

  // Succeeds if its own put is saved, which is the first.
  Steps<void> Commit(wire::StreamCommand command) {
    const io::Span span("put/commit");
    auto submitted = liaison_.Submit(tries_, std::move(command));
    const Result<wire::Outcome> outcome = co_await submitted;
    if (!outcome || outcome->needs_body) co_return Fail(Code::kUnavailable, "a load was not taken");
    unclaimed_.reset();
    const auto is_saved = [&](std::size_t member) {
      return std::ranges::none_of(outcome->unaccepted, [&](const core::Unaccepted& some) {
        return member >= some.first && member - some.first < some.count;
      });
    };
    const std::array saved{Saved{liaison_.gateway().landmark()}};
    for (std::size_t fare = 0; fare < fares_.size(); ++fare) {
      if (is_saved(fare + 1)) fares_[fare]->Answer(std::as_bytes(std::span(saved)));
    }
    if (!is_saved(0)) co_return Fail(Code::kUnavailable, "a load was not taken whole");
    co_return Status();
  }

  void EndSaved() {
    is_at_stake_ = false;
    all_.next_puts_to_go_alone_ = 0;
    End({Ending::kDone});
  }

  // It may destroy this.
  void End(Ending ending) { ended_.Setter()(std::move(ending)); }

  CombiningCarrier& all_;
  Liaison& liaison_ = all_.liaison_;
  io::Loop& loop_ = liaison_.loop();
  Tries& tries_;
  const PreparedPut& put_;
  const transfer::PutJob& job_;
  const Instant began_at_ = loop_.Now();
  const bool expects_wait_ = all_.puts_to_expect_wait_ > 0;
  bool is_offered_ = false;
  bool is_refused_ = false;
  bool had_turn_ = false;
  bool is_at_stake_ = false;  // Its bytes are in a load that has not saved them.
  std::optional<Label> label_;
  std::unique_ptr<Line::Ticket> ticket_;  // While it waits or is carried.

  std::optional<Load> load_;  // While it carries.
  Line::Fares fares_;         // The load's members after the first.
  Instant seen_moved_at_;
  Duration standstill_{};
  std::optional<PutId> unclaimed_;

  io::Span span_{"put/store"};
  std::unique_ptr<transfer::Transfer> storing_;
  std::optional<Steps<void>> committing_;
  io::Signal<Ending> ended_;
  io::Lifetime lifetime_;
};

CombiningCarrier::Meeting::Meeting(io::Loop& loop, const std::string& name, std::uint64_t unit)
    : line(loop, name + "-puts", kLineSizes),
      hold(loop, name + "-hold", RoundUp(kHoldUnits * unit, kBlockBytes)) {}

Steps<void> CombiningCarrier::Put(Tries& tries, PreparedPut put) {
  if (!MayHaveCompany(tries, put)) return direct_.Put(tries, std::move(put));
  if (puts_to_go_alone_ == 0) return PutInCompany(tries, std::move(put));
  --puts_to_go_alone_;
  return direct_.Put(tries, std::move(put));
}

bool CombiningCarrier::MayHaveCompany(const Tries& tries, const PreparedPut& put) const {
  const std::optional<transfer::PutJob>& job = put.job;
  // Within a host there are no packets to save.
  if (!put.may_have_company || is_under_way_ || !liaison_.has_remote_nodes()) return false;
  // One that is short of room or of time has a way of its own.
  if (!job || !job->errand || put.repeat_only || job->resumes || job->narrow || job->cut_finely ||
      job->use_shunned || tries.Left() < kLeastTimeLeft) {
    return false;
  }
  // A smaller one does not queue.
  const std::uint64_t bytes = job->bytes();
  if (bytes < unit() || bytes > kMostPutUnits * unit()) return false;
  // Wider stripes must pay for its padding, or nearly, since only so much room is reserved.
  constexpr double kSlack = 1 + 1.0 / 128;
  const std::uint64_t padded = RoundUp(bytes, kBlockBytes);
  const Result<Striping> alone = liaison_.data().StripingFor(bytes);
  const Result<Striping> with_one = liaison_.data().StripingFor(padded + unit());
  return alone && with_one &&
         static_cast<double>(padded) * StoredShare(*with_one) <=
             static_cast<double>(bytes) * StoredShare(*alone) * kSlack;
}

Steps<void> CombiningCarrier::PutInCompany(Tries& tries, PreparedPut put) {
  std::optional<Journey> journey(std::in_place, *this, tries, put);
  io::Signal<Journey::Ending>& ended = journey->Start();
  const Journey::Ending ending = co_await ended;
  journey.reset();
  if (ending.kind == Journey::Ending::kDone) co_return ending.status;
  put.job.value().goes_first = true;
  auto rest = ending.kind == Journey::Ending::kAgain
                  ? direct_.Put(tries, std::move(put))
                  : direct_.Conclude(tries, std::move(put), ending.status);
  co_return co_await rest;
}

std::uint64_t CombiningCarrier::unit() const {
  return transfer::HeavyBytes(liaison_.gateway().policy());
}

CombiningCarrier::Meeting* CombiningCarrier::Meet() {
  try {
    if (!meeting_) {
      meeting_.emplace(liaison_.loop(), transfer::BoardName(liaison_.gateway().credentials()),
                       unit());
    }
    return &*meeting_;
  } catch (const std::bad_alloc&) {
    return nullptr;
  }
}

}  // namespace sluice::client
