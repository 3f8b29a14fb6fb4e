// What CF's attributes say that a step's arrays are for. Some only say when and where the others
// are, and a field that has lost those cannot be used.
#pragma once

#include <set>
#include <string>

#include "sluice/model.h"

namespace sluice::archive {

using ArrayNames = std::set<std::string>;

[[nodiscard]] bool IsTime(const ArraySpec& array);
[[nodiscard]] bool NamesBounds(const Attribute& attribute);
[[nodiscard]] bool HasAsBounds(const ArraySpec& owner, const std::string& bounds);

// The step's time, and all that the `fields` name as their axes, coordinates, bounds, grid mapping,
// cell measures or formula terms, also by way of each other. With no `fields`, of every array.
[[nodiscard]] ArrayNames CoordinatesOf(const ArrayNames& fields, const Declaration& step);

}  // namespace sluice::archive
