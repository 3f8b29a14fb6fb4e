// What a reader keeps of its gets, since the next step is usually cut up and read like the last.
//
// A small get is asked for again along with the next open, which saves it a round trip. A large one
// keeps its matches: a put's layout fixes where its boxes are, and no two puts of a step overlap.
// So if some layouts once covered all that was wanted, they match it in the same way in any step
// that has them.
#pragma once

#include <list>
#include <memory>

#include "client/pieces/pieces.h"

namespace sluice::client {

struct PastPlan {
  Digest declaration;
  core::Layout wanted;
  std::vector<Digest> layouts;
  std::vector<core::Plan::Match> matches;
  bool sorted = false;

  // For each wanted patch, in the order of reading. Only a plan that is used again is sorted.
  [[nodiscard]] Matches Reuse();
};

class PastPlans {
 public:
  // Past either limit, the plans that were used longest ago are forgotten.
  static constexpr std::size_t kMostPlans = 8;
  static constexpr std::uint64_t kMostBytes = 128 * kMiB;

  // The last step's first get, if it was small. Otherwise empty.
  [[nodiscard]] const core::Layout& usual() const { return usual_; }
  void NoteFirstGet(const core::Layout& wanted, const core::Plan& plan);

  // Has no layouts if nothing is known of such a get.
  [[nodiscard]] std::shared_ptr<PastPlan> Find(const Schema& schema, const core::Layout& wanted);
  // Keeps a checked plan, if it names its layouts and leaves no hole.
  void Keep(const Schema& schema, const core::Layout& wanted, core::Plan plan,
            std::uint64_t covered_bytes);

 private:
  struct Kept {
    std::shared_ptr<PastPlan> plan;
    std::uint64_t bytes = 0;
  };

  std::list<Kept>::iterator PlaceOf(const Schema& schema, const core::Layout& wanted);
  void Forget(std::list<Kept>::iterator place);

  core::Layout usual_;
  std::list<Kept> kept_;  // The last used first.
  std::uint64_t bytes_ = 0;
};

}  // namespace sluice::client
