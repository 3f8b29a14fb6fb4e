#include "layer/arrears.h"

#include <algorithm>

namespace sluice::netcdf {

void Arrears::Add(std::uint64_t record, Coverage coverage) {
  if (!debts.empty() && debts.back().end == record && !debts.back().was_discarded &&
      debts.back().coverage == coverage) {
    ++debts.back().end;
  } else {
    debts.push_back({record, record + 1, std::move(coverage)});
  }
}

std::vector<const Coverage*> Arrears::Of(std::uint64_t record) const {
  std::vector<const Coverage*> found;
  for (const Debt& debt : debts) {
    if (debt.first <= record && record < debt.end) found.push_back(&debt.coverage);
  }
  return found;
}

bool Arrears::HasAny(std::uint64_t first, std::uint64_t end) const {
  return std::ranges::any_of(
      debts, [&](const Debt& debt) { return debt.first < end && first < debt.end; });
}

void Arrears::DropBefore(std::uint64_t record) {
  for (Debt& debt : debts) debt.first = std::max(debt.first, record);
  std::erase_if(debts, [](const Debt& debt) { return debt.first >= debt.end; });
}

void Arrears::Pay(std::uint64_t record, const Coverage& coverage) {
  for (Debt& debt : debts) {
    if (debt.first == record && !coverage.LackOf(debt.coverage)) ++debt.first;
  }
  DropBefore(0);
}

}  // namespace sluice::netcdf
