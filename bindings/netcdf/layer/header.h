// A file's definitions, whichever library the program makes them through.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::netcdf {

struct Dimension {
  std::string name;
  std::uint64_t length = 0;
};

struct Variable {
  std::string name;
  DType dtype = DType::kUint8;
  bool has_records = false;
  std::vector<std::size_t> dimensions{};  // Without the record axis, as is `shape`.
  std::vector<std::uint64_t> shape{};
  Bytes fill{};  // One element: its _FillValue, or netCDF's default.
  std::vector<Attribute> attributes{};

  // In one record.
  [[nodiscard]] std::uint64_t elements() const {
    std::uint64_t product = 1;
    for (const std::uint64_t length : shape) product *= length;
    return product;
  }
  [[nodiscard]] std::uint64_t bytes() const { return elements() * SizeOf(dtype); }
};

// Dimensions and variables are in the order of their ids.
struct Header {
  std::vector<Dimension> dimensions;
  std::optional<std::size_t> record_dimension;
  std::vector<Variable> variables;
  std::vector<Attribute> attributes;

  [[nodiscard]] std::size_t RecordVariables() const {
    return static_cast<std::size_t>(std::ranges::count(variables, true, &Variable::has_records));
  }
};

// Empty unless there is such an attribute, with one text.
[[nodiscard]] inline std::string TextOf(std::span<const Attribute> all, std::string_view name) {
  const Attribute* const found = FindAttribute(all, name);
  return found != nullptr && found->texts.size() == 1 ? found->texts.front() : std::string();
}

}  // namespace sluice::netcdf
