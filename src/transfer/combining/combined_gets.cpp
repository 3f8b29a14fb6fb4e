#include "transfer/combining/combined_gets.h"

#include <list>

#include "base/codec.h"
#include "io/timeline.h"
#include "transfer/combining/orders.h"
#include "transfer/stripes/get.h"

namespace sluice::transfer {
namespace {

// A unit is 128 KiB by default. A larger get fills its own packets, and would only pay for copies.
constexpr std::uint64_t kMostGetUnits = 16;
// So does one that takes more of each put, and of each node.
constexpr std::uint64_t kThinReadsInUnit = 4;
// A load draws on at least so many nodes at once.
constexpr std::size_t kNodesInLane = 8;
// Fewer spare too few requests to pay for their orders, so there is then one. See journal/lanes.md.
constexpr std::size_t kLeastLanes = 8;
constexpr std::size_t kMostLanes = 16;
// After a get that had company, so many more expect it. Such a get fetches only a few lanes at
// first, and twice as many each time that those have come.
constexpr int kGetsThatExpectCompany = 4;
constexpr std::size_t kFirstLanes = 2;
constexpr std::uint64_t kMostLoadUnits = 128;
constexpr std::uint64_t kRequestRingUnits = 128;
constexpr std::uint64_t kReplyRingUnits = 3 * kMostLoadUnits;
// A carrier that stops wastes what it has fetched, so it takes no more than the host gets in this.
constexpr Duration kLongestLoad = 70ms;
// The others may not need the node that it is waiting for. A slow host's usual waits are added.
constexpr Duration kLongestStandstill = 250ms;

}  // namespace

class CombinedGets::Get final : public Transfer {
 public:
  Get(CombinedGets& all, GetJob job, DataPath::Done<void> done)
      : all_(all), context_(all.context_), done_(std::move(done)) {
    if (!job.errand) job.errand = std::make_shared<Errand>("");
    own_ = std::make_shared<const GetJob>(std::move(job));
    expects_company_ = all.expecting_company_ > 0 && all.lanes() > 1;
    if (expects_company_) --all.expecting_company_;
    Queue();
    // That comes after the queue has been looked at, so a get that need not wait costs nothing.
    context_.loop.Post(lifetime_.Guard([this] {
      if (queued_ && !offered_) Offer(**queued_);
    }));
  }

 private:
  struct Want {
    Share share;
    std::uint64_t weight = 0;
    bool waits = true;                       // For its own get's turn, or another's.
    std::unique_ptr<Line::Ticket> ticket{};  // While it waits or is carried.
  };
  // Fetches some of its own wants, and perhaps others'.
  struct Trip {
    std::vector<Want*> wants;
    Line::Fares fares;                   // They are the first orders of these,
    std::optional<MergedOrders> merged;  // which are none if it runs the get's own job.
    std::unique_ptr<Job> running;
    Instant renewed_at;
    Duration standstill{};         // Without the time in which this process waited for a core.
    bool holds_rest_back = false;  // So that others may join them meanwhile.
    io::Lifetime lifetime;
  };
  using Trips = std::list<Trip>;

  void Queue() {
    const auto trip = queued_.emplace(trips_.emplace(trips_.end()));
    trip->running = StartGet(context_, own_, std::bind_front(&Get::OnEnded, this, trip),
                             std::bind_front(&Get::OnTurn, this, trip));
  }

  // It has a place in the queue just while some of its wants wait.
  void ReviseQueue() {
    const bool waits = std::ranges::any_of(wants_, &Want::waits);
    if (waits && !queued_ && std::ranges::none_of(trips_, &Trip::holds_rest_back)) Queue();
    if (!waits && queued_) {
      trips_.erase(*queued_);
      queued_.reset();
    }
  }

  void Offer(const Trip& queued) {
    offered_ = true;
    // To carry or be carried counts as moving, and so would put a failing get's timeout off.
    if (queued.running->AmongFailures() || !CheckGet(*own_)) return;
    // A placement may name nodes that an older map lacks.
    terms_ = {HashOf(own_->generation, context_.links.map().version), PlaceOfOwn(),
              WeightOf(*own_)};
    if (terms_.weight > kMostGetUnits * all_.unit()) return;
    const std::uint64_t bytes = own_->bytes();
    auto [shares, nodes] = Divide(*own_, all_.lanes());
    if (!all_.IsThin(bytes, std::max(own_->puts.size(), nodes > kNodesInLane ? nodes : 0))) return;

    if (shares.size() > 1) {
      if (!all_.home_) all_.home_ = context_.loop.Random();
      const auto home =
          std::ranges::lower_bound(shares, *all_.home_ % all_.lanes(), {}, &Share::lane);
      std::ranges::rotate(shares, home);
    }
    for (Share& share : shares) {
      const std::uint64_t weight = terms_.weight * share.bytes / bytes;
      wants_.push_back({std::move(share), weight});
    }
    lacking_ = wants_.size();
    for (Want& want : wants_) {
      want.ticket = all_.line().Offer(
          {terms_.kind, terms_.place, want.weight, want.share.lane},
          [&] { return Encode(OrderOf(*own_, want.share)); },
          std::bind_front(&Get::OnNews, this, std::ref(want)));
    }
  }

