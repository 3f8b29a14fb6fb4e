// What CF's attributes mean for means, minima and maxima. One that is stored must be true of what
// is stored.
#pragma once

#include "archive/series/catalog.h"

namespace sluice::archive {

[[nodiscard]] bool HasNegativeScale(const ArraySpec& array);

// Turns the series' attributes into those of its variable for that statistic.
void FitAttributes(const Catalog& catalog, const Series& series, Statistic statistic,
                   std::vector<Attribute>& attributes);

}  // namespace sluice::archive
