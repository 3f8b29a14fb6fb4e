#include "node/upkeep/rebuilt_copies.h"

#include "base/codec.h"
#include "store/reply_plan.h"

namespace sluice::node {
namespace {

constexpr Duration kKeptFor = 250ms;
// Then the readers had better try for themselves: it may be this node that is cut off.
constexpr Duration kLongestWait = 500ms;

// A small fragment counts as more, which bounds their number.
std::uint64_t CostOf(std::uint32_t length) { return std::max<std::uint64_t>(length, 32 * kKiB); }

}  // namespace

void RebuiltCopies::Read(const StripedFragment& fragment, wire::ReadSelection selection,
                         OnBody done) {
  if (!fragment.Valid() || !selection.further.empty()) return done(nullptr);
  const wire::DataRequest request{0, std::move(selection)};
  const Instant now = loop_.Now();
  Bytes key = Encode(fragment);
  auto copy = copies_.find(key);
  const bool is_new = copy == copies_.end();
  if (!is_new && copy->second.body) {
    copy->second.used_at = now;
    return done(Reply(request, copy->second));
  }

  Waiter waiter{Encode(request), std::move(done)};
  const std::uint64_t bytes = waiter.bytes() + (is_new ? CostOf(fragment.length()) : 0);
  if ((!is_new && now - copy->second.asked_at > kLongestWait) || !MakeRoomFor(bytes)) {
    return waiter.done(nullptr);
  }
  bytes_ += bytes;
  if (is_new) copy = copies_.emplace(std::move(key), Copy{fragment.length(), now, now}).first;
  copy->second.waiting.push_back(std::move(waiter));
  if (!is_new) return;
  SweepLater();
  means_.rebuild(fragment, [this, copy](transfer::SharedBody body) {
    copy->second.body = std::move(body);
    copy->second.used_at = loop_.Now();
    AnswerWaiting(copy->second);
    if (!copy->second.body) Drop(copy);
  });
}

bool RebuiltCopies::MakeRoomFor(std::uint64_t bytes) {
  while (bytes_ + bytes > means_.most_bytes) {
    const auto idlest = std::ranges::min_element(copies_, {}, [](const auto& entry) {
      return entry.second.body ? entry.second.used_at : Instant::max();
    });
    if (idlest == copies_.end() || !idlest->second.body) return false;
    Drop(idlest);
  }
  return true;
}

io::ScratchPool::Lease RebuiltCopies::Reply(const wire::DataRequest& request,
                                            const Copy& copy) const {
  const std::optional<store::ReplyPlan> plan = store::PlanReply(request, copy.length);
  if (!copy.body || !plan) return nullptr;
  io::ScratchPool::Lease reply = means_.try_take(plan->reply_bytes());
  return reply && store::BuildReply(request, *plan, *copy.body, *reply) ? reply : nullptr;
}

void RebuiltCopies::AnswerWaiting(Copy& copy) {
  for (const Waiter& waiter : std::exchange(copy.waiting, {})) {
    bytes_ -= waiter.bytes();
    waiter.done(Reply(Decode<wire::DataRequest>(waiter.request).value(), copy));
  }
}

RebuiltCopies::Copies::iterator RebuiltCopies::Drop(Copies::iterator copy) {
  bytes_ -= CostOf(copy->second.length);
  return copies_.erase(copy);
}

void RebuiltCopies::SweepLater() {
  if (copies_.empty() || std::exchange(sweeping_, true)) return;
  loop_.After(kKeptFor / 2, lifetime_.Guard([this] {
    sweeping_ = false;
    const Instant now = loop_.Now();
    for (auto next = copies_.begin(); next != copies_.end();) {
      Copy& copy = next->second;
      if (!copy.body && now - copy.asked_at > kLongestWait) AnswerWaiting(copy);
      next = copy.body && now - copy.used_at > kKeptFor ? Drop(next) : std::next(next);
    }
    SweepLater();
  }));
}

}  // namespace sluice::node
