// Which rank writes, and which reads, each part of a workload's arrays.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "harness/values.h"
#include "harness/workload.h"

namespace sluice::bench {

// A part of a box that is either all written or all masked.
struct Patch {
  Box box;
  bool hole = false;
};

// Depends on the workload alone, which must outlive it. Every box it gives has elements.
class Decomposition {
 public:
  explicit Decomposition(const Workload& workload);

  [[nodiscard]] std::vector<Box> Written(Rank producer, std::size_t array) const;
  // One rank's index lists, by the extent and the parts of each axis that they are for.
  using Lists = std::map<Extents, std::shared_ptr<const Cells>>;
  // The same elements as the rank puts them, without memory. Scattered runs become one list, in
  // random order, which arrays of the same mesh share through `lists`.
  [[nodiscard]] Result<std::vector<View>> Views(Rank producer, std::size_t array,
                                                Lists& lists) const;
  [[nodiscard]] std::optional<Box> Read(const Group& group, Rank rank, std::size_t array) const;
  // Disjoint, and together they make up `box`.
  [[nodiscard]] std::vector<Patch> Patches(std::size_t array, const Box& box) const;

  // What all producers together write in `step`.
  [[nodiscard]] std::uint64_t WrittenBytes(Step step) const;
  [[nodiscard]] Declaration Declare(Step step) const;

 private:
  // Indices along one axis that go to the ranks at one coordinate of the grid.
  struct Run {
    std::uint64_t start = 0;
    std::uint64_t count = 0;
    std::uint64_t coordinate = 0;
  };
  struct Cut {
    std::vector<Run> runs;  // in order
    std::vector<std::vector<Run>> by_coordinate;
    Extents widths;  // by coordinate
  };

  [[nodiscard]] Cut MakeCut(std::uint64_t extent, std::uint64_t parts) const;
  [[nodiscard]] std::uint64_t PartsAlong(const Array& array, std::size_t axis) const;
  [[nodiscard]] const Cut& CutOf(const Array& array, std::size_t axis) const;
  // The points of axes [first, end) that go to a block of the grid.
  [[nodiscard]] std::vector<std::int64_t> Points(const Array& array, const Extents& coordinates,
                                                 std::size_t first, std::size_t end) const;
  [[nodiscard]] std::uint64_t WrittenElements(const Array& array) const;

  const Workload& workload_;
  std::vector<bool> masked_;                                     // by block, in C order of the grid
  std::vector<std::uint32_t> blocks_;                            // by rank
  std::map<std::pair<std::uint64_t, std::uint64_t>, Cut> cuts_;  // by extent and parts
  std::vector<std::uint64_t> written_bytes_;                     // by array
};

}  // namespace sluice::bench
