#include "transfer/links/bond.h"

#include <algorithm>
#include <tuple>

#include "base/recent_peak.h"

namespace sluice::transfer {
namespace {

constexpr Duration kMostWayPatience = 2s;
constexpr Duration kFirstWayProbe = 50ms;
// After a partition, TCP's own retries can take minutes, so a probe is begun anew this often.
constexpr Duration kWayProbePeriod = 1s;
// For a way that may lead nowhere from this host.
constexpr Duration kRarestWayProbe = 30s;

}  // namespace

struct Bond::Strand final : Link::Observer {
  Strand(Bond& of, std::size_t place, io::Way way)
      : bond(of), number(place), link(of.loop_, of.credentials_, *this, of.node_, std::move(way)) {}

  void OnReply(NodeId /*node*/) override { bond.OnReply(*this); }
  void OnFailure(NodeId /*node*/, const std::string& why) override { bond.OnFailure(*this, why); }
  // Only the first way can have a name.
  [[nodiscard]] AddressBook addresses() const override {
    return number == 0 ? bond.observer_.addresses() : AddressBook();
  }

  [[nodiscard]] bool Owes() const { return !failed && link.busy(); }

  Bond& bond;
  std::size_t number;
  ChannelLink link;
  bool failed = false;  // Then it carries only probes. Never so for all of a bond's.
  bool has_worked = false;
  Instant probed_at = Instant::min();
  Duration probe_pause{};
  Duration silence{};
  bool pinged = false;                 // In this silence.
  std::optional<Duration> outlived{};  // The part of it since another way first showed life.
  RecentPeak lull{};                   // Such parts that ended well.
};

Bond::Bond(io::Loop& loop, const wire::Credentials& credentials, Link::Observer& observer,
           DuplexLoads& loads, NodeId node, const ClusterMap::Node& where)
    : loop_(loop), credentials_(credentials), observer_(observer), loads_(loads), node_(node) {
  MoveTo(where);
}

Bond::~Bond() = default;

std::span<const std::unique_ptr<Bond::Strand>> Bond::strands() const {
  return std::span(strands_).first(ways_);
}

void Bond::MoveTo(const ClusterMap::Node& where) {
  const std::vector<io::Way> ways = io::WaysTo(loop_, where.data, where.cards);
  for (std::size_t number = strands_.size(); number < ways.size(); ++number) {
    strands_.push_back(std::make_unique<Strand>(*this, number, ways[number]));
  }
  ways_ = ways.size();
  favourite_ = ways_ > 1 ? loop_.Random() % ways_ : 0;
  for (const auto& strand : strands()) {
    strand->link.MoveTo(ways[strand->number]);
    strand->failed = !ways[strand->number].presumed;
  }
  for (const auto& spare : std::span(strands_).subspan(ways_)) {
    spare->link.Abandon();
    while (Call* const call = spare->link.TakeAbandoned()) Ask(*call);
  }
}

void Bond::Ask(Call& call) {
  if (ways_ == 1) return strands_.front()->link.Ask(call);
  const auto* const store = std::get_if<wire::StoreFragment>(&call.request());
  const std::uint64_t bytes = store != nullptr ? store->length : wire::BytesRead(call.request());
  CardLoads& loads = store != nullptr ? loads_.out : loads_.in;
  ChannelLink& link = Choose(loads, bytes).link;
  link.Ask(call, loads.Add(link.way().card, bytes));
}

void Bond::Tell(Request request) {
  if (!std::holds_alternative<wire::DataPing>(request) &&
      !std::holds_alternative<wire::PaddedPing>(request)) {
    return Choose(loads_.out, 0).link.Tell(std::move(request));
  }
  ProbeFailed();
  for (const auto& strand : strands()) {
    if (!strand->failed) strand->link.Tell(request);
  }
}

void Bond::Connect() { Choose(loads_.out, 0).link.Connect(); }

void Bond::Disconnect() {
  for (const auto& strand : strands()) strand->link.Disconnect();
}

// A call that fails may ask this node again, so every way is cleared before any is told.
void Bond::GiveUp(const std::string& why) {
  for (const auto& strand : strands()) strand->link.Abandon();
  ForgetFailures();
  observer_.OnFailure(node_, why);
  for (std::size_t number = 0; number < ways_; ++number) strands_[number]->link.FailAbandoned();
}

void Bond::Shun() {
  for (std::size_t number = 0; number < ways_; ++number) strands_[number]->link.Shun();
}

bool Bond::busy() const { return std::ranges::any_of(strands(), &Strand::Owes); }

Bond::Strand& Bond::Choose(const CardLoads& loads, std::uint64_t bytes) {
  const AddressBook book = observer_.addresses();
  for (const auto& strand : strands()) {
    if (book.HasFailed(node_, strand->number) && !strand->link.busy() && HasOtherThan(*strand)) {
      strand->failed = true;
    }
  }
  ProbeFailed();
  return **std::ranges::min_element(strands(), {}, [&](const std::unique_ptr<Strand>& strand) {
    const io::Way& way = strand->link.way();
    return std::tuple(strand->failed, book.HasFailed(node_, strand->number), ~way.rank,
                      loads.FullnessWith(way.card, bytes), strand->link.unanswered(),
                      (strand->number + favourite_) % ways_);
  });
}

// Padded, since some links pass only small packets.
void Bond::ProbeFailed() {
  for (const auto& strand : strands()) {
    if (!strand->failed) continue;
    Duration& pause = strand->probe_pause;
    const Instant now = loop_.Now();
    if (now - std::max(pause, strand->link.busy() ? kWayProbePeriod : 0s) < strand->probed_at) {
      continue;
    }
    const bool is_likely = strand->has_worked || strand->link.way().presumed;
    pause = std::clamp(2 * pause, kFirstWayProbe, is_likely ? kWayProbePeriod : kRarestWayProbe);
    strand->probed_at = now;
    strand->link.Disconnect();
    strand->link.Tell(wire::PaddedPing{Bytes(wire::kPingPaddingBytes)});
  }
}

Duration Bond::Listen(Duration awake) {
  if (ways_ == 1) return strands_.front()->link.Listen(awake);
  bool lives = std::exchange(replied_, false);
  for (const auto& strand : strands()) {
    strand->silence = strand->link.Listen(awake);
    lives |= strand->Owes() && strand->silence == 0s;
  }
  silence_ = lives || !busy() ? Duration() : silence_ + awake;
  for (const auto& strand : strands()) {
    if (!strand->failed) Judge(*strand, awake, lives);
  }
  return silence_;
}

void Bond::Judge(Strand& strand, Duration awake, bool node_lives) {
  const Instant now = loop_.Now();
  if (strand.silence == 0s) {
    if (strand.outlived) strand.lull.Note(*std::exchange(strand.outlived, std::nullopt), now);
    strand.pinged = false;
    return;
  }
  if (strand.silence >= kPingAfter && !std::exchange(strand.pinged, true)) {
    strand.link.Tell(wire::DataPing{});
  }
  if (strand.outlived) *strand.outlived += awake;
  if (!node_lives) return;
  strand.outlived = strand.outlived.value_or(Duration());
  const Duration patience = std::clamp(2 * strand.lull.At(now), kLinkPatience, kMostWayPatience);
  if (*strand.outlived >= patience && HasOtherThan(strand)) strand.link.GiveUp("silent");
}

bool Bond::HasOtherThan(const Strand& strand) const {
  return std::ranges::any_of(strands(), [&](const std::unique_ptr<Strand>& other) {
    return other.get() != &strand && !other->failed;
  });
}

void Bond::OnReply(Strand& strand) {
  strand.failed = false;
  strand.has_worked = replied_ = true;
  observer_.addresses().NoteFailed(node_, strand.number, false);
  observer_.OnReply(node_);
}

void Bond::OnFailure(Strand& strand, const std::string& why) {
  if (!HasOtherThan(strand)) {
    ForgetFailures();
    return observer_.OnFailure(node_, why);
  }
  if (std::exchange(strand.failed, true)) return;
  strand.outlived.reset();
  strand.pinged = false;
  strand.probed_at = loop_.Now();
  strand.probe_pause = kFirstWayProbe;
  observer_.addresses().NoteFailed(node_, strand.number, true);
  while (Call* const call = strand.link.TakeAbandoned()) Ask(*call);
}

// When all have failed, it was the node.
void Bond::ForgetFailures() {
  silence_ = {};
  for (const auto& strand : strands()) {
    strand->failed = !strand->link.way().presumed && !strand->has_worked;
    strand->probed_at = Instant::min();
    strand->outlived.reset();
    strand->pinged = false;
    observer_.addresses().NoteFailed(node_, strand->number, false);
  }
}

}  // namespace sluice::transfer
