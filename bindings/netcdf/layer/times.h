// A record's time, which shows whether a new file comes after a stream's steps.
#pragma once

#include <bit>

#include "layer/header.h"

namespace sluice::netcdf {

struct Time {
  std::uint64_t bits = 0;  // Of a double.
  std::string units{};

  [[nodiscard]] double value() const { return std::bit_cast<double>(bits); }
};

[[nodiscard]] Time TimeOf(const Variable& variable, ByteView element);

// The variable that has it, if there is one.
[[nodiscard]] std::optional<std::size_t> TimeVariableOf(const Header& header);

}  // namespace sluice::netcdf
