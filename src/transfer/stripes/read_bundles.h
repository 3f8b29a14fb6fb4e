// Reorders a plan's small reads, so that those for one node leave together. Their requests then
// share a packet, their replies fill whole ones, and each side wakes once for them all.
#pragma once

#include <list>

#include "transfer/stripes/read_plan.h"

namespace sluice::transfer {

class ReadBundles {
 public:
  using Bundle = std::list<FragmentRead>;

  // As for ReadPlan. Reads from flash keep their order, which is what lets readers share them.
  ReadBundles(const GetJob& job, std::uint64_t random);

  [[nodiscard]] std::uint64_t bytes() const { return plan_.bytes(); }
  [[nodiscard]] bool empty() const { return ahead_.empty() && plan_.empty(); }
  // The earliest read that is left. If it is small, later small ones for its node come with it, as
  // long as they all fit in `most_bytes`. Of a mirror, they name the copy that this node has.
  [[nodiscard]] Bundle Next(std::uint64_t most_bytes);

 private:
  ReadPlan plan_;
  std::uint64_t random_;
  bool keep_order_;
  Bundle ahead_;  // Taken from the plan, and still to be given out.
};

}  // namespace sluice::transfer