  // Readers of neighbouring boxes want neighbouring bytes of each put.
  [[nodiscard]] std::uint64_t PlaceOfOwn() const {
    std::uint64_t sum = 0;
    for (const GetJob::Part& part : own_->parts) sum += part.source.offset;
    return sum / own_->parts.size();
  }

  void OnNews(Want& want, Line::News news) {
    want.waits = false;
    ReviseQueue();
    if (news == Line::News::kCarried) return own_->errand->NoteMoved(context_.loop.Now());
    const bool delivered = news == Line::News::kAnswered && TakeReply(want);
    if (news == Line::News::kStranded) io::Span("get/stranded").End();
    Line::Fares others = news == Line::News::kStranded ? want.ticket->TakeOver() : Line::Fares();
    want.ticket.reset();
    delivered ? NoteDelivered(1) : GoFirst({&want}, std::move(others));
  }

  bool TakeReply(const Want& want) {
    const Scratch reply = context_.scratch.Take(want.share.bytes);
    if (!want.ticket->ReadReply(reply.bytes)) return false;
    Deliver(reply.bytes, want.share);
    own_->errand->NoteMoved(context_.loop.Now());
    io::Span("get/carried").End();
    all_.expecting_company_ = kGetsThatExpectCompany;
    return true;
  }

  GetTurn OnTurn(Trips::iterator trip) {
    if (!offered_ && expects_company_) Offer(*trip);
    if (wants_.empty()) {
      queued_.reset();
      return {own_};
    }
    Line::Fares others = Load(*trip);
    context_.loop.Post(lifetime_.Guard([this] { ReviseQueue(); }));
    if (trip->wants.empty()) return {};
    queued_.reset();
    SharedGetJob job = Carry(trip, std::move(others));
    trip->running->Expect(BytesToFetch(*job));
    return {std::move(job), trip->merged && all_.lanes() > 1};
  }

  // Fills the trip lane by lane. Gives what it has taken of others.
  Line::Fares Load(Trip& trip) {
    Line::Choice choice(all_.line(), terms_);
    std::uint64_t of_others = choice.Weight();
    for (const Want& want : wants_) {
      if (want.waits && want.ticket) of_others -= std::min(of_others, want.weight);
    }
    std::uint64_t room = terms_.weight + RoomFor(of_others, *trip.running);
    Line::Fares others;
    for (Want& want : wants_) {
      if (!want.waits) continue;
      if (expects_company_ && trip.wants.size() == most_lanes_) {
        trip.holds_rest_back = true;
        most_lanes_ *= 2;
        break;
      }
      // To begin a lane that does not fit would have its nodes asked once more.
      if (!trip.wants.empty() && choice.WeightIn(want.share.lane) > room) continue;
      want.waits = false;
      if (want.ticket && !want.ticket->Withdraw()) continue;
      trip.wants.push_back(&want);
      room -= std::min(room, want.weight);
      if (std::exchange(want.ticket, nullptr)) room = choice.Take(want.share.lane, room, others);
    }
    return others;
  }

  // What a load may have beyond the weight of its carrier's whole get.
  [[nodiscard]] std::uint64_t RoomFor(std::uint64_t waiting, const Job& running) const {
    // A budget too large for one thread has several carriers at work, each with its share.
    const std::uint64_t carriers =
        std::max<std::uint64_t>(running.StepBytes() / (2 * kFirstBudgetBytes), 2);
    const auto most = static_cast<std::uint64_t>(std::min(
        static_cast<double>(kMostLoadUnits * all_.unit()), running.HostBytesIn(kLongestLoad)));
    return std::min(most, waiting / carriers);
  }

  // Gives the job that fetches theirs and the trip's wants.
  SharedGetJob Carry(Trips::iterator trip, Line::Fares others) {
    std::vector<Order> orders;
    for (auto& fare : others) {
      const std::optional<Bytes> request = fare->ReadRequest();
      if (!request) continue;
      Result<Order> order = Decode<Order>(*request);
      if (!order || order->generation != own_->generation) continue;
      orders.push_back(*std::move(order));
      trip->fares.push_back(std::move(fare));
    }
    if (orders.empty() && trip->wants.size() == wants_.size()) return own_;
    for (const Want* want : trip->wants) orders.push_back(OrderOf(*own_, want->share));

    GetJob job = trip->merged.emplace(std::move(orders), context_.scratch).TakeJob();
    job.on_absent = own_->on_absent;
    job.whereabouts = own_->whereabouts;
    job.errand = own_->errand;
    if (!trip->fares.empty()) {
      io::Span("get/carry").End();
      all_.expecting_company_ = kGetsThatExpectCompany;
      own_->errand->NoteMoved(trip->renewed_at = context_.loop.Now());
      Renew(trip);
    }
    return std::make_shared<const GetJob>(std::move(job));
  }

