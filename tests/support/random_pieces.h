// Pieces of every kind, with and without index lists, and the slow way to say what they hold.
#pragma once

#include <algorithm>
#include <numeric>
#include <random>
#include <vector>

#include "geometry/box.h"
#include "sluice/model.h"

namespace sluice::test {

using Shape = std::vector<std::uint64_t>;

inline constexpr std::uint32_t kUntouched = 0xDEADDEAD;
inline constexpr std::uint32_t kFillValue = 0xF111F111;

inline std::uint32_t ValueOf(std::size_t array, std::uint64_t position, Step step = 0) {
  return static_cast<std::uint32_t>(position + (array << 20U) + (step << 24U));
}

// A piece of an array of uint32, in memory of its own.
struct TestPiece {
  struct Element {
    std::uint64_t position = 0;  // In the array.
    std::size_t slot = 0;        // In `memory`.
  };

  std::size_t array = 0;
  Box box;
  std::optional<std::vector<std::int64_t>> indices{};
  std::uint32_t axis = 0;
  std::uint32_t axes = 1;
  std::vector<std::int64_t> strides{};  // In elements.
  std::int64_t origin = 0;
  std::vector<std::uint32_t> memory{};

  [[nodiscard]] std::vector<Element> Elements(const Shape& shape) const {
    std::vector<Element> all{{0, static_cast<std::size_t>(origin)}};
    for (std::size_t at = 0, in_shape = 0; at < box.count.size(); ++at) {
      const bool listed = indices && at == axis;
      const std::uint64_t extent =
          geometry::Elements(std::span(shape).subspan(in_shape, listed ? axes : 1));
      in_shape += listed ? axes : 1;
      for (const auto& [position, slot] : std::exchange(all, {})) {
        for (std::uint64_t i = 0; i < box.count[at]; ++i) {
          if (listed && (*indices)[i] == IndexList::kSkip) continue;
          all.push_back({position * extent + (listed ? (*indices)[i] : box.start[at] + i),
                         slot + i * strides[at]});
        }
      }
    }
    return all;
  }

  // As a put should find it or a get should leave it, if `put` says which elements there are.
  [[nodiscard]] std::vector<std::uint32_t> Expected(const Shape& shape, Step step = 0,
                                                    const std::vector<int>* put = nullptr) const {
    std::vector<std::uint32_t> values(memory.size(), kUntouched);
    for (const auto& [position, slot] : Elements(shape)) {
      values[slot] =
          put == nullptr || (*put)[position] > 0 ? ValueOf(array, position, step) : kFillValue;
    }
    return values;
  }

  template <class P>
  [[nodiscard]] P As() {
    P piece{"a" + std::to_string(array), box, DType::kUint32, memory.data() + origin, strides};
    for (std::int64_t& stride : piece.strides) stride *= sizeof(std::uint32_t);
    if (indices) piece.list = IndexList::Of(*indices, axes).value();
    piece.axis = axis;
    return piece;
  }
};

template <class P>
std::vector<P> AsPieces(std::vector<TestPiece>& pieces) {
  std::vector<P> all;
  all.reserve(pieces.size());
  for (TestPiece& piece : pieces) all.push_back(piece.As<P>());
  return all;
}

// A step of a few arrays of one shape, and what each of its ranks puts.
struct TestStep {
  Shape shape;
  Declaration declaration;
  std::vector<std::vector<TestPiece>> puts{};  // By rank.
  std::vector<std::vector<int>> counts{};      // How often each element of each array is put.
};

class RandomPieces {
 public:
  explicit RandomPieces(std::uint64_t seed) : random_(seed) {}

  std::uint64_t Below(std::uint64_t bound) { return random_() % bound; }
  bool OneIn(std::uint64_t times) { return Below(times) == 0; }

  // No two of its pieces overlap. The longest axis has up to `longest` indices.
  TestStep MakeStep(std::uint64_t longest) {
    TestStep step{.shape = Shape(1 + Below(4))};
    for (std::uint64_t& extent : step.shape) extent = 1 + Below(5);
    step.shape[Below(step.shape.size())] = 1 + Below(longest);
    step.declaration = {.participants = static_cast<Rank>(1 + Below(5)), .consumers = {{"all"}}};
    for (std::uint64_t array = 0, arrays = 1 + Below(5); array < arrays; ++array) {
      step.declaration.arrays.push_back({"a" + std::to_string(array), DType::kUint32, step.shape,
                                         OneIn(3) ? FillBytes() : FillValue(kFillValue)});
      step.counts.emplace_back(geometry::Elements(step.shape));
    }
    step.puts.resize(step.declaration.participants);
    if (!OneIn(3)) Partition(step);
    for (std::uint64_t tries = OneIn(2) ? 0 : Below(12); tries > 0; --tries) {
      Add(step, Below(step.puts.size()), MakePiece(step.shape, /*repeats=*/false));
    }
    return step;
  }

