#include "transfer/combining/combined_gets.h"

#include "base/codec.h"
#include "io/timeline.h"
#include "transfer/combining/orders.h"
#include "transfer/stripes/get.h"

namespace sluice::transfer {
namespace {

// A unit is 128 KiB by default. A larger get fills its own packets, and would only pay for copies.
constexpr std::uint64_t kMostGetUnits = 16;
// So does one that takes more of each put.
constexpr std::uint64_t kThinReadsInUnit = 4;
constexpr std::uint64_t kMostLoadUnits = 128;
constexpr std::uint64_t kRequestRingUnits = 128;
constexpr std::uint64_t kReplyRingUnits = 3 * kMostLoadUnits;
// A carrier that stops wastes what it has fetched, so it takes no more than the host gets in this.
constexpr Duration kLongestLoad = 70ms;
// The others may not need the node that it is waiting for.
constexpr Duration kLongestStandstill = 250ms;

}  // namespace

class CombinedGets::Get final : public Transfer {
 public:
  Get(CombinedGets& all, GetJob job, DataPath::Done<void> done)
      : all_(all), context_(all.context_), done_(std::move(done)) {
    if (!job.errand) job.errand = std::make_shared<Errand>("");
    own_ = std::make_shared<const GetJob>(std::move(job));
    running_ = StartGet(context_, own_, std::bind_front(&Get::OnEnded, this),
                        std::bind_front(&Get::OnTurn, this));
    // That comes after the queue has been looked at, so a get that need not wait costs nothing.
    context_.loop.Post(lifetime_.Guard([this] {
      if (!had_turn_) Offer();
    }));
  }

 private:
  void Offer() {
    // To carry or be carried counts as moving, and so would put a failing get's timeout off.
    if (running_->AmongFailures() || !CheckGet(*own_)) return;
    // A placement may name nodes that an older map lacks.
    terms_ = {HashOf(own_->generation, context_.links.map().version), PlaceOfOwn(),
              WeightOf(*own_)};
    if (terms_.weight > kMostGetUnits * all_.unit()) return;
    ticket_ = all_.line().Offer(
        terms_, [this] { return Encode(OrderOf(*own_)); }, std::bind_front(&Get::OnNews, this));
  }

  // Readers of neighbouring boxes want neighbouring bytes of each put.
  [[nodiscard]] std::uint64_t PlaceOfOwn() const {
    std::uint64_t sum = 0;
    for (const GetJob::Part& part : own_->parts) sum += part.source.offset;
    return sum / own_->parts.size();
  }

  void OnNews(Line::News news) {
    if (news == Line::News::kCarried) {
      own_->errand->NoteMoved(context_.loop.Now());
      return running_.reset();
    }
    if (news == Line::News::kAnswered) {
      const Scratch reply = context_.scratch.Take(own_->bytes());
      if (ticket_->ReadReply(reply.bytes)) {
        Deliver(reply.bytes, *own_);
        io::Span("get/carried").End();
        return End({});
      }
    }
    if (news == Line::News::kStranded) io::Span("get/stranded").End();
    Line::Fares others = news == Line::News::kStranded ? ticket_->TakeOver() : Line::Fares();
    Stop();
    GoFirst(Carry(std::move(others)));
  }

  SharedGetJob OnTurn() {
    had_turn_ = true;
    if (!ticket_) return own_;
    if (!ticket_->Withdraw()) return nullptr;
    ticket_.reset();
    SharedGetJob job = Carry(TakeOthers());
    running_->Expect(BytesToFetch(*job));
    return job;
  }

  Line::Fares TakeOthers() {
    // A budget too large for one thread has several carriers at work, each with its share.
    const std::uint64_t carriers =
        std::max<std::uint64_t>(running_->StepBytes() / (2 * kFirstBudgetBytes), 2);
    const auto most = static_cast<std::uint64_t>(std::min(
        static_cast<double>(kMostLoadUnits * all_.unit()), running_->HostBytesIn(kLongestLoad)));
    return all_.line().Take(terms_, carriers, most);
  }

