#include "late_marks.h"

#include <ranges>

#include "base/text.h"
#include "packing/marks.h"
#include "packing/plain_arithmetic.h"
#include "precision.h"

namespace sluice::adios {

void LateMarks::Check(const Catalog& catalog, const Settings& settings) const {
  const PlainArithmetic arithmetic;
  for (const Rounded& earlier : std::views::values(rounded_)) {
    const ArraySpec now = ArrayFor(earlier.variable, catalog, settings);
    for (const char* name : packing::kMarkAttributes) {
      if (FindAttribute(earlier.array.attributes, name) != nullptr) continue;
      packing::ForEachNumber(FindAttribute(now.attributes, name), [&](DType dtype, ByteView bytes) {
        const long double mark = packing::RealOf(dtype, bytes);
        const long double became = AsStored({mark, -mark}, earlier.variable, earlier.array).first;
        const bool may_be_there = became >= earlier.range.first && -became >= earlier.range.second;
        if (!may_be_there || became == AsStored({mark, -mark}, earlier.variable, now).first) return;
        Refuse(
            "variable {} gets its {} only now, so earlier steps may hold {} where {} was put. "
            "With KeepBits or Float32, define that attribute before the variable's first EndStep",
            Quoted(now.name), name, static_cast<double>(became), static_cast<double>(mark));
      });
    }
  }
}

void LateMarks::Note(const Header& header, const Settings& settings) {
  for (auto extremes = header.extremes.begin();
       const Variable& variable : header.catalog.variables) {
    const auto& [least, most] = *extremes++;
    ArraySpec array = ArrayFor(variable, header.catalog, settings);
    if (array.keep_bits == 0 && !array.convertible) continue;
    const DType dtype = DTypeFor(variable.type);
    Rounded& rounded = rounded_[variable.name];
    rounded.variable = variable;
    rounded.array = std::move(array);
    Widen(rounded.range, settings.extremes
                             ? Range(packing::RealOf(dtype, least), -packing::RealOf(dtype, most))
                             : Range(-kInfinity, -kInfinity));
  }
}

}  // namespace sluice::adios
