// Lists of one numbering, in order of cell.
#pragma once

#include <deque>
#include <optional>

#include <boost/unordered/unordered_flat_map.hpp>

#include "directory/cells.h"

namespace sluice::directory {

class CellIndex {
 public:
  // A list may come in several excerpts, with other cells in each. Safe on any input.
  [[nodiscard]] Status Add(const Excerpt& excerpt);
  // Call it once, after the last Add and before all that follows.
  void Sort();

  // If it would have more than about `most_bytes`, it ends before the cell that it puts in `rest`.
  [[nodiscard]] Excerpt Extract(const Cells& cells, std::uint64_t most_bytes,
                                std::optional<std::uint64_t>& rest) const;
  [[nodiscard]] Excerpt ExtractAll() const;
  // A cell at which two lists hold the same element of an array.
  [[nodiscard]] std::optional<std::int64_t> FindOverlap() const;
  // About what it takes in memory.
  [[nodiscard]] std::uint64_t bytes() const;

 private:
  // Runs are kept short, so that those which hold a cell all begin near it.
  static constexpr std::uint32_t kLongestRun = 255;
  static constexpr std::uint32_t kMostLists = 1U << 24U;
  struct Run {
    std::int64_t first = 0;
    std::uint32_t place = 0;
    std::uint32_t list : 24 = 0;
    std::uint32_t count : 8 = 0;

    [[nodiscard]] std::int64_t end() const { return first + count; }
  };

  // Each run, cut to the cells, in order of its first cell, for as long as `visit` returns true.
  void ForEachRun(const Cells& cells, const auto& visit) const;
  // For lists that share a cell. They may still be of other arrays, or of other levels.
  [[nodiscard]] bool Collide(std::span<const Run> sharers) const;

  std::vector<TableEntry> entries_;
  std::deque<Excerpt::List> lists_;
  std::deque<Run> runs_;
  std::uint32_t longest_run_ = 0;
  std::uint64_t other_bytes_ = 0;

  // Until it is sorted. A list is known by its put's layout and its first offset.
  boost::unordered_flat_map<Digest, std::uint32_t> entry_numbers_;
  boost::unordered_flat_map<std::pair<Digest, std::uint64_t>, std::uint32_t> list_numbers_;
};

// All that a put's table has, for each of its numberings.
[[nodiscard]] Excerpts ExcerptsOf(const Table& table, const Digest& layout,
                                  std::span<const ArraySpec> arrays);

}  // namespace sluice::directory