  // Gives the job that fetches theirs and its own.
  SharedGetJob Carry(Line::Fares others) {
    std::vector<Order> orders;
    for (auto& fare : others) {
      const std::optional<Bytes> request = fare->ReadRequest();
      if (!request) continue;
      Result<Order> order = Decode<Order>(*request);
      if (!order || order->generation != own_->generation) continue;
      orders.push_back(*std::move(order));
      fares_.push_back(std::move(fare));
    }
    if (orders.empty()) return own_;
    orders.push_back(OrderOf(*own_));
    io::Span("get/carry").End();

    GetJob job = merged_.emplace(std::move(orders)).TakeJob();
    job.on_absent = own_->on_absent;
    job.whereabouts = own_->whereabouts;
    job.errand = own_->errand;
    own_->errand->NoteMoved(context_.loop.Now());
    Renew();
    return std::make_shared<const GetJob>(std::move(job));
  }

  void Renew() {
    for (const auto& fare : fares_) fare->Renew();
    context_.loop.After(kFareRenewal, lifetime_.Guard([this] {
      if (!merged_) return;
      own_->errand->moved_at() + kLongestStandstill < context_.loop.Now() ? GoAlone() : Renew();
    }));
  }

  void OnEnded(Status status) {
    if (!merged_) return End(std::move(status));
    // The fault may lie with a put that only another wants.
    if (!status) return GoAlone();
    for (std::size_t order = 0; order <= fares_.size(); ++order) {
      for (const auto& fare : std::span(fares_).subspan(order)) fare->Renew();
      const Scratch reply = context_.scratch.Take(merged_->BytesOf(order));
      merged_->Gather(order, reply.bytes);
      order < fares_.size() ? fares_[order]->Answer(reply.bytes) : Deliver(reply.bytes, *own_);
    }
    End({});
  }

  void Stop() {
    running_.reset();
    ticket_.reset();
    fares_.clear();
    merged_.reset();
  }

  void GoAlone() {
    Stop();
    GoFirst(own_);
  }

  void GoFirst(SharedGetJob job) {
    running_ = StartGet(context_, std::move(job), std::bind_front(&Get::OnEnded, this));
    running_->GoFirst();
  }

  void End(Status status) {
    Stop();
    std::exchange(done_, nullptr)(std::move(status));
  }

  CombinedGets& all_;
  Context& context_;
  DataPath::Done<void> done_;
  SharedGetJob own_;
  Line::Terms terms_;
  bool had_turn_ = false;
  std::unique_ptr<Line::Ticket> ticket_;  // While it waits or is carried.
  Line::Fares fares_;                     // While it carries. They are the first orders of these,
  std::optional<MergedOrders> merged_;    // and its own is the last.
  std::unique_ptr<Job> running_;
  io::Lifetime lifetime_;
};

std::unique_ptr<Transfer> CombinedGets::Start(GetJob job, DataPath::Done<void> done) {
  // Flash is read in an order of its own, and statistics are worked out by the nodes.
  const bool plain = !job.on_flash && !job.parts.empty() && job.parts.front().total == nullptr;
  const std::uint64_t bytes = plain ? job.bytes() : 0;
  const bool thin = bytes > 0 && bytes < job.puts.size() * unit() / kThinReadsInUnit;
  if (!thin || bytes > kMostGetUnits * unit() || BytesToFetch(job) < unit()) {
    return StartGet(context_, std::make_shared<const GetJob>(std::move(job)), std::move(done));
  }
  return std::make_unique<Get>(*this, std::move(job), std::move(done));
}

Line& CombinedGets::line() {
  if (line_) return *line_;
  return line_.emplace(context_.loop, context_.flow.board_name() + "-gets",
                       Line::Sizes{kRequestRingUnits * unit(), kReplyRingUnits * unit()});
}

}  // namespace sluice::transfer
