#include "core/membership/hosts.h"

#include <algorithm>
#include <ranges>

#include "base/coverage.h"
#include "core/cluster/domains.h"
#include "core/cluster/racks.h"
#include "core/cluster/room.h"
#include "core/windows/window.h"

namespace sluice::core {
namespace {

std::size_t CountHosts(const Overview& state, const auto& counts) {
  std::set<std::string_view> hosts;
  for (const Node& node : state.nodes) {
    if (counts(node)) hosts.insert(node.host());
  }
  return hosts.size();
}

std::size_t LiveHosts(const Overview& state) {
  return CountHosts(state, [](const Node& node) { return TakesPuts(node.state()); });
}

bool HasTooFewHosts(const Overview& state, NodeId leaving = kNoNode) {
  const std::size_t staying = CountHosts(state, [&](const Node& node) {
    return !node.removed && !node.draining && node.info.id != leaving;
  });
  return staying < (state.began_on_few_hosts ? kMinHostDomains : 2);
}

bool ShareAnAddress(const NodeInfo& one, const NodeInfo& other) {
  return one.control.host == other.control.host ||
         std::ranges::find_first_of(one.addresses, other.addresses) != one.addresses.end();
}

// A container has a name of its own, and a machine may be renamed. An address alone proves nothing
// behind NAT, nor a boot alone where namespaces stand for hosts.
std::string HostOf(const Overview& state, const NodeInfo& joining) {
  enum Evidence : std::uint8_t { kNone, kOwnName, kOthersName, kOwnBoot, kOthersBoot };
  const auto evidence = [&](const Node& node) {
    const NodeInfo& known = node.info;
    if (joining.boot == 0 || known.boot == 0) return kNone;
    const bool is_own = known.id == joining.id;
    const bool same_address = ShareAnAddress(known, joining);
    if (same_address && known.boot == joining.boot) return is_own ? kOwnBoot : kOthersBoot;
    if (known.host != joining.host) return kNone;
    if (!is_own) return kOthersName;
    return same_address ? kOwnName : kNone;
  };
  const auto best = std::ranges::max_element(state.nodes, {}, evidence);
  return best != state.nodes.end() && evidence(*best) != kNone ? best->host() : joining.host;
}

NodeId DomainOnHost(const Overview& state, NodeId joining, const std::string& host) {
  std::set<NodeId> taken;
  for (const Node& node : state.nodes) {
    if (node.domain != kNoNode && node.host() == host) return node.domain;
    if (node.info.id != joining) taken.insert(node.domain);
  }
  NodeId domain = 0;
  while (taken.contains(domain)) ++domain;
  return domain;
}

// Returns each node's domain before.
std::vector<NodeId> NumberDomains(Overview& state, bool by_host) {
  state.domains_are_hosts = by_host;
  std::vector<NodeId> before;
  std::map<std::string_view, NodeId> numbers;
  for (Node& node : state.nodes) {
    before.push_back(node.domain);
    if (node.domain == kNoNode) continue;
    node.domain =
        by_host ? numbers.try_emplace(node.host(), numbers.size()).first->second : node.info.id;
  }
  ReviewRacks(state);
  return before;
}

// Changes from nodes to hosts, or back, if `holds` afterwards.
bool ChangeDomainsIf(State& state, const auto& holds) {
  const std::vector<NodeId> before = NumberDomains(state, !state.domains_are_hosts);
  if (holds()) {
    state.began_on_few_hosts |= state.domains_are_hosts;
    state.rearranged_at = state.index;
    return true;
  }
  state.domains_are_hosts = !state.domains_are_hosts;
  for (std::size_t node = 0; node < before.size(); ++node) state.nodes[node].domain = before[node];
  ReviewRacks(state);
  return false;
}

bool HoldsAllWindows(const State& state) {
  const Windows windows(state);
  std::int64_t room = TotalRoom(state);
  for (const Stream& stream : std::views::values(state.streams)) {
    room -= windows.Of(stream).firm_bytes;
    if (room < 0) return false;
  }
  return !Overpromised(state);
}

}  // namespace

void PlaceOnHost(State& state, Node& node, const NodeInfo& joining) {
  const std::string host = HostOf(state, joining);
  node.domain = state.domains_are_hosts ? DomainOnHost(state, joining.id, host) : joining.id;
  node.host_alias = host == joining.host ? "" : host;
}

void ChooseFirstDomains(State& state) { NumberDomains(state, LiveHosts(state) >= kMinHostDomains); }

void ReviewDomains(State& state) {
  if (state.domains_are_hosts ? HasTooFewHosts(state) : LiveHosts(state) >= kMinHostDomains) {
    // Between two runs there is no window to go by.
    const std::int64_t room = TotalRoom(state);
    ChangeDomainsIf(state, [&] {
      return !state.domains_are_hosts || TotalRoom(state) >= room ||
             (TotalRoom(state) > room / 2 && HoldsAllWindows(state));
    });
  }
}

Status TryDomainsWithout(State& state, NodeId leaving, const std::function<Status()>& check) {
  if (!state.domains_are_hosts || !state.began_on_few_hosts || !HasTooFewHosts(state, leaving))
    return check();
  Status checked;
  ChangeDomainsIf(state, [&] { return (checked = check()).has_value(); });
  return checked;
}

bool RacksCostCover(const Overview& state, const std::function<bool(const Node&)>& counts) {
  return state.domains_are_hosts && LossesCoveredBy(state.policy, Breadth(state, counts)) <
                                        LossesCoveredBy(state.policy, CountHosts(state, counts));
}

std::string WhyHostsAreExposed(const Overview& state) {
  if (state.domains_are_hosts) {
    const std::size_t hosts = CountHosts(state, [](const Node& node) { return !node.removed; });
    if (hosts < kMinHostDomains) return "its nodes are on two hosts only; start one on a third";
    if (!RacksCostCover(state, [](const Node& node) { return !node.removed; })) return "";
    return "the parity is for two hosts at once, but these racks can spread the ledger's votes "
           "only for one; add a host to a rack that has a single one, or in a new rack";
  }
  if (LiveHosts(state) < kMinHostDomains) return "";
  return fmt::format(
      "stripes across its {} hosts would leave too little room for the streams' windows; add nodes "
      "on the smallest, or restart any node once fewer streams are open",
      LiveHosts(state));
}

}  // namespace sluice::core
