#include "client/past_plans.h"

#include <algorithm>

namespace sluice::client {
namespace {

// A reader may make several gets of each step.
constexpr std::size_t kMostPlans = 8;

}  // namespace

std::shared_ptr<const PastPlan> PastPlans::Find(const Schema& schema,
                                                const core::Layout& wanted) const {
  const auto found = std::ranges::find_if(plans_, [&](const auto& plan) {
    return plan->declaration == schema.digest() && plan->wanted == wanted;
  });
  return found == plans_.end() ? std::make_shared<const PastPlan>() : *found;
}

void PastPlans::Keep(const Schema& schema, const core::Layout& wanted, const core::Plan& plan,
                     std::uint64_t covered_bytes) {
  if (plan.layouts.empty() || covered_bytes != core::BytesOf(wanted)) return;
  plans_.remove(Find(schema, wanted));
  PastPlan past{schema.digest(), wanted, plan.layouts, plan.matches};
  std::ranges::sort(past.matches, {}, [](const core::Plan::Match& match) {
    return std::tuple(match.wanted, match.put, match.stored.offset);
  });
  plans_.push_front(std::make_shared<const PastPlan>(std::move(past)));
  if (plans_.size() > kMostPlans) plans_.pop_back();
}

}  // namespace sluice::client
