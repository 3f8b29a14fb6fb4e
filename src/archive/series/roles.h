// What CF's attributes say that a step's arrays are for. Some only say when and where the others
// are, and a field that has lost those cannot be used.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "sluice/model.h"

namespace sluice::archive {

using ArrayNames = std::set<std::string>;

[[nodiscard]] bool IsNamedAfterItsAxis(const ArraySpec& array);
[[nodiscard]] bool IsTime(const ArraySpec& array);
[[nodiscard]] bool NamesBounds(const Attribute& attribute);
[[nodiscard]] bool HasAsBounds(const ArraySpec& owner, const std::string& bounds);

// The step's time, and all that the `fields` name as their axes, coordinates, bounds, grid mapping,
// cell measures or formula terms, also by way of each other. With no `fields`, of every array.
[[nodiscard]] ArrayNames CoordinatesOf(const ArrayNames& fields, const Declaration& step);

// The name of the axis along which such steps follow each other: the one that the attribute
// sluice_record_dim gives, or else that of the scalar which is their time. None if there is
// neither, or if the name is taken by an axis, or by an array that cannot be that axis's
// coordinate.
[[nodiscard]] std::optional<std::string> RecordAxisOf(const Declaration& step);

}  // namespace sluice::archive
