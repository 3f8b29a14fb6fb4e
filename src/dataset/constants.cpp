#include "dataset/constants.h"

#include <algorithm>
#include <cmath>

#include "dataset/region.h"
#include "geometry/box.h"
#include "packing/unaligned.h"

namespace sluice::dataset {
namespace {

// The means of one grid over periods of different lengths differ by their rounding.
bool AreAlike(ByteView one, ByteView other, bool are_means) {
  if (std::ranges::equal(one, other)) return true;
  for (std::size_t at = 0; are_means && at < one.size(); at += sizeof(double)) {
    const auto mine = packing::Load<double>(&one[at]);
    const auto theirs = packing::Load<double>(&other[at]);
    const bool is_close = mine == theirs || std::abs(mine - theirs) <= 1e-12 * std::abs(mine);
    if (!is_close && !(std::isnan(mine) && std::isnan(theirs))) return false;
  }
  return are_means;
}

}  // namespace

Result<std::optional<std::uint64_t>> Constants::OnlyRowOf(const Dataset& dataset,
                                                          const ArraySpec& variable) {
  Seen& seen = seen_[variable.name];
  Box box = geometry::Whole(variable.shape);
  box.count[0] = 1;
  Bytes values(geometry::Elements(box.count) * SizeOf(variable.dtype));
  Bytes absent(values.size());
  if (!variable.fill.empty())
    FillPiece(Spelt({variable.name, box, variable.dtype, absent.data()}), variable.fill);
  const bool are_means = dataset.is_reduced() && variable.dtype == DType::kFloat64;
  for (; !seen.moves && seen.rows < dataset.rows(); ++seen.rows) {
    box.start[0] = seen.rows;
    const Status read = dataset.Read({variable.name, box, variable.dtype, values.data()});
    if (!read && read.error().code != Code::kHole) return Fail(read.error());
    if (!read || (!variable.fill.empty() && values == absent)) continue;
    if (!seen.first) {
      seen.first = seen.rows;
      seen.values = values;
    }
    seen.moves = !AreAlike(seen.values, values, are_means);
  }
  return seen.moves ? std::nullopt : std::optional(seen.first.value_or(0));
}

}  // namespace sluice::dataset
