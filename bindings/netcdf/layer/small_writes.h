// What the ranks that share a file tell each other of their writes, and in which order those stand.
#pragma once

#include <vector>

#include "layer/header.h"
#include "layer/slab.h"

namespace sluice::netcdf {

// What some rank has written to one variable in one record.
struct SharedWrite {
  // For a write that takes effect now, outside a collective call.
  void NoteMoment();
  [[nodiscard]] Slab slab() const { return {start, count, stride}; }

  std::uint64_t record = 0;
  std::size_t variable = 0;
  // Of a small variable: the write itself, in the variable's type.
  std::vector<std::size_t> start{};
  std::vector<std::size_t> count{};
  std::vector<std::ptrdiff_t> stride{};
  Bytes values{};
  // A collective call ends an exchange, so its writes come after all that have a moment.
  std::uint64_t clock = 0;  // Moments compare only on the same clock.
  std::uint64_t moment = UINT64_MAX;
  // Of another: how many elements all ranks have now written.
  std::uint64_t elements = 0;
  bool is_whole = false;
};

// Sorts the writes of one exchange by record, and then so that the last one of an element stands.
// A program may order its ranks by calls that are not seen here, so it fails if writes differ and
// no clock orders them. Within a collective call any order is right.
[[nodiscard]] Status PutInOrder(std::vector<SharedWrite>& writes, const Header& header);

}  // namespace sluice::netcdf
