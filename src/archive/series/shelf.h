// Where an archive puts the steps that it must release before --every has matched. If that is
// mistyped, they may be the very steps that were meant.
#pragma once

#include "archive/series/recipe.h"
#include "archive/step_export.h"

namespace sluice::archive {

class Shelf {
 public:
  Shelf(const std::filesystem::path& archive, const Recipe& recipe, const Client& client,
        const Options& options);

  // The whole step is on the disk when it succeeds.
  [[nodiscard]] Status Keep(const LiveStep& step);
  // Once --every has matched. What another value has left stays.
  [[nodiscard]] Status Clear();

 private:
  const std::filesystem::path folder_;
  const Client& client_;
  const Options& options_;
  Options alone_;  // No other part helps, and single steps are not told of.
  std::optional<StepExport::Context> context_;
  bool is_clear_ = false;
};

}  // namespace sluice::archive
