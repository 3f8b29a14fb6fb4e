#include "archive/series/probation.h"

#include <ranges>

#include "base/text.h"
#include "protocol/declaration.h"

namespace sluice::archive {

Probation::Probation(const Catalog& catalog, bool is_trusted, const Options& options)
    : recipe_(catalog.recipe),
      options_(options),
      is_trusted_(is_trusted),
      has_met_multiple_(recipe_.every == 1 || !catalog.series.empty()) {
  if (!is_trusted) unmet_ = recipe_.arrays;
  for (const Series& series : catalog.series) unmet_.erase(series.declared.name);
}

void Probation::Meet(Step step, const Declaration& declaration) {
  has_met_multiple_ |= recipe_.Takes(step);
  if (MayYield()) std::ignore = PassesMultiple(step);
  if (!recipe_.Takes(step)) return;
  for (const ArraySpec& array : declaration.arrays) unmet_.erase(array.name);
  if (std::exchange(has_told_of_arrays_, true)) return;
  for (const std::string& name : unmet_) {
    options_.tell(fmt::format(
        "There is no array {} in {}, so steps are held until it comes, even if the model must "
        "wait. Check --arrays, and if it is right, give --trust-filters",
        Quoted(name), core::NameOf(recipe_.stream, step)));
  }
}

std::vector<Step> Probation::TakeCleared() {
  if (!IsOver()) return {};
  const auto held = std::exchange(held_, {});
  const auto steps = std::views::keys(held);
  return {steps.begin(), steps.end()};
}

std::optional<LiveStep> Probation::YieldTo(Step waiting) {
  if (!MayYield() || PassesMultiple(std::max(waiting, held_.rbegin()->first))) return std::nullopt;
  const auto oldest = held_.extract(held_.begin());
  return LiveStep{recipe_.stream, oldest.key(), oldest.mapped()};
}

bool Probation::PassesMultiple(Step step) {
  const Step multiple = RoundUp(held_.begin()->first, recipe_.every);
  if (step <= multiple || recipe_.Takes(step)) return false;
  if (!std::exchange(has_told_of_every_, true)) {
    options_.tell(fmt::format(
        "There is no {}, so steps are held until a multiple of {} comes, even if the model must "
        "wait. Check --every, and if it is right, give --trust-filters",
        core::NameOf(recipe_.stream, multiple), recipe_.every));
  }
  return true;
}

}  // namespace sluice::archive
