#include "protocol/subscription_commands.h"

#include "base/text.h"
#include "protocol/declaration.h"

namespace sluice::core {

Status CheckSubscription(const std::string& group, const Subscription& terms) {
  if (Status named = CheckName("consumer group", group); !named) return named;
  const auto fail = [&](Code code, const std::string& why) {
    return Fail(code, "the subscription of group {} {}", Quoted(group), why);
  };
  if (terms.ranks == 0) return fail(Code::kInvalidArgument, "has no ranks");
  if (terms.every == 0) return fail(Code::kInvalidArgument, "needs an `every` of 1 or more");
  if (terms.max_lag == 0U) {
    return fail(Code::kInvalidArgument, "needs a max_lag of 1 or more, or none to skip nothing");
  }
  if (terms.first_step && terms.from_oldest) {
    return fail(Code::kInvalidArgument, "cannot begin both at a given step and at the oldest");
  }
  if (terms.ranks > kMaxRanks) {
    return fail(Code::kTooLarge, fmt::format("has more than {} ranks", kMaxRanks));
  }
  if (terms.every > kMaxStep || terms.first_step > kMaxStep) {
    return fail(Code::kTooLarge, fmt::format("passes the last step, which is {}", kMaxStep));
  }
  if (terms.arrays.size() > kMaxSubscribedArrays) {
    return fail(Code::kTooLarge, fmt::format("names more than {} arrays", kMaxSubscribedArrays));
  }
  for (const std::string& array : terms.arrays) {
    if (Status named = CheckName("array", array); !named) return named;
  }
  return {};
}

}  // namespace sluice::core
