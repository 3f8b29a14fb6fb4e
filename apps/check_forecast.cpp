#include "check_forecast.h"

#include <set>

namespace sluice::cli {
namespace {

// Hosts that together reach less of their rates alone are held back by the nodes.
constexpr double kNearlyAll = 0.8;
constexpr double kStepsNeeded = 2;

}  // namespace

Forecast::Forecast(const ClusterStatus& cluster, const StripePolicy& policy, const Traffic& traffic,
                   const ModelOutput& model)
    : model_(model),
      policy_{.data = policy.data, .parity = policy.parity},
      node_memory_(std::numeric_limits<double>::max()),
      least_stall_(traffic.tiny.put_seconds) {
  std::set<std::string> hosts;
  std::set<std::string> racks;
  for (const NodeStatus& node : cluster.nodes) {
    hosts.insert(node.host);
    racks.insert(node.rack);
    node_memory_ = std::min(node_memory_, double(node.usage.memory_capacity));
  }
  const auto nodes = static_cast<std::uint32_t>(cluster.nodes.size());
  if (cluster.domains_are_hosts) nodes_per_domain_ = nodes / std::uint32_t(hosts.size());
  if (cluster.survives_rack) racks_ = racks.size();

  const auto rate = [&](const Timing& timing) {
    const double moving = std::max(timing.put_seconds - least_stall_, timing.put_seconds / 2);
    return double(timing.bytes) * Overhead(nodes) / moving;
  };
  const auto senders = double(traffic.together.hosts_put_seconds.size());
  const double together = rate(traffic.together);
  nodes_were_full_ = together < kNearlyAll * senders * rate(traffic.alone);
  host_rate_ = nodes_were_full_ ? rate(traffic.alone) : together / senders;
  node_rate_ = together / nodes;
  node_get_rate_ = double(traffic.together.bytes) / traffic.together.get_seconds / nodes;
}

double Forecast::Overhead(std::uint32_t nodes) const {
  const std::uint32_t data = std::max(1U, DataFragmentsFor(policy_, nodes / nodes_per_domain_));
  const double striped = double(data + policy_.parity) / data;
  return racks_ > 1 ? std::max(striped, double(racks_) / double(racks_ - 1)) : striped;
}

double Forecast::Stall(std::uint32_t nodes) const {
  const double rate = std::min(model_.hosts * host_rate_, nodes * node_rate_);
  return least_stall_ + double(model_.step_bytes) * Overhead(nodes) / rate;
}

double Forecast::StallAtBest(std::uint32_t nodes) const {
  if (nodes_were_full_) return Stall(nodes);
  return least_stall_ + double(model_.step_bytes) * Overhead(nodes) / (model_.hosts * host_rate_);
}

double Forecast::StepsInMemory(std::uint32_t nodes) const {
  const auto of_a_rack = static_cast<std::uint32_t>(racks_ > 1 ? DivideUp(nodes, racks_) : 0);
  const std::uint32_t for_repair = std::max(policy_.parity * nodes_per_domain_, of_a_rack);
  const std::uint32_t left = nodes - std::min(nodes, for_repair);
  return left * node_memory_ / (double(model_.step_bytes) * Overhead(nodes));
}

std::optional<std::uint32_t> Forecast::NodesFor(double share) const {
  // With these a quorum outlasts the losses, and repair has somewhere to go.
  const std::size_t least_domains = std::max<std::size_t>(2 * policy_.parity + 2, racks_);
  for (auto nodes = std::uint32_t(least_domains) * nodes_per_domain_; nodes <= kMaxNodes;
       nodes += nodes_per_domain_) {
    const double reading = double(model_.step_bytes) / (nodes * node_get_rate_);
    if (StepsInMemory(nodes) >= kStepsNeeded && reading <= model_.period_seconds &&
        Stall(nodes) <= share * model_.period_seconds) {
      return nodes;
    }
  }
  return std::nullopt;
}

}  // namespace sluice::cli
