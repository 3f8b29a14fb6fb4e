// Where an archive puts steps that it releases without giving them a row, though they may be
// wanted.
#pragma once

#include "archive/step_export.h"

namespace sluice::archive {

class Shelf {
 public:
  // `arrays` is as in StepExport::Context.
  Shelf(std::filesystem::path folder, const Client& client, Options options,
        std::set<std::string> arrays = {});

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  [[nodiscard]] bool IsInUse() const { return context_.has_value(); }

  // The step is on the disk when it succeeds.
  [[nodiscard]] Status Keep(const LiveStep& step);
  [[nodiscard]] Status Clear();

 private:
  const std::filesystem::path folder_;
  const Client& client_;
  const std::set<std::string> arrays_;
  Options alone_;  // No other part helps, and single steps are not told of.
  std::optional<StepExport::Context> context_;
  bool is_clear_ = false;
};

}  // namespace sluice::archive
