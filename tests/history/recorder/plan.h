// What each step of a stream looks like. Every process derives the same plan from the seed.
//
// An array is cut into a grid of uneven cells. Producers put and consumers get different rectangles
// of cells, and both record one hash a cell, so the checker can compare them without the bytes.
#pragma once

#include <array>
#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "sluice/model.h"

namespace sluice::history {

inline constexpr std::size_t kCellsPerAxis = 5;

class Dice {
 public:
  explicit Dice(std::initializer_list<std::uint64_t> seeds);

  std::uint64_t Bits() { return engine_(); }
  std::uint64_t Between(std::uint64_t low, std::uint64_t high) {
    return low + Bits() % (high - low + 1);
  }
  bool OneIn(std::uint64_t n) { return Bits() % n == 0; }
  // Of 0 to `count`, in runs of the same length, which may be 1.
  std::vector<std::int64_t> Permutation(std::uint64_t count);

 private:
  std::mt19937_64 engine_;
};

struct StreamPlan {
  std::string name;
  std::uint64_t seed = 0;
  std::uint32_t participants = 1;
  std::vector<ConsumerGroup> groups;
  std::uint64_t array_bytes = 0;  // about the largest
  std::uint32_t queue_limit = 0;
  Timeout fill_timeout{};
  std::uint64_t most_arrays = 1;
  std::uint64_t steady_steps = 1;  // Shapes and each reader's first get last this many steps.
  bool fine = false;               // Every row is cut into boxes of its own.
  bool swapped = false;            // Half the pairs of steps are written in reverse.
  bool contiguous = false;         // Each tile is a put of its own, from one run of memory.
  bool mortal = false;             // Producers often die between steps.
  bool listed = false;             // Each array's cells are scattered along one axis.
  bool hoarded = false;            // Steps stay unread until some have left memory.
  bool kept = false;       // It has `keep_newest`, and a shared array that each put repeats.
  bool piecewise = false;  // Each put is of one array, and a step's puts are often made at once.
};

inline constexpr const char* kSharedArray = "time";

// The cells [first, last) along one axis.
struct Span {
  std::size_t first = 0;
  std::size_t last = kCellsPerAxis;
};

struct Rectangle {
  Span rows;
  Span columns;
};

struct Tile {
  Rectangle cells;
  Rank owner = 0;
  std::uint64_t lot = 0;  // Decides which of its owner's puts holds it.
};

struct ArrayPlan {
  using Edges = std::array<std::uint64_t, kCellsPerAxis + 1>;

  ArraySpec spec;
  Edges row_edges{};
  Edges column_edges{};
  std::vector<Tile> tiles;  // What they leave out is a hole.
  // Unless it is empty, place i of the grid along `listed_axis` is the array's index scatter[i].
  std::vector<std::int64_t> scatter;
  std::uint32_t listed_axis = 0;

  [[nodiscard]] Box BoxOf(const Rectangle& cells) const;
  [[nodiscard]] std::string CellName(std::size_t row, std::size_t column) const;
};

struct StepPlan {
  std::vector<ArrayPlan> arrays;
  Declaration declaration;
};

StepPlan PlanStep(const StreamPlan& stream, Step step);

// The same number for consecutive steps that producers cut alike, but for a tile here and there.
std::uint64_t DecompositionOf(const StreamPlan& stream, Step step);

}  // namespace sluice::history
