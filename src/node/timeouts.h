// How long the nodes wait for each other. Each wait must outlast the ones that it is built from.
#pragma once

#include <algorithm>

#include "base/periods.h"
#include "core/records/overview.h"

namespace sluice::node {

// How long the leader heeds a watcher's complaint, unless it is repeated.
inline constexpr Duration kComplaintLasts = 3 * kComplaintPeriod;

// How often a repair says that it still wants a catalog.
inline constexpr Duration kCatalogRenewalPeriod = 150ms;

// How long a batch may take to reach every node over slow links. Small ones need nothing extra.
constexpr Duration SlowLinkAllowance(std::size_t batch_bytes) {
  return batch_bytes < 256 * kKiB ? 0ms : 10ms * static_cast<Duration::rep>(batch_bytes / kKiB);
}

struct Timeouts {
  explicit Timeouts(const core::Overview& state)
      : slack(1ms * state.NodeCount() + 5ms * (state.replicated_bytes() / kMiB)),
        heartbeat_period(std::max<Duration>(100ms, 250us * state.NodeCount())) {}

  // How late a healthy node may be. A large ledger holds its control thread up, and a large
  // cluster's bursts queue on the links.
  Duration slack;
  Duration heartbeat_period;

  // Until a node goes around an upstream that is silent,
  Duration upstream = 5 * kPulsePeriod + slack;
  // sends a batch again,
  Duration resend = upstream + 50ms;
  // or asks everyone itself for a survey that it had sent down the tree.
  Duration relayed_survey = upstream;
  Duration survey = relayed_survey + 750ms;
  // Until a survey does without a node that its watchers find silent.
  Duration survey_of_silent = relayed_survey + 50ms;
  // Until a catalog that nobody has wanted again counts as idle.
  Duration catalog_lease = 3 * kCatalogRenewalPeriod + slack;
  // Until a node stops feeding one that has not renewed its subscription.
  Duration subscription = 6 * kSubscriptionPeriod + slack;

  // The longest gap in a healthy node's heartbeats when a relay fails. Then the leader summons it.
  Duration suspect = upstream + 500ms;
  // The longest gap in the news of anything healthy, even if a summons or an election is needed.
  Duration in_touch = suspect + 250ms + slack;

  // A client may need as long as its longest gap again, to find another gateway.
  Duration writer_lease = in_touch + 2 * kLongestLeaseGap;
  Duration pin_lease = in_touch + 4 * kLongestLeaseGap;
  // What a lease gains while some node is silent. One that is cut off goes on answering its clients
  // for `in_touch`, and only then do they call the voters.
  Duration lease_grace = kLongestLeaseGap;
  // A batch has waited so long that clients would do better elsewhere.
  Duration stuck = 2 * in_touch + 1s;
  // Clients route around a silent node by themselves, so this only decides when repair starts, and
  // can be long enough that no load reaches it. Half of that margin may stand in for the slack.
  Duration dead = in_touch + 4s - std::min<Duration>(2 * slack, 2s);
  // The same for a node whose data port still answers its watchers. No data is at risk meanwhile.
  Duration dead_though_answering = 3 * dead;
};

}  // namespace sluice::node
