// Shows an archive's rows to Zarr's readers, by describing its variables and writing the small ones
// that number and count the steps. All of that can be made again from the catalog and the log.
#pragma once

#include <map>

#include "archive/crew.h"
#include "archive/series/catalog.h"
#include "archive/series/step_log.h"
#include "dataset/shown.h"

namespace sluice::archive {

class Publisher {
 public:
  Publisher(const std::filesystem::path& archive, const Catalog& catalog, const StepLog& log,
            Crew& crew)
      : archive_(archive), catalog_(catalog), log_(log), crew_(crew) {}

  // Readers of the consolidated metadata see all variables change at once. The first is for an
  // archive that has only grown since the last call, and the second trusts nothing that it wrote.
  [[nodiscard]] Status ShowGrowth();
  [[nodiscard]] Status ShowAfresh();
  // Until then a loss of power may leave a variable's own description behind the consolidated one.
  [[nodiscard]] Status Sync() const;
  // It writes nothing.
  [[nodiscard]] dataset::Shown Describe() const;

 private:
  struct Variable;

  [[nodiscard]] std::vector<Variable> Variables() const;
  [[nodiscard]] bool NeedsCount(std::uint32_t series) const;
  [[nodiscard]] bool ShowsTimesAsNumbers(std::uint32_t series) const;
  [[nodiscard]] Variable CountOf(std::uint32_t series) const;
  [[nodiscard]] Variable MadeBounds() const;
  [[nodiscard]] Status WriteEmptyChunks(std::uint32_t number, std::size_t statistic) const;
  [[nodiscard]] Status Write(const Variable& variable) const;
  [[nodiscard]] Status WriteNumbers(const Variable& variable, std::uint64_t first_row) const;
  [[nodiscard]] dataset::Shown ShownOf(const std::vector<Variable>& variables) const;
  [[nodiscard]] Status DescribeExactly(const std::vector<Variable>& variables);
  [[nodiscard]] Status Consolidate(const std::vector<Variable>& variables) const;

  const std::filesystem::path& archive_;
  const Catalog& catalog_;
  const StepLog& log_;
  Crew& crew_;
  // What was shown last: the rows, and each variable's outline.
  std::uint64_t rows_ = 0;
  std::map<std::string, std::string> described_;
  std::optional<dataset::Shown> shown_;
  bool has_grown_ = false;  // So the descriptions are files of its own making. See fence.h.
};

}  // namespace sluice::archive
