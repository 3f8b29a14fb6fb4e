#include "layer/layout.h"

#include <ranges>

#include "packing/marks.h"

namespace sluice::netcdf {
namespace {

// Tiles may be written one after another, by a rank that has many.
constexpr Timeout kFillTimeout = 10min;

std::vector<Attribute> Without(std::vector<Attribute> all, const std::set<std::string>& left_out) {
  std::erase_if(all, [&](const Attribute& each) { return left_out.contains(each.name); });
  return all;
}

ArraySpec ArrayOf(const Variable& variable, const Header& header, const Tile& tile) {
  ArraySpec array{variable.name, variable.dtype, variable.shape};
  array.attributes = Without(variable.attributes, tile.left_out);
  // As in netCDF's own tools, every byte is data unless an attribute says otherwise.
  const bool has_own_fill = FindAttribute(array.attributes, "_FillValue") != nullptr;
  // So is the default of a signed type, which lies in the middle of unsigned numbers.
  const bool is_all_data = SizeOf(variable.dtype) == 1 || packing::TypeAsRead(array) != array.dtype;
  if (variable.dtype != DType::kText && (!is_all_data || has_own_fill)) {
    array.fill = variable.fill;
  }
  if (const std::string units = TextOf(array.attributes, "units");
      !units.empty() && units.size() <= kMaxNameBytes) {
    array.units = units;
    array.attributes = Without(std::move(array.attributes), {"units"});
  }
  for (const std::size_t dimension : variable.dimensions) {
    if (const auto split = tile.splits.find(dimension); split != tile.splits.end()) {
      array.shape[array.dims.size()] = split->second.length;
    }
    array.dims.push_back(header.dimensions[dimension].name);
  }
  return array;
}

Layout::Part PartOf(const Variable& variable, const Tile& tile) {
  const std::size_t axes = variable.shape.size();
  Layout::Part part{{variable.name, {Dims(axes), variable.shape}, variable.dtype}, 0};
  part.piece.strides = StridesOf(variable.shape, variable.dtype);
  for (std::size_t axis = 0; axis < axes; ++axis) {
    const auto split = tile.splits.find(variable.dimensions[axis]);
    if (split == tile.splits.end()) continue;
    part.piece.box.start[axis] = split->second.start;
    part.piece.box.count[axis] = split->second.owned;
    part.offset_bytes +=
        split->second.skipped * static_cast<std::uint64_t>(part.piece.strides[axis]);
  }
  return part;
}

std::set<std::string> DirectionsOf(const Variable& variable, const Tile& tile) {
  std::set<std::string> directions;
  for (const std::size_t dimension : variable.dimensions) {
    if (tile.splits.contains(dimension)) directions.insert(tile.splits.at(dimension).direction);
  }
  return directions;
}

}  // namespace

Layout Layout::Of(const Header& header, const Tile& tile) {
  Layout layout{{.participants = tile.count,
                 .fill_timeout = kFillTimeout,
                 .attributes = Without(header.attributes, tile.left_out)}};
  const bool has_records = header.record_dimension.has_value();
  std::vector<Attribute>& attributes = layout.declaration.attributes;
  attributes = Without(std::move(attributes), {kRecordDimension});
  attributes.push_back(Attribute::Of(
      kRecordDimension, has_records ? header.dimensions[*header.record_dimension].name : ""));
  std::uint64_t shared_bytes = 0;
  for (const Variable& variable : header.variables) {
    ArraySpec& array = layout.declaration.arrays.emplace_back(ArrayOf(variable, header, tile));
    array.fixed = has_records && !variable.has_records;
    const std::set<std::string> directions = DirectionsOf(variable, tile);
    // So the ledger checks that the tiles agree, above all on the time.
    array.shared =
        tile.count > 1 && directions.empty() && shared_bytes + variable.bytes() <= kMaxSharedBytes;
    if (array.shared) shared_bytes += variable.bytes();
    Layout::Part part = PartOf(variable, tile);
    part.has_copies = tile.count > 1 && !array.shared &&
                      std::ranges::any_of(std::views::values(tile.splits), [&](const Split& split) {
                        return !directions.contains(split.direction);
                      });
    part.has_edges = StretchesOf(part.piece.box, variable, tile).size() > 1;
    layout.parts.emplace_back(std::move(part));
  }
  return layout;
}

Layout Layout::Of(const Header& header, const Tile& tile, const Shares& shares) {
  Layout layout = Of(header, tile);
  if (shares.keeps_all()) return layout;
  layout.declaration.participants = shares.team().size();
  for (std::size_t id = 0; id < header.variables.size(); ++id) {
    const Variable& variable = header.variables[id];
    if (shares.IsSpread(variable) || shares.team().rank() > 0) layout.parts[id].reset();
    // No rank knows where the holes are, and long text has many. NUL marks nothing as missing.
    if (shares.IsSpread(variable) && variable.has_records && variable.dtype == DType::kText)
      layout.declaration.arrays[id].fill = Bytes(1);
  }
  return layout;
}

}  // namespace sluice::netcdf
