#include "client/states/past_plans.h"

#include <algorithm>

namespace sluice::client {
namespace {

// Past this many pieces, one more round trip is nothing.
constexpr std::size_t kMostUsualPieces = 256;

std::uint64_t BytesToKeep(const core::Layout& wanted, const core::Plan& plan) {
  // A box of many axes has them on the heap.
  constexpr std::uint64_t kBoxHeapBytes = 2 * (kMaxAxes + 2) * sizeof(Dims::value_type);
  return plan.layouts.size() * sizeof(Digest) +
         wanted.size() * (sizeof(core::Patch) + kBoxHeapBytes) +
         plan.matches.size() * (sizeof(core::Plan::Match) + kBoxHeapBytes);
}

}  // namespace

Matches PastPlan::Reuse() {
  if (!std::exchange(sorted, true)) {
    std::ranges::sort(matches, {}, [](const core::Plan::Match& match) {
      return std::tuple(match.wanted, match.put, match.stored.offset);
    });
  }
  return matches;
}

void PastPlans::NoteFirstGet(const core::Layout& wanted, const core::Plan& plan) {
  const bool small =
      !plan.as_before && std::max(wanted.size(), plan.matches.size()) <= kMostUsualPieces;
  usual_ = small ? wanted : core::Layout();
}

std::shared_ptr<PastPlan> PastPlans::Find(const Schema& schema, const core::Layout& wanted) {
  const auto place = PlaceOf(schema, wanted);
  if (place == kept_.end()) return std::make_shared<PastPlan>();
  kept_.splice(kept_.begin(), kept_, place);
  return place->plan;
}

void PastPlans::Keep(const Schema& schema, const core::Layout& wanted, core::Plan plan,
                     std::uint64_t covered_bytes) {
  if (plan.layouts.empty() || covered_bytes != core::BytesOf(wanted)) return;
  if (const auto place = PlaceOf(schema, wanted); place != kept_.end()) Forget(place);
  const std::uint64_t bytes = BytesToKeep(wanted, plan);
  if (bytes > kMostBytes) return;
  while (kept_.size() == kMostPlans || bytes_ + bytes > kMostBytes) Forget(std::prev(kept_.end()));

  PastPlan past{schema.digest(), wanted, std::move(plan.layouts), std::move(plan.matches)};
  kept_.push_front({std::make_shared<PastPlan>(std::move(past)), bytes});
  bytes_ += bytes;
}

std::list<PastPlans::Kept>::iterator PastPlans::PlaceOf(const Schema& schema,
                                                        const core::Layout& wanted) {
  return std::ranges::find_if(kept_, [&](const Kept& kept) {
    return kept.plan->declaration == schema.digest() && kept.plan->wanted == wanted;
  });
}

void PastPlans::Forget(std::list<Kept>::iterator place) {
  bytes_ -= place->bytes;
  kept_.erase(place);
}

}  // namespace sluice::client
