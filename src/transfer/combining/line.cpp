#include "transfer/combining/line.h"

namespace sluice::transfer {
namespace {

// Part of the shared memory's name. Change it with anything in Line::Memory, or in any request.
constexpr int kLineVersion = 5;
constexpr std::size_t kSlots = 2048;
// An owner that waits shows life this often. Nobody takes its request once it has not for so long,
// and anybody may take its slot.
constexpr Duration kTicketRenewal = 250ms;
constexpr Duration kTicketLapse = 1s;
// An owner that is carried looks this often, and so finds a renewal unless its carrier is late.
constexpr Duration kFareCheck = 2 * kFareRenewal;
// It need not, if another of its load does so for it.
constexpr Duration kRelaxedFareCheck = 5 * kFareRenewal;
// So that one request cannot push many others out.
constexpr std::size_t kLeastRequestsInRing = 64;

// A slot's state is its ticket's id, plus one of these. 0: it is free.
enum Phase : std::uint8_t { kFilling, kWaiting, kTaken, kAnswered, kPhases };

// Set in a load's id once it has changed hands.
constexpr std::uint64_t kTakenOver = 1;

bool Change(std::atomic<std::uint64_t>& state, std::uint64_t from, std::uint64_t to) {
  return state.compare_exchange_strong(from, to);
}

}  // namespace

struct alignas(kCacheLineBytes) Line::Slot {
  std::atomic<std::uint64_t> state;
  std::atomic<Instant> alive_at;  // Its owner's.
  std::atomic<io::Neighbours::Bell> bell;
  std::atomic<std::uint64_t> kind;
  std::atomic<std::uint64_t> place;
  std::atomic<std::uint64_t> weight;
  std::atomic<std::uint32_t> lane;
  std::atomic<std::uint32_t> may_relax;
  std::atomic<std::uint64_t> load;              // Names all that its carrier took with it.
  std::atomic<std::uint64_t> beat;              // Its carrier's,
  std::atomic<io::Neighbours::Thread> carrier;  // and the thread that made it.
  ParcelRing::SharedPlace request;
  ParcelRing::SharedPlace reply;

