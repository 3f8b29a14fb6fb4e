// Commands with which a consumer group joins a stream, or leaves it.
#pragma once

#include <string>

#include "protocol/terms.h"
#include "sluice/subscription.h"

namespace sluice::core {

// Each is refused if it would undo what has been done to the group's subscription since `as_of`.
struct Subscribe {
  std::string group;
  Subscription terms;
  LogIndex as_of = kWhenApplied;
  bool as_worker = false;  // It becomes a group of workers, and keeps any terms that it has.
  // An archive subscribes unasked, which is nobody's consent to freeing a backlog. A new
  // subscription notes that, until it is repeated without this.
  bool is_provisional = false;
};
struct Unsubscribe {
  std::string group;
  LogIndex as_of = kWhenApplied;
};

[[nodiscard]] Status CheckSubscription(const std::string& group, const Subscription& terms);

}  // namespace sluice::core
