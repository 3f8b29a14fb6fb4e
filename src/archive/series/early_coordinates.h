// A model may put its grid in a step of its own, which the recipe does not take. That step is still
// held when the first field names those arrays, so they can be saved beside the store.
#pragma once

#include <map>

#include "archive/series/recipe.h"
#include "archive/series/shelf.h"

namespace sluice::archive {

class EarlyCoordinates {
 public:
  EarlyCoordinates(const std::filesystem::path& archive, const Recipe& recipe, const Client& client,
                   const Options& options);

  // For a step that is passed over, and held.
  void Note(const LiveStep& step, const Declaration& declaration);
  // For one that is taken. Saves the noted steps that have coordinates which it lacks.
  [[nodiscard]] Status SaveFor(const Declaration& declaration);
  void Forget() { noted_.clear(); }

 private:
  const std::filesystem::path folder_;
  const Recipe& recipe_;
  const Client& client_;
  const Options& options_;
  std::map<std::string, std::pair<LiveStep, ArraySpec>> noted_;  // The last of each name.
};

}  // namespace sluice::archive