  void Renew(Trips::iterator trip) {
    for (const auto& fare : trip->fares) fare->Renew();
    context_.loop.After(kFareRenewal, trip->lifetime.Guard([this, trip] {
      const Instant now = context_.loop.Now();
      const Instant before = std::exchange(trip->renewed_at, now);
      const Instant moved_at = trip->running->progressed_at();
      if (moved_at > before) trip->standstill = {};
      trip->standstill += std::min(now - std::max(before, moved_at), kFareRenewal);
      const Duration patience = kLongestStandstill + trip->running->UsualPatience();
      trip->standstill > patience ? GoAlone(trip) : Renew(trip);
    }));
  }

  void OnEnded(Trips::iterator trip, Status status) {
    // The fault may lie with a put that only another wants.
    if (!status && !trip->fares.empty()) return GoAlone(trip);
    if (!status || !trip->merged) return End(std::move(status));
    const Line::Fares& fares = trip->fares;
    Instant renewed_at = Instant::min();
    for (std::size_t order = 0; order < fares.size() + trip->wants.size(); ++order) {
      if (order < fares.size() && renewed_at + kFareRenewal / 2 < context_.loop.Now()) {
        renewed_at = context_.loop.Now();
        for (const auto& fare : std::span(fares).subspan(order)) fare->Renew();
      }
      const Scratch reply = context_.scratch.Take(trip->merged->BytesOf(order));
      trip->merged->Gather(order, reply.bytes);
      order < fares.size() ? fares[order]->Answer(reply.bytes)
                           : Deliver(reply.bytes, trip->wants[order - fares.size()]->share);
    }
    const std::size_t delivered = trip->wants.size();
    trips_.erase(trip);
    ReviseQueue();
    NoteDelivered(delivered);
  }

  void NoteDelivered(std::size_t wants) {
    lacking_ -= wants;
    if (lacking_ == 0) End({});
  }

  void GoAlone(Trips::iterator trip) {
    std::vector<Want*> wants = std::move(trip->wants);
    trips_.erase(trip);
    GoFirst(std::move(wants), {});
    ReviseQueue();
  }

  void GoFirst(std::vector<Want*> wants, Line::Fares others) {
    const auto trip = trips_.emplace(trips_.end());
    trip->wants = std::move(wants);
    trip->running = StartGet(context_, Carry(trip, std::move(others)),
                             std::bind_front(&Get::OnEnded, this, trip));
    trip->running->GoFirst();
  }

  void End(Status status) {
    queued_.reset();
    trips_.clear();
    wants_.clear();
    std::exchange(done_, nullptr)(std::move(status));
  }

  CombinedGets& all_;
  Context& context_;
  DataPath::Done<void> done_;
  SharedGetJob own_;
  Line::Terms terms_;        // Of the whole get.
  std::vector<Want> wants_;  // None unless it has been offered. Its home lane is the first.
  std::size_t lacking_ = 0;
  bool offered_ = false;
  bool expects_company_ = false;
  std::size_t most_lanes_ = kFirstLanes;
  Trips trips_;
  std::optional<Trips::iterator> queued_;  // The one that waits for its turn.
  io::Lifetime lifetime_;
};

std::unique_ptr<Transfer> CombinedGets::Start(GetJob job, DataPath::Done<void> done) {
  // Flash is read in an order of its own, and statistics are worked out by the nodes.
  const bool plain = !job.on_flash && !job.parts.empty() && job.parts.front().total == nullptr;
  const std::uint64_t bytes = plain ? job.bytes() : 0;
  // Only a get that must wait counts its nodes.
  const std::size_t most_nodes = lanes() > 1 ? context_.links.map().nodes.size() : 0;
  const bool may_be_thin = bytes > 0 && IsThin(bytes, std::max(job.puts.size(), most_nodes));
  if (!may_be_thin || bytes > kMostGetUnits * unit() || BytesToFetch(job) < unit()) {
    return StartGet(context_, std::make_shared<const GetJob>(std::move(job)), std::move(done));
  }
  return std::make_unique<Get>(*this, std::move(job), std::move(done));
}

bool CombinedGets::IsThin(std::uint64_t bytes, std::size_t sources) const {
  return bytes < sources * unit() / kThinReadsInUnit;
}

std::uint32_t CombinedGets::lanes() const {
  const std::size_t lanes = context_.links.map().nodes.size() / kNodesInLane;
  return lanes < kLeastLanes ? 1 : std::min(lanes, kMostLanes);
}

Line& CombinedGets::line() {
  if (line_) return *line_;
  return line_.emplace(context_.loop, context_.flow.board_name() + "-gets",
                       Line::Sizes{kRequestRingUnits * unit(), kReplyRingUnits * unit()});
}

}  // namespace sluice::transfer
