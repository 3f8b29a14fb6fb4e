#include "transfer/links/stand_in.h"

#include "base/codec.h"

namespace sluice::transfer {
namespace {

constexpr std::size_t kMaxCopies = 32;
// A copy that is in use stays, and the newcomer is refused: taking turns would double the traffic.
constexpr Duration kInUseFor = 100ms;
constexpr Duration kKeptFor = 250ms;

}  // namespace

struct StandIn::Copy final : Call {
  Copy(const Request& read, Body room) : Call(read), body(std::move(room)) {}

  io::Landing Land(std::size_t bytes) override {
    landed = bytes == body->size();
    return landed ? io::Landing{*body} : io::Landing{};
  }
  void OnAnswer(const Answer& answer) override {
    if (!Succeeded(answer) || !landed) body.reset();
    for (const auto& done : std::exchange(waiting, {})) done(body);
  }

  Body body;  // Null once the fetch has failed.
  bool landed = false;
  std::vector<std::function<void(Body)>> waiting;  // Empty once the fetch has ended.
  Instant used_at;
};

StandIn::StandIn(io::Loop& loop, wire::Credentials credentials,
                 std::function<Body(std::uint64_t)> try_take)
    : loop_(loop), try_take_(std::move(try_take)), links_(loop, std::move(credentials)) {}

StandIn::~StandIn() = default;

void StandIn::SetMap(ClusterMap map) {
  loop_.Post([this, map = std::move(map)] { links_.SetMap(map); });
}

void StandIn::Read(wire::DataRequest request, std::function<void(Body)> done) {
  loop_.Post(
      [this, request = std::move(request), done = std::move(done)] { Serve(request, done); });
}

void StandIn::Serve(const wire::DataRequest& request, std::function<void(Body)> done) {
  Bytes key = Encode(request.what);
  if (const auto found = copies_.find(key); found != copies_.end()) {
    Copy& copy = *found->second;
    if (copy.body) copy.used_at = loop_.Now();
    return copy.waiting.empty() ? done(copy.body) : copy.waiting.push_back(std::move(done));
  }

  DropIdleFor(kInUseFor);
  const std::uint64_t length = wire::BytesRead(request.what);
  const std::uint64_t bytes = length + ChecksumBytes(length);
  std::uint64_t kept = 0;
  for (const auto& [read, copy] : copies_) kept += copy->body ? copy->body->size() : 0;
  const NodeId holder = request.routing.holder;
  const bool able = length > 0 && kept + bytes <= wire::kStandInBytes &&
                    copies_.size() < kMaxCopies && links_.StandingOf(holder) == Standing::kGood;
  Body room = able ? try_take_(bytes) : nullptr;
  if (!room) return done(nullptr);

  Copy& copy = *(copies_[std::move(key)] = std::make_unique<Copy>(request.what, std::move(room)));
  copy.used_at = loop_.Now();
  copy.waiting.push_back(std::move(done));
  links_.Ask(holder, copy);
  SweepLater();
}

void StandIn::DropIdleFor(Duration idle) {
  std::erase_if(copies_, [since = loop_.Now() - idle](const auto& entry) {
    return entry.second->waiting.empty() && entry.second->used_at <= since;
  });
}

void StandIn::SweepLater() {
  if (copies_.empty() || std::exchange(sweeping_, true)) return;
  loop_.After(kKeptFor, [this] {
    sweeping_ = false;
    DropIdleFor(kKeptFor / 2);
    SweepLater();
  });
}

}  // namespace sluice::transfer
