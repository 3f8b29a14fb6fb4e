// A record's time, which shows whether a new file comes after a stream's steps.
#pragma once

#include <bit>
#include <compare>

#include "base/codec.h"
#include "layer/header.h"

namespace sluice::netcdf {

struct Time {
  std::uint64_t bits = 0;  // Of a double.
  std::string units{};
  std::vector<Attribute> calendar{};
  bool is_packed = false;  // Only in the notes of release 0.6.0, which did not unpack it.
  bool is_float32 = false;
  Unsaved<std::uint64_t> stored_bits{};  // As the file has it, for a comparison with such a note.

  [[nodiscard]] double value() const { return std::bit_cast<double>(bits); }
};

[[nodiscard]] Time TimeOf(const Variable& variable, ByteView element);

// Times in different units are in order only if both are dates of one calendar. They are the
// same if rounding could explain their difference.
[[nodiscard]] std::partial_ordering OrderOf(const Time& one, const Time& other);

// The variable that has it, if there is one.
[[nodiscard]] std::optional<std::size_t> TimeVariableOf(const Header& header);

}  // namespace sluice::netcdf
