#include "archive/series/masked_rows.h"

#include "dataset/roles.h"

namespace sluice::archive {

std::set<std::uint64_t> RowsToMask(const Catalog& catalog, const StepLog& log) {
  std::set<std::uint64_t> rows;
  if (!catalog.recipe.Reduces()) return rows;
  const std::vector<LoggedStep>& steps = log.steps();
  for (const Step step : log.source().aborted) rows.insert(log.Find(step)->row);
  for (const auto& [step, period] : log.unsummed()) {
    const LoggedStep lost{.step = step, .dating = {.period = period}};
    const std::size_t next = log.CountBelow(step);
    for (const std::size_t beside : {next - 1, next}) {
      if (beside < steps.size() && catalog.InOnePeriod(lost, steps[beside])) {
        rows.insert(steps[beside].row);
      }
    }
  }
  std::erase_if(rows, [&](std::uint64_t row) { return row >= log.rows() || log.IsMasked(row); });
  return rows;
}

bool IsMaskedWithItsRow(const Series& series) {
  return !series.coordinate &&
         (series.is_field || !(series.spans || dataset::IsTime(series.declared)));
}

}  // namespace sluice::archive