  // It has no array and no memory yet.
  TestPiece MakePiece(const Shape& shape, bool repeats) {
    TestPiece piece = OneIn(3) ? TestPiece{.box = geometry::Whole(shape)} : WholeList(shape);
    for (std::size_t axis = 0; axis < piece.box.count.size(); ++axis) {
      if ((piece.indices && axis == piece.axis) || !OneIn(3)) continue;
      piece.box.start[axis] = Below(piece.box.count[axis]);
      piece.box.count[axis] = 1 + Below(piece.box.count[axis] - piece.box.start[axis]);
    }
    if (!piece.indices) return piece;
    std::vector<std::int64_t>& indices = *piece.indices;
    indices.resize(Below(indices.size() + 1));
    for (std::uint64_t more = repeats && OneIn(2) ? indices.size() / 2 : 0; more > 0; --more) {
      indices.push_back(indices[Below(indices.size())]);
    }
    Finish(piece);
    return piece;
  }

  // A few selections, each of a few arrays.
  std::vector<TestPiece> MakeGet(const TestStep& step) {
    std::vector<TestPiece> pieces;
    for (std::uint64_t count = OneIn(3) ? 2 : 1; count > 0; --count) {
      TestPiece piece = MakePiece(step.shape, /*repeats=*/true);
      Allocate(piece);
      for (piece.array = 0; piece.array < step.counts.size(); ++piece.array) {
        if (OneIn(8)) Allocate(piece);
        if (!OneIn(4)) pieces.push_back(piece);
      }
    }
    std::ranges::shuffle(pieces, random_);
    return pieces;
  }

  // Has the rank put the piece of most arrays, but where it would overlap only if that is asked.
  void Add(TestStep& step, Rank rank, TestPiece piece, bool overlapping = false) {
    const bool all_arrays = OneIn(2);
    Allocate(piece);
    for (piece.array = 0; piece.array < step.counts.size(); ++piece.array) {
      if (OneIn(8)) Allocate(piece);
      std::vector<int>& counts = step.counts[piece.array];
      const std::vector<TestPiece::Element> elements = piece.Elements(step.shape);
      const auto taken = [&](const auto& element) { return counts[element.position] > 0; };
      if ((!all_arrays && OneIn(8)) || (!overlapping && std::ranges::any_of(elements, taken))) {
        continue;
      }
      for (const auto& element : elements) ++counts[element.position];
      step.puts[rank].push_back(piece);
      step.puts[rank].back().memory = piece.Expected(step.shape);
    }
  }

 private:
  TestPiece WholeList(const Shape& shape) {
    TestPiece piece;
    piece.axis = Below(shape.size());
    piece.axes = OneIn(2) ? 1 : 1 + Below(shape.size() - piece.axis);
    Shape count = shape;
    const std::uint64_t extent =
        geometry::Elements(std::span(shape).subspan(piece.axis, piece.axes));
    count.erase(count.begin() + piece.axis + 1, count.begin() + piece.axis + piece.axes);
    piece.box = geometry::Whole(count);
    std::vector<std::int64_t>& indices = piece.indices.emplace(extent);
    std::iota(indices.begin(), indices.end(), 0);
    if (!OneIn(6)) std::ranges::shuffle(indices, random_);
    return piece;
  }

  void Finish(TestPiece& piece) {
    std::vector<std::int64_t>& indices = *piece.indices;
    if (OneIn(4)) std::ranges::sort(indices);
    for (int skips = OneIn(4) ? 2 : 0; skips > 0; --skips) {
      indices.insert(indices.begin() + static_cast<std::ptrdiff_t>(Below(indices.size() + 1)),
                     IndexList::kSkip);
    }
    piece.box.count[piece.axis] = indices.size();
  }

  // Deals the indices of some axes out to the ranks, as a model does.
  void Partition(TestStep& step) {
    const TestPiece whole = WholeList(step.shape);
    std::span<const std::int64_t> left = *whole.indices;
    for (Rank rank = 0; rank < step.puts.size(); ++rank) {
      const bool takes_rest = rank + 1 == step.puts.size() && !OneIn(3);
      const auto own = left.first(takes_rest ? left.size() : Below(left.size() / 2 + 2));
      left = left.subspan(own.size());
      TestPiece piece = whole;
      piece.indices.emplace(own.begin(), own.end());
      Finish(piece);
      Add(step, rank, piece);
      if (left.empty()) break;
    }
  }

  // Packed, or with its axes padded, reversed and in any order.
  void Allocate(TestPiece& piece) {
    std::vector<std::size_t> order(piece.box.count.size());
    std::iota(order.rbegin(), order.rend(), 0);
    const bool packed = !OneIn(3);
    if (!packed && OneIn(2)) std::ranges::shuffle(order, random_);
    piece.strides.resize(order.size());
    piece.origin = 0;
    std::int64_t size = 1;
    for (const std::size_t axis : order) {
      const auto count =
          std::max<std::int64_t>(static_cast<std::int64_t>(piece.box.count[axis]), 1);
      const bool reversed = !packed && OneIn(4);
      piece.strides[axis] = reversed ? -size : size;
      piece.origin += reversed ? (count - 1) * size : 0;
      size *= count + (!packed && OneIn(2) ? 1 : 0);
    }
    piece.memory.assign(size, kUntouched);
  }

  std::mt19937_64 random_;
};

}  // namespace sluice::test
