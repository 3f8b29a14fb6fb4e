// What a reader keeps of its large plans, since the next step is usually cut up like the last.
//
// A put's layout fixes where its boxes are, and no two puts of a step overlap. So if some layouts
// once covered all that was wanted, they match it in the same way in any step that has them.
#pragma once

#include <list>
#include <memory>

#include "client/pieces.h"

namespace sluice::client {

struct PastPlan {
  Digest declaration;
  core::Layout wanted;
  std::vector<Digest> layouts;
  std::vector<core::Plan::Match> matches;  // For each wanted patch, in the order of reading.
};

class PastPlans {
 public:
  // Has no layouts if nothing is known of such a get.
  [[nodiscard]] std::shared_ptr<const PastPlan> Find(const Schema& schema,
                                                     const core::Layout& wanted) const;
  // Keeps a checked plan, if it names its layouts and leaves no hole.
  void Keep(const Schema& schema, const core::Layout& wanted, const core::Plan& plan,
            std::uint64_t covered_bytes);

 private:
  std::list<std::shared_ptr<const PastPlan>> plans_;  // Latest first.
};

}  // namespace sluice::client
