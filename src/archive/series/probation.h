// Until --every and each name of --arrays have matched a step, they may be mistyped, and a release
// would lose what was meant. This keeps the steps that wait for such a match.
#pragma once

#include <set>

#include "archive/crew.h"
#include "archive/series/catalog.h"

namespace sluice::archive {

class Probation {
 public:
  // What the catalog has, has matched.
  Probation(const Catalog& catalog, bool is_trusted, const Options& options);

  // For every step that comes.
  void Meet(Step step, const Declaration& declaration);
  [[nodiscard]] bool IsOver() const { return is_every_right_ && unmet_.empty(); }

  // For a step that the archive is done with.
  void Hold(Step step) { held_.insert(step); }
  [[nodiscard]] std::vector<Step> TakeCleared();
  // They will come again.
  void Forget() { held_.clear(); }

  // Steps that only precede the stream's first multiple of --every show no mistake. If the model
  // waits for room for `waiting`, and that shows none either, they may go.
  [[nodiscard]] bool MayYield() const { return !is_every_right_ && !held_.empty(); }
  [[nodiscard]] std::vector<Step> YieldTo(Step waiting);

 private:
  [[nodiscard]] std::vector<Step> TakeHeld();
  [[nodiscard]] bool PassesMultiple(Step step);

  const Recipe recipe_;
  const Options& options_;
  bool is_every_right_;
  std::set<std::string> unmet_;
  std::set<Step> held_;
  bool has_told_of_every_ = false;
  bool has_told_of_arrays_ = false;
};

}  // namespace sluice::archive
