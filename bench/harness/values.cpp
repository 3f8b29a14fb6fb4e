#include "harness/values.h"

#include <array>
#include <type_traits>
#include <utility>

// The dispatch among clones runs before ThreadSanitizer's runtime is ready for it.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
#define SLUICE_VECTORISED __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define SLUICE_VECTORISED
#endif

namespace sluice::bench {
namespace {

// Up to two last axes of a view. Rows are often short, so the kernels take many at a time.
struct Plane {
  std::byte* data = nullptr;
  std::size_t element_bytes = 1;
  std::uint64_t rows = 1;
  std::uint64_t columns = 1;
  std::int64_t row_stride = 0;
  std::uint64_t first_term = 0;
  std::uint64_t row_slope = 0;
  std::uint64_t slope = 0;
  // If set, the index in the array of each row or column.
  const std::int64_t* row_indices = nullptr;
  const std::int64_t* column_indices = nullptr;
};

// The low bits of a linear sequence repeat soon, so a byte takes the top of a 32-bit term.
template <class T>
using Term = std::conditional_t<sizeof(T) == 8, std::uint64_t, std::uint32_t>;

template <class T>
[[gnu::always_inline]] inline T ValueOf(Term<T> term) {
  return static_cast<T>(term >> 8 * (sizeof(Term<T>) - sizeof(T)));
}

// Calls visit(lane, element, expected) on each element, in blocks of kLanes columns that compile to
// whole vectors. A row's last block overlaps the one before it, which is cheaper than a remainder.
template <class T, std::size_t kLanes, class Visit>
[[gnu::always_inline]] inline void VisitBlocks(const Plane plane, Visit visit) {
  std::array<Term<T>, kLanes> ramp{};
  for (std::size_t lane = 0; lane < kLanes; ++lane) ramp[lane] = lane * plane.slope;
  for (std::uint64_t row = 0; row < plane.rows; ++row) {
    T* elements = reinterpret_cast<T*>(plane.data + row * plane.row_stride);
    const std::uint64_t index = plane.row_indices != nullptr ? plane.row_indices[row] : row;
    const auto visit_block = [&](std::uint64_t column) {
      const Term<T> term = plane.first_term + index * plane.row_slope + column * plane.slope;
#pragma GCC unroll 1
      for (std::size_t lane = 0; lane < kLanes; ++lane) {
        visit(lane, elements[column + lane], ValueOf<T>(term + ramp[lane]));
      }
    };
    const std::uint64_t last = plane.columns - kLanes;
    for (std::uint64_t column = 0; column < last; column += kLanes) visit_block(column);
    visit_block(last);
  }
}

template <class T>
constexpr std::size_t kVectorLanes = 64 / sizeof(T);

template <class T, class Visit>
[[gnu::always_inline]] inline void VisitAs(const Plane& plane, Visit visit) {
  if (plane.columns >= kVectorLanes<T>) return VisitBlocks<T, kVectorLanes<T>>(plane, visit);
  VisitBlocks<T, 1>(plane, visit);
}

template <class T>
[[gnu::always_inline]] inline void FillListedColumns(const Plane plane) {
  for (std::uint64_t row = 0; row < plane.rows; ++row) {
    T* elements = reinterpret_cast<T*>(plane.data + row * plane.row_stride);
    const Term<T> first = plane.first_term + row * plane.row_slope;
    for (std::uint64_t column = 0; column < plane.columns; ++column) {
      elements[column] = ValueOf<T>(first + static_cast<Term<T>>(plane.column_indices[column]) *
                                                static_cast<Term<T>>(plane.slope));
    }
  }
}

template <class T>
[[gnu::always_inline]] inline void FillAs(const Plane& plane) {
  if (plane.column_indices != nullptr) return FillListedColumns<T>(plane);
  VisitAs<T>(plane, [](std::size_t /*lane*/, T& element, T expected) { element = expected; });
}

template <class T>
[[gnu::always_inline]] inline bool MatchesAs(const Plane& plane) {
  std::array<T, kVectorLanes<T>> differences{};
  VisitAs<T>(plane, [&](std::size_t lane, T element, T expected) {
    differences[lane] |= element ^ expected;
  });
  return differences == decltype(differences){};
}

SLUICE_VECTORISED void Fill(const Plane& plane) {
  if (plane.element_bytes == 8) return FillAs<std::uint64_t>(plane);
  if (plane.element_bytes == 4) return FillAs<std::uint32_t>(plane);
  return FillAs<std::uint8_t>(plane);
}

SLUICE_VECTORISED bool Matches(const Plane& plane) {
  if (plane.element_bytes == 8) return MatchesAs<std::uint64_t>(plane);
  if (plane.element_bytes == 4) return MatchesAs<std::uint32_t>(plane);
  return MatchesAs<std::uint8_t>(plane);
}

// Calls `visit` on each plane until it returns false. `position` counts along the axes before.
template <class Visit>
bool AllPlanes(const View& view, const Extents& shape, Pattern pattern, const Visit& visit,
               std::size_t axis = 0, std::uint64_t position = 0, std::int64_t offset = 0) {
  const auto& [start, count] = view.box;
  const std::size_t axes = shape.size();
  const auto indices = [&](std::size_t along) {
    return view.cells && view.axis == along ? view.cells->indices.data() : nullptr;
  };
  if (axes - axis > 2) {
    for (std::uint64_t i = 0; i < count[axis]; ++i) {
      const std::uint64_t index = indices(axis) != nullptr ? indices(axis)[i] : start[axis] + i;
      if (!AllPlanes(view, shape, pattern, visit, axis + 1, position * shape[axis] + index,
                     offset + static_cast<std::int64_t>(i) * view.strides[axis])) {
        return false;
      }
    }
    return true;
  }
  for (; axis < axes; ++axis) position = position * shape[axis] + start[axis];
  Plane plane{.data = view.data + offset,
              .element_bytes = view.element_bytes,
              .first_term = pattern.offset + position * pattern.slope,
              .slope = pattern.slope};
  if (axes >= 1) {
    plane.columns = count.back();
    plane.column_indices = indices(axes - 1);
  }
  if (axes >= 2) {
    plane.rows = count[axes - 2];
    plane.row_stride = view.strides[axes - 2];
    plane.row_slope = shape.back() * pattern.slope;
    plane.row_indices = indices(axes - 2);
  }
  // One packed column is as well a row, which the kernels take in vectors.
  if (plane.columns == 1 && plane.column_indices == nullptr &&
      std::cmp_equal(plane.row_stride, plane.element_bytes)) {
    std::swap(plane.rows, plane.columns);
    std::swap(plane.row_indices, plane.column_indices);
    plane.slope = plane.row_slope;
  }
  return visit(plane);
}

}  // namespace

std::uint64_t Scramble(std::uint64_t value) {
  // SplitMix64.
  value += 0x9E3779B97F4A7C15;
  value = (value ^ (value >> 30U)) * 0xBF58476D1CE4E5B9;
  value = (value ^ (value >> 27U)) * 0x94D049BB133111EB;
  return value ^ (value >> 31U);
}

Pattern Pattern::OfData(std::uint64_t seed, Step step, std::size_t array) {
  // Odd, and irregular in both halves, so that no two nearby elements agree at any width.
  constexpr std::uint64_t kSlope = 0xD1B54A329E3779B1;
  return {.offset = Scramble(OfHoles(seed, array).offset + step), .slope = kSlope};
}

Pattern Pattern::OfHoles(std::uint64_t seed, std::size_t array) {
  return {.offset = Scramble(Scramble(seed) + array), .slope = 0};
}

View View::Part(const Box& inner) const {
  View part{.data = data, .element_bytes = element_bytes, .box = inner, .strides = strides};
  for (std::size_t axis = 0; axis < strides.size(); ++axis) {
    part.data += static_cast<std::int64_t>(inner.start[axis] - box.start[axis]) * strides[axis];
  }
  return part;
}

void Generate(const View& view, const Extents& shape, Pattern pattern) {
  Extents fused;
  if (view.cells) {
    fused = shape;
    fused[view.axis] = Product(std::span(shape).subspan(view.axis, view.cells->axes));
    fused.erase(fused.begin() + view.axis + 1, fused.begin() + view.axis + view.cells->axes);
  }
  AllPlanes(view, view.cells ? fused : shape, pattern, [](const Plane& plane) {
    Fill(plane);
    return true;
  });
}

void Spoil(const View& view, const Extents& shape, Pattern pattern) {
  // ~(a + i * b) is ~a - i * b, so every bit differs at any width.
  Generate(view, shape, {.offset = ~pattern.offset, .slope = -pattern.slope});
}

std::optional<Extents> FindWrongValue(const View& view, const Extents& shape, Pattern pattern) {
  const auto is_right = [&](const View& part) {
    return AllPlanes(part, shape, pattern, [](const Plane& plane) { return Matches(plane); });
  };
  if (is_right(view)) return std::nullopt;
  Box suspect = view.box;
  for (std::size_t axis = 0; axis < shape.size(); ++axis) {
    while (suspect.count[axis] > 1) {
      Box front = suspect;
      front.count[axis] /= 2;
      if (is_right(view.Part(front))) {
        suspect.start[axis] += front.count[axis];
        suspect.count[axis] -= front.count[axis];
      } else {
        suspect = front;
      }
    }
  }
  return suspect.start;
}

}  // namespace sluice::bench
