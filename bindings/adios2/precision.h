// The precision that the engine's parameters give each variable. See docs/precision.md.
#pragma once

#include "catalog.h"
#include "extremes.h"
#include "settings.h"

namespace sluice::adios {

// The names to which KeepBits gives more bits than to the variables that it does not name.
[[nodiscard]] std::vector<std::string> ExemptionsOf(const Settings& settings);

// The array that holds the variable, as yet with no shape. It has the attributes by which readers
// decode it, and their mark as its fill value. The catalog's must be in the order of their names.
[[nodiscard]] ArraySpec ArrayFor(const Variable& variable, const Catalog& catalog,
                                 const Settings& settings);

// Of the values that readers will get, if those that were put have this range.
[[nodiscard]] Range AsStored(const Range& range, const Variable& variable, const ArraySpec& array);

}  // namespace sluice::adios