  [[nodiscard]] bool Lapsed(Instant now) const { return !io::Within(kTicketLapse, alive_at, now); }
};

// It follows the rings, so that those begin with a huge page.
struct Line::Memory {
  std::atomic<std::uint64_t> requests_written;
  std::atomic<std::uint64_t> replies_written;
  std::array<Slot, kSlots> slots;
};

Line::Line(io::Loop& loop, std::string_view name, Sizes sizes)
    : loop_(loop),
      neighbours_(loop.Meet(
          fmt::format("{}-{}-{}-{}", name, kLineVersion, sizes.request_bytes, sizes.reply_bytes),
          sizeof(Memory) + sizes.request_bytes + sizes.reply_bytes, [this] { OnRing(); })),
      memory_(*reinterpret_cast<Memory*>(neighbours_->memory().last(sizeof(Memory)).data())),
      requests_(memory_.requests_written,
                neighbours_->memory().subspan(sizes.reply_bytes, sizes.request_bytes)),
      replies_(memory_.replies_written, neighbours_->memory().first(sizes.reply_bytes)) {}

std::unique_ptr<Line::Ticket> Line::Offer(Terms terms, const std::function<Bytes()>& make_request,
                                          Ticket::Listener listener) {
  const std::uint64_t id = (loop_.Random() | kPhases) / kPhases * kPhases;
  const Instant now = loop_.Now();
  for (Slot& slot : memory_.slots) {
    const std::uint64_t state = slot.state;
    if (state != 0 && !slot.Lapsed(now)) continue;
    slot.alive_at = now;  // First, so that nobody takes it for an abandoned one.
    if (!Change(slot.state, state, id + kFilling)) continue;
    auto ticket = std::make_unique<Ticket>(*this, slot, id, std::move(listener));
    const Bytes request = make_request();
    if (request.size() > requests_.size() / kLeastRequestsInRing) return nullptr;
    slot.request.Store(requests_.Write(id + kWaiting, request));
    slot.bell = neighbours_->own_bell();
    slot.carrier = 0;
    slot.may_relax = 0;
    slot.kind = terms.kind;
    slot.place = terms.place;
    slot.weight = terms.weight;
    slot.lane = terms.lane;
    return Change(slot.state, id + kFilling, id + kWaiting) ? std::move(ticket) : nullptr;
  }
  return nullptr;
}

Line::Choice::Choice(Line& line, Terms own)
    : line_(line), load_(line.loop_.Random() & ~kTakenOver) {
  const Instant now = line.loop_.Now();
  for (Slot& slot : line.memory_.slots) {
    const std::uint64_t state = slot.state;
    if (state % kPhases != kWaiting || slot.kind != own.kind || slot.Lapsed(now)) continue;
    const std::uint64_t place = slot.place;
    const std::uint64_t weight = slot.weight;
    if (weight > line.replies_.size()) continue;
    candidates_.push_back({std::max(place, own.place) - std::min(place, own.place), weight,
                           slot.lane, state - kWaiting, &slot});
  }
  std::ranges::stable_sort(candidates_, {}, &Candidate::distance);
}

std::uint64_t Line::Choice::Weight() const {
  std::uint64_t sum = 0;
  for (const Candidate& candidate : candidates_) sum += candidate.weight;
  return sum;
}

std::uint64_t Line::Choice::WeightIn(std::uint32_t lane) const {
  std::uint64_t sum = 0;
  for (const Candidate& candidate : candidates_) {
    if (candidate.lane == lane) sum += candidate.weight;
  }
  return sum;
}

std::uint64_t Line::Choice::Take(std::uint32_t lane, std::uint64_t room, Fares& fares) {
  for (const auto& [distance, weight, its_lane, id, slot] : candidates_) {
    if (its_lane != lane || weight > room) continue;
    if (!Change(slot->state, id + kWaiting, id + kTaken)) continue;
    slot->load = load_;
    slot->carrier = line_.neighbours_->own_thread();
    room -= weight;
    fares.push_back(std::make_unique<Fare>(line_, *slot, id, load_));
    line_.neighbours_->Ring(slot->bell);
  }
  return room;
}

void Line::OnRing() {
  for (Ticket& ticket : tickets_) {
    if (ticket.slot_.state != ticket.seen_state_) ticket.LookIn(0s);
  }
}

Line::Ticket::Ticket(Line& line, Slot& slot, std::uint64_t id, Listener listener)
    : line_(line),
      slot_(slot),
      id_(id),
      listener_(std::move(listener)),
      seen_state_(id + kWaiting),
      vigil_(kFareCheck) {
  line.tickets_.push_back(*this);
  LookIn(kTicketRenewal);
}

Line::Ticket::~Ticket() {
  for (std::uint64_t state = slot_.state; state - id_ < kPhases;) {
    if (slot_.state.compare_exchange_strong(state, 0)) break;
  }
}

bool Line::Ticket::Withdraw() {
  if (Change(slot_.state, id_ + kWaiting, 0)) return true;
  waits_ = false;
  LookIn(0s);
  return false;
}

bool Line::Ticket::ReadReply(ByteSpan into) const {
  return line_.replies_.Read(id_ + kAnswered, slot_.reply.Load(), into);
}

Line::Fares Line::Ticket::TakeOver() {
  Fares fares;
  const std::uint64_t silent = slot_.load;
  if ((silent & kTakenOver) != 0) return fares;
  const std::uint64_t load = id_ | kTakenOver;
  for (Slot& slot : line_.memory_.slots) {
    const std::uint64_t state = slot.state;
    if (&slot == &slot_ || state % kPhases != kTaken || !Change(slot.load, silent, load)) continue;
    fares.emplace_back(std::make_unique<Fare>(line_, slot, state - kTaken, load))->Renew();
    line_.neighbours_->Ring(slot.bell);  // So that one of another PID namespace can sight it.
  }
  return fares;
}

void Line::Ticket::LookIn(Duration delay) {
  io::Task look = lifetime_.Guard([this, number = ++looks_] {
    if (number == looks_) Look();
  });
  delay == 0s ? line_.loop_.Post(std::move(look)) : line_.loop_.After(delay, std::move(look));
}

bool Line::Ticket::CarrierIsSilent(Instant now) {
  if (const std::uint64_t beat = slot_.beat; std::exchange(seen_beat_, beat) != beat) {
    vigil_.Heard(now);
    return false;
  }
  // This thread may lose its core at any point, so it looks again after asking.
  return vigil_.Look(*line_.neighbours_, slot_.carrier, now) >= kFarePatience &&
         slot_.beat == seen_beat_ && slot_.state == seen_state_;
}

void Line::Ticket::Look() {
  const Instant now = line_.loop_.Now();
  const std::uint64_t state = slot_.state;
  if (std::exchange(seen_state_, state) != state) vigil_.Heard(now);
  if (state - id_ < kPhases) slot_.alive_at = now;
  waits_ &= state == id_ + kWaiting;
  if (waits_) return LookIn(kTicketRenewal);

  const Listener listener = listener_;
  if (state == id_ + kTaken && !CarrierIsSilent(now)) {
    if (slot_.may_relax != 0 && !std::exchange(relaxes_, true)) {
      vigil_ = io::Vigil(kRelaxedFareCheck);
      vigil_.Heard(now);
    }
    LookIn(relaxes_ ? kRelaxedFareCheck : kFareCheck);
    return listener(News::kCarried);
  }
  unlink();
  if (state == id_ + kTaken) return listener(News::kStranded);
  listener(state == id_ + kAnswered ? News::kAnswered : News::kReturned);
}

Line::Fare::~Fare() {
  const io::Neighbours::Bell bell = slot_.bell;
  if (Renew() && Change(slot_.state, id_ + kTaken, 0)) line_.neighbours_->Ring(bell);
}

std::optional<Bytes> Line::Fare::ReadRequest() const {
  const ParcelRing::Place place = slot_.request.Load();
  if (place.bytes > line_.requests_.size() / kLeastRequestsInRing) return std::nullopt;
  Bytes request(place.bytes);
  if (!line_.requests_.Read(id_ + kWaiting, place, request)) return std::nullopt;
  return request;
}

bool Line::Fare::Renew() {
  if (slot_.state != id_ + kTaken || slot_.load != load_) return false;
  slot_.carrier = line_.neighbours_->own_thread();
  ++slot_.beat;
  return true;
}

void Line::Fare::LetRelax() {
  if (Renew()) slot_.may_relax = 1;
}

void Line::Fare::Answer(ByteView reply) {
  if (reply.size() > line_.replies_.size() || !Renew()) return;
  const ParcelRing::Place place = line_.replies_.Write(id_ + kAnswered, reply);
  line_.neighbours_->NoteTaken(place.start, RoundUp(place.bytes, kCacheLineBytes));
  if (!Renew()) return;
  slot_.reply.Store(place);
  const io::Neighbours::Bell bell = slot_.bell;
  if (Change(slot_.state, id_ + kTaken, id_ + kAnswered)) line_.neighbours_->Ring(bell);
}

}  // namespace sluice::transfer
