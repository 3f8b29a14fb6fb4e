// What was put of an array, in a form that takes about as much room as the puts' own descriptions.
#pragma once

#include <functional>
#include <vector>

#include "archive/runs.h"
#include "sluice/model.h"

namespace sluice::archive {

// What index lists for the same axes hold, along the same ranges of the other axes.
struct Band {
  Box box;
  std::uint32_t axis = 0;
  std::uint32_t axes = 1;
  Runs points{};  // Of `box` along those axes, numbered in C order.

  // For boxes that lie inside `bounds`, along all axes.
  [[nodiscard]] static Band Of(const std::vector<Box>& boxes, const Box& bounds);

  // Safe on any values, once `box` is known to lie inside an array.
  [[nodiscard]] bool Sound() const;
  [[nodiscard]] std::uint64_t Elements() const;
  // In order of their points. Along the band's axes, each box is one run of the last.
  void ForEachBox(const Box& within, const std::function<void(const Box&)>& visit) const;

  bool operator==(const Band&) const = default;
};

// Its boxes and bands are disjoint.
struct Coverage {
  std::vector<Box> boxes{};
  std::vector<Band> bands{};
  bool of_format_1 = false;  // There each run of a list is a box.

  [[nodiscard]] std::uint64_t Elements() const;
  // None of them is empty.
  void ForEachBox(const Box& within, const std::function<void(const Box&)>& visit) const;

  bool operator==(const Coverage&) const = default;
};

}  // namespace sluice::archive
