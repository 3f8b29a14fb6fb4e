#include "client/lists/wanted_cells.h"

#include <ranges>

#include "base/codec.h"
#include "base/effort.h"
#include "client/pieces/every.h"
#include "client/pieces/sorted_list.h"
#include "geometry/box.h"

namespace sluice::client {
namespace {

using directory::Numbering;
using directory::Stretch;

// Names what decides the piece's cells.
Digest NameOfCells(std::size_t number, const Numbering& numbering, const Target& piece) {
  boost::container::small_vector<std::uint64_t, 3 * kMaxAxes> words{number};
  std::size_t first = numbering.axis;
  std::size_t end = first + numbering.axes;
  if (piece.list) {
    const SortedList& list = piece.list.sorted();
    words.insert(words.end(), {list.name.low, list.name.high, piece.axis, list.axes, 0});
    const bool is_alike = piece.axis == numbering.axis && list.axes == numbering.axes;
    first = 0;
    end = is_alike ? 0 : piece.box.count.size();
  }
  for (std::size_t axis = first; axis < end; ++axis) {
    words.insert(words.end(), {piece.box.start[axis], piece.box.count[axis]});
    words.push_back(EveryAlong(piece, axis));
  }
  return DigestOf(std::as_bytes(std::span(words.data(), words.size())));
}

// Along the axes that a numbering counts: what the piece picks of each, and its extent.
using Picked = std::vector<std::pair<geometry::Choice, std::int64_t>>;

Picked PickedBy(const Target& piece, const Numbering& numbering) {
  const geometry::Selection selection = SelectionOf(piece, numbering.shape);
  const Box bounds = selection.Bounds(numbering.shape);
  const std::size_t end = numbering.axis + numbering.axes;
  Picked picked;
  for (std::size_t axis = numbering.axis; axis < end; ++axis) {
    if (piece.list && piece.axis == axis && axis + piece.list.sorted().axes <= end) {
      picked.emplace_back(selection.axes[axis].indices, selection.axes[axis].extent);
      axis += piece.list.sorted().axes - 1;
    } else {
      picked.emplace_back(
          geometry::Choice{static_cast<std::int64_t>(bounds.start[axis]), bounds.count[axis]},
          numbering.shape[axis]);
    }
  }
  return picked;
}

// Takes each axis in turn, and then the rest whole, once they are, or there would be too many rows.
void AddCells(const Picked& picked, std::vector<Stretch>& cells) {
  constexpr std::uint64_t kMostRows = 64 * kKiB;
  const auto is_whole = [](const auto& axis) {
    return std::cmp_equal(axis.first.count, axis.second);
  };
  std::vector<Stretch> rows{{0, 1}};
  std::span<const Picked::value_type> left = picked;
  for (std::uint64_t count = 1; count <= kMostRows && !std::ranges::all_of(left, is_whole);
       left = left.subspan(1)) {
    const auto& [indices, extent] = left.front();
    const std::uint64_t runs = indices.consecutive() ? 1 : indices.count;
    if (count > 1 && count * runs > 64 * kMostRows) break;
    Exert(count * runs);
    const auto length = static_cast<std::int64_t>(indices.count / runs);
    for (const auto& [first, end] : std::exchange(rows, {})) {
      for (std::int64_t row = first; row < end; ++row) {
        for (std::uint64_t at = 0; at < runs; ++at) {
          rows.emplace_back(row * extent + indices[at], row * extent + indices[at] + length);
        }
      }
    }
    count *= indices.count;
  }
  std::int64_t inner = 1;
  for (const auto& [indices, extent] : left) inner *= extent;
  for (const auto& [first, end] : rows) cells.emplace_back(first * inner, end * inner);
}

}  // namespace

WantedCells::WantedCells(const directory::Numberings& numberings,
                         std::span<const Numbered<Target>> pieces) {
  for (std::size_t number = 0; number < numberings.size(); ++number) {
    const auto& [numbering, arrays] = numberings[number];
    for (const auto& [array, piece] : pieces) {
      if (!std::ranges::binary_search(arrays.values(), array)) continue;
      wants_.try_emplace(NameOfCells(number, numbering, *piece), Want{&numbering, piece});
    }
  }
}

Digest WantedCells::Name() const {
  const auto names = std::views::keys(wants_);
  return DigestOf(Encode(std::vector(names.begin(), names.end())));
}

WantedCells::Sets WantedCells::Find(const directory::Excerpts& others) const {
  std::map<Numbering, std::vector<Stretch>> stretches;
  for (const auto& [numbering, piece] : std::views::values(wants_)) {
    AddCells(PickedBy(*piece, *numbering), stretches[*numbering]);
  }
  for (const auto& [numbering, excerpt] : others) {
    std::vector<Stretch>& some = stretches[numbering];
    for (const auto& run : std::views::join(std::views::values(excerpt.lists))) {
      some.emplace_back(run.first, run.first + run.count);
    }
  }
  Sets sets;
  for (auto& [numbering, some] : stretches) {
    sets.emplace_back(numbering, directory::Join(std::move(some)));
  }
  return sets;
}

}  // namespace sluice::client
