#include "dataset/row_ranges.h"

#include <algorithm>
#include <cstdlib>

#include "base/text.h"
#include "dataset/region.h"
#include "dataset/valid_range.h"
#include "geometry/box.h"
#include "geometry/strided.h"
#include "packing/marks.h"

namespace sluice::dataset {

std::vector<Attribute> RangeFromLog(const Json& attributes, const ArraySpec& declared) {
  std::vector<Attribute> range;
  for (const auto& item : attributes.items()) {
    const Json& value = item.value();
    const std::vector<double> numbers =
        Each(value.is_array() ? value : Json::array({value}), [](const Json& each) {
          return each.is_number() ? each.get<double>()
                                  : std::strtod(each.get<std::string>().c_str(), nullptr);
        });
    const Attribute* const first = FindAttribute(declared.attributes, item.key());
    if (first != nullptr && first->is_text) continue;
    Attribute typed{item.key(), false, value.is_array(),
                    first != nullptr ? first->dtype : declared.dtype};
    for (const double number : numbers) {
      std::ranges::copy(
          packing::StoredMark({.dtype = typed.dtype}, DType::kFloat64, FillValue(number)),
          std::back_inserter(typed.numbers));
    }
    const bool fits = typed.numbers.size() == numbers.size() * SizeOf(typed.dtype);
    range.push_back(fits ? typed : Attribute::Of(item.key(), numbers));
  }
  return range;
}

void NoteRange(std::uint64_t row, std::vector<Attribute> range, Origin& origin) {
  if (origin.ranges.empty() || origin.ranges.back().attributes != range)
    origin.ranges.push_back({row, std::move(range)});
}

void SettleRange(bool is_reduced, ArraySpec& variable, Origin& origin) {
  if (origin.ranges.empty()) return;
  const std::vector<Attribute> first = origin.ranges.front().attributes;
  const bool is_one = origin.ranges.size() == 1;
  if (!is_one || first != RangeAttributesOf(origin.declared))
    variable =
        WithRangeAttributes(variable, is_one && !is_reduced ? first : std::vector<Attribute>());
  if (is_one || is_reduced) origin.ranges.clear();
  if (!origin.ranges.empty()) origin.is_as_written = false;
}

Status MaskInvalid(const ArraySpec& variable, const Origin& origin, std::uint64_t row,
                   const Target& piece) {
  const auto next = std::ranges::upper_bound(origin.ranges, row, {}, &RangeOfRows::first_row);
  if (next == origin.ranges.begin()) return {};
  const auto valid = ValidRange::Of(WithRangeAttributes(origin.declared, (next - 1)->attributes));
  if (!valid) return {};
  const auto pattern = geometry::Strided::Of(piece.box.count, piece.strides, SizeOf(piece.dtype));
  Bytes values(pattern.bytes());
  geometry::Gather(static_cast<const std::byte*>(piece.data), pattern, 0, values);
  const DType as_read =
      piece.dtype == origin.declared.dtype ? packing::TypeAsRead(origin.declared) : piece.dtype;
  if (!variable.fill.empty()) {
    valid->MarkOthers(as_read, variable.fill, values);
    geometry::Scatter(values, static_cast<std::byte*>(piece.data), pattern, 0);
    return {};
  }
  for (std::size_t at = 0; at < values.size(); at += SizeOf(as_read)) {
    const long double value = packing::RealOf(as_read, ByteView(values).subspan(at));
    if (valid->Covers(value, value)) continue;
    return Fail(Code::kConflict,
                "{} has values outside a valid range that changes from step to step, and no fill "
                "value to mark them: open the steps of each range by themselves",
                Quoted(variable.name));
  }
  return {};
}

}  // namespace sluice::dataset
