// Until --every and each name of --arrays have matched a step, they may be mistyped, and a release
// would lose what was meant. This keeps the steps that wait for such a match.
#pragma once

#include <map>
#include <set>

#include "archive/crew.h"
#include "archive/live_step.h"
#include "archive/series/catalog.h"

namespace sluice::archive {

class Probation {
 public:
  // What the catalog has, has matched.
  Probation(const Catalog& catalog, bool is_trusted, const Options& options);

  // For every step that comes.
  void Meet(Step step, const Declaration& declaration);
  [[nodiscard]] bool HasMetMultiple() const { return has_met_multiple_; }
  [[nodiscard]] bool IsOver() const { return IsEveryRight() && unmet_.empty(); }

  // For a step that the archive is done with.
  void Hold(const LiveStep& step) { held_[step.step] = step.fingerprint; }
  [[nodiscard]] std::vector<Step> TakeCleared();
  // They will come again.
  void Forget() { held_.clear(); }

  // Steps that only precede the stream's first multiple of --every show no mistake. If the model
  // waits for room for `waiting`, and that shows none either, the oldest may go to the shelf.
  [[nodiscard]] bool MayYield() const { return !IsEveryRight() && !held_.empty(); }
  [[nodiscard]] std::optional<LiveStep> YieldTo(Step waiting);

 private:
  [[nodiscard]] bool IsEveryRight() const { return is_trusted_ || has_met_multiple_; }
  [[nodiscard]] bool PassesMultiple(Step step);

  const Recipe recipe_;
  const Options& options_;
  const bool is_trusted_;
  bool has_met_multiple_;
  std::set<std::string> unmet_;
  std::map<Step, std::uint64_t> held_;  // With their fingerprints.
  bool has_told_of_every_ = false;
  bool has_told_of_arrays_ = false;
};

}  // namespace sluice::archive
