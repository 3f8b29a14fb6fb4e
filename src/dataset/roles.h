// What CF's attributes say that a step's arrays are for. Some only say when and where the others
// are, and a field that has lost those cannot be used.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::dataset {

using ArrayNames = std::set<std::string>;

// On a fixed array's variable, it names the one that has its later values.
inline constexpr const char* kReplacedAttribute = "sluice_replaced_by";

// On a step that was a netCDF file's, it names the unlimited dimension. It is empty if the file had
// none, and so is all in that one step.
inline constexpr const char* kRecordDimension = "sluice_record_dim";
// None unless the step with these attributes has that one.
[[nodiscard]] std::optional<std::string> ToldAxisOf(const std::vector<Attribute>& step);

// Empty if it has no such attribute. "units" are also those that it declares.
[[nodiscard]] std::string TextAttribute(const ArraySpec& array, std::string_view name);
[[nodiscard]] long double FirstNumberOf(const ArraySpec& array, std::string_view name,
                                        long double otherwise);

// The text of a netCDF attribute, up to its first NUL, as tools read it. None if more than blanks
// follow, unless it is one by which they decode.
[[nodiscard]] std::optional<std::string> TextOfLetters(std::string_view name, ByteView letters);

// Its units count from a date, or its digits spell one.
[[nodiscard]] bool HasDates(const ArraySpec& array);
// The one number that says when a step is, by which files are ordered, rows named and means dated.
// It need not have dates. `axis` is the name of the record axis, or empty. Null if there is none.
[[nodiscard]] const ArraySpec* TimeAmong(std::span<const ArraySpec> arrays, std::string_view axis);

// A name for each axis, also if the array declares none.
[[nodiscard]] std::vector<std::string> DimensionsOf(const ArraySpec& spec);
[[nodiscard]] bool IsNamedAfterItsAxis(const ArraySpec& array);
// It has no record axis, though it need not be fixed.
[[nodiscard]] bool IsCoordinateOfItsAxis(const ArraySpec& array, const Declaration& step);

// Whether that is the array's own name, as a dataset or an archive may have changed it. That of an
// extreme, a sum or a later edition is not.
[[nodiscard]] bool IsVariableOf(std::string_view array, std::string_view variable);
using Renames = std::map<std::string, std::string>;  // The new names, by the old.
// In the attributes by which CF leads from one array to another.
void RenameReferences(const Renames& renames, std::vector<Attribute>& attributes);
// A dataset's variables, as arrays of one step.
[[nodiscard]] std::vector<ArraySpec> WithoutRecordAxis(std::vector<ArraySpec> variables);

// The ADIOS2 plugin's own. Their lengths vary, and their means would be nonsense.
[[nodiscard]] bool IsAdiosMetadata(const ArraySpec& array);
[[nodiscard]] bool IsTime(const ArraySpec& array);
[[nodiscard]] bool NamesBounds(const Attribute& attribute);
[[nodiscard]] bool HasAsBounds(const ArraySpec& owner, const std::string& bounds);

// The step's time, and all that the `fields` name as their axes, coordinates, bounds, grid mapping,
// cell measures or formula terms, also by way of each other. With no `fields`, of every array.
[[nodiscard]] ArrayNames CoordinatesOf(const ArrayNames& fields, const Declaration& step);

// What keeps a later step's array from being read as the earlier one is. Empty if nothing does.
[[nodiscard]] std::string_view ChangeOf(const ArraySpec& before, const ArraySpec& now);
// Whether a further variable will do for other values of an array that has no record axis. A grid
// or a coordinate would be taken for that of all rows.
[[nodiscard]] bool MayHaveEditions(const ArraySpec& array, const Declaration& step);
[[nodiscard]] std::string EditionOf(const std::string& array, Step since);

// The name of the axis along which such steps follow each other: the one that the attribute
// sluice_record_dim gives, or else that of the scalar which is their time. None if there is
// neither, or if the name is taken by an axis, or by an array that cannot be that axis's
// coordinate.
[[nodiscard]] std::optional<std::string> RecordAxisOf(const Declaration& step);

}  // namespace sluice::dataset
