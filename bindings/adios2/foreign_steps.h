// What an ADIOS2 reader sees of a step that a program has put through Sluice's own API.
#pragma once

#include "catalog.h"

namespace sluice::adios {

// ADIOS2 has no floats of 16 bits, so a get widens them.
[[nodiscard]] DType TypeToGet(const ArraySpec& array);

// Whether the plugin put this very step. A program that edits a step and puts it on may carry
// along a header that is no longer true.
[[nodiscard]] bool IsOwnStep(const Declaration& step, const std::string& stream,
                             const Catalog& carried);

// A variable for each array. `carried` gives the attributes, and the variables that still fit.
[[nodiscard]] Catalog CatalogFor(const Declaration& step, const Catalog& carried);

}  // namespace sluice::adios
