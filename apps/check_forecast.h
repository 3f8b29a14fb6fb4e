// What measured traffic means for a model of another size, on other numbers of nodes.
// See journal/site-check.md.
#pragma once

#include <optional>

#include "base/striping.h"
#include "check_traffic.h"

namespace sluice::cli {

struct ModelOutput {
  std::uint64_t step_bytes = 0;
  double period_seconds = 0;
  std::uint32_t hosts = 0;
};

class Forecast {
 public:
  Forecast(const ClusterStatus& cluster, const StripePolicy& policy, const Traffic& traffic,
           const ModelOutput& model);

  // Bytes a second on the wire, with parity.
  [[nodiscard]] double host_rate() const { return host_rate_; }
  [[nodiscard]] double node_rate() const { return node_rate_; }
  // Otherwise a node may take more than was measured.
  [[nodiscard]] bool nodes_were_full() const { return nodes_were_full_; }

  [[nodiscard]] double Stall(std::uint32_t nodes) const;
  // It is less only where that rests on nodes that were not full.
  [[nodiscard]] double StallAtBest(std::uint32_t nodes) const;
  // Once as many hosts are lost as the parity covers.
  [[nodiscard]] double StepsInMemory(std::uint32_t nodes) const;
  // The fewest that hold two steps, serve each within a period, and stall the model for at most
  // `share` of a period. None if no number of nodes does.
  [[nodiscard]] std::optional<std::uint32_t> NodesFor(double share) const;

 private:
  // What is stored for each byte that is put.
  [[nodiscard]] double Overhead(std::uint32_t nodes) const;

  ModelOutput model_;
  StripePolicy policy_;
  std::size_t racks_ = 0;  // 0 unless the loss of one is to be survived.
  std::uint32_t nodes_per_domain_ = 1;
  double node_memory_ = 0;
  double least_stall_ = 0;
  double host_rate_ = 0;
  double node_rate_ = 0;
  double node_get_rate_ = 0;
  bool nodes_were_full_ = false;
};

}  // namespace sluice::cli
