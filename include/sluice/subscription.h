// How a consumer group joins a stream whose declarations do not name it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "sluice/model.h"

namespace sluice {

inline constexpr std::size_t kMaxSubscriptions = 64;        // to a stream
inline constexpr std::size_t kMaxSubscribedArrays = 1'024;  // in a subscription

struct Subscription {
  std::uint32_t ranks = 1;
  std::uint64_t every = 1;            // It takes the steps whose numbers are multiples of this,
  std::vector<std::string> arrays{};  // and that have any of these arrays. Empty: whatever arrays.
  // The most complete steps that wait for the group. Past that, or if a put needs their room, it
  // skips the oldest that none of its ranks has opened. None: it skips nothing.
  std::optional<std::uint32_t> max_lag{};

  // Where a new group begins. With neither of these, that is the oldest step which waits for a
  // subscriber, or else the next to be declared.
  std::optional<Step> first_step{};  // kAlreadyFreed if that step or a later one has been freed.
  bool from_oldest = false;          // As far back as the stream has every step.

  bool operator==(const Subscription&) const = default;
};

// The steps first, first + stride, ..., last.
struct StepRange {
  Step first = 0;
  Step last = 0;
  Step stride = 1;
  bool operator==(const StepRange&) const = default;
};

struct SubscriptionStatus {
  std::string group;
  Subscription terms;
  Step first_step = 0;              // As Client::Subscribe gives it.
  std::uint64_t held_steps = 0;     // That the group has yet to release.
  std::uint64_t skipped_steps = 0;  // Since it joined.
  bool workers = false;             // See Client::OpenWorker.
  std::vector<Step> set_aside{};    // Held steps that have reached their last worker's limits.
};

}  // namespace sluice
