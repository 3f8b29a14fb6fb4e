#include "archive/series/recipe.h"

#include "base/text.h"

namespace sluice::archive {

std::string_view NameOf(Statistic statistic) {
  constexpr std::array<std::string_view, 5> kNames{"value", "mean", "min", "max", "sum"};
  return kNames.at(static_cast<std::size_t>(statistic));
}

bool Recipe::Takes(const ArraySpec& array) const {
  return arrays.empty() || arrays.contains(array.name);
}

std::string Recipe::Describe() const {
  std::string text = "stream " + Quoted(stream);
  if (!arrays.empty()) text += fmt::format(" --arrays {}", fmt::join(arrays, ","));
  if (!takes_coordinates) text += " --no-coordinates";
  if (every != 1) text += fmt::format(" --every {}", every);
  if (!Reduces()) return text;
  const std::string length = span ? std::string(NameOf(*span)) : std::to_string(period);
  for (const Statistic each : statistics) text += fmt::format(" --{} {}", NameOf(each), length);
  if (skips_missing) text += " --skip-missing";
  if (period_start) text += fmt::format(" --period-start {}", *period_start);
  return text;
}

DType TypeOfMean(DType dtype) {
  if (IsInteger(dtype) || dtype == DType::kBool) return DType::kFloat64;
  return IsShortFloat(dtype) ? DType::kFloat32 : dtype;
}

}  // namespace sluice::archive
