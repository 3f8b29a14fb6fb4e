#include "harness/values.h"

#include <algorithm>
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

// A number that is linear in an element's row and column.
struct Linear {
  std::uint64_t first = 0;
  std::uint64_t by_row = 0;
  std::uint64_t by_column = 0;

  [[nodiscard]] std::uint64_t At(std::uint64_t row, std::uint64_t column) const {
    return first + row * by_row + column * by_column;
  }
};

// Up to two last axes of a view. Rows are often short, so the kernels take many at a time.
struct Plane {
  std::byte* data = nullptr;
  std::size_t element_bytes = 1;
  std::uint64_t rows = 1;
  std::uint64_t columns = 1;
  std::int64_t row_stride = 0;
  ValueKind kind = ValueKind::kRamps;
  std::uint64_t tolerance = 0;
  Linear term{};
  Linear phase{};  // Of a field's wave. One turn is the range of a Term.
  // If set, the index in the array of each row or column.
  const std::int64_t* row_indices = nullptr;
  const std::int64_t* column_indices = nullptr;
};

// The low bits of a linear sequence repeat soon, so a byte takes the top of a 32-bit term.
template <class T>
using Term = std::conditional_t<sizeof(T) == 8, std::uint64_t, std::uint32_t>;

template <class T>
[[gnu::always_inline]] inline T TopOf(Term<T> term) {
  return static_cast<T>(term >> 8 * (sizeof(Term<T>) - sizeof(T)));
}

// Each takes one multiplication of 32 bits, which every vector unit has.
[[gnu::always_inline]] inline std::uint32_t Mixed(std::uint32_t term) {
  return (term ^ term >> 15U) * 0x2C1B3C6DU;
}
[[gnu::always_inline]] inline std::uint64_t Mixed(std::uint64_t term) {
  const std::uint64_t folded = term ^ term >> 29U;
  return term ^ (folded & UINT32_MAX) * (term >> 32U);
}

// These turn an element's term and phase into its value.
struct Ramps {
  auto operator()(auto term, auto /*phase*/) const { return term; }
};
struct Noise {
  auto operator()(auto term, auto /*phase*/) const {
    const auto mixed = Mixed(term);
    return mixed ^ mixed >> 4 * sizeof mixed;
  }
};
// As floats, a triangular wave between 8 and 32, with as many bits of noise as make it pack like
// an ocean model's output. Land is where the wave is low, and holds 0.
template <class T>
struct Ocean {
  using Bits = Term<T>;
  static constexpr Bits kHighest = Bits{1} << (8 * sizeof(Bits) - 1);
  static constexpr Bits kEight = sizeof(T) == 8 ? 0x4020000000000000 : 0x41000000;
  static constexpr unsigned kHeightShift = sizeof(T) == 8 ? 10 : sizeof(T) == 4 ? 7 : 0;
  static constexpr unsigned kNoiseShift = sizeof(T) == 8 ? 18 : sizeof(T) == 4 ? 14 : 5;

  Bits operator()(Bits term, Bits phase) const {
    const Bits height = std::min<Bits>(phase, -phase);
    const Bits wet = kEight + (height >> kHeightShift) + (Mixed(term) >> kNoiseShift);
    return height < shore ? 0 : wet;
  }

  Bits shore = 0;
};

// Calls visit(lane, element, expected) on each element, in blocks of kLanes columns that compile to
// whole vectors. A row's last block overlaps the one before it, which is cheaper than a remainder.
template <class T, std::size_t kLanes, class Make, class Visit>
[[gnu::always_inline]] inline void VisitBlocks(const Plane plane, Make make, Visit visit) {
  std::array<Term<T>, kLanes> terms{};
  std::array<Term<T>, kLanes> phases{};
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    terms[lane] = lane * plane.term.by_column;
    phases[lane] = lane * plane.phase.by_column;
  }
  for (std::uint64_t row = 0; row < plane.rows; ++row) {
    T* elements = reinterpret_cast<T*>(plane.data + row * plane.row_stride);
    const std::uint64_t index = plane.row_indices != nullptr ? plane.row_indices[row] : row;
    const auto visit_block = [&](std::uint64_t column) __attribute__((always_inline)) {
      const Term<T> term = plane.term.At(index, column);
      const Term<T> phase = plane.phase.At(index, column);
#pragma GCC unroll 1
      for (std::size_t lane = 0; lane < kLanes; ++lane) {
        visit(lane, elements[column + lane],
              TopOf<T>(make(term + terms[lane], phase + phases[lane])));
      }
    };
    const std::uint64_t last = plane.columns - kLanes;
    for (std::uint64_t column = 0; column < last; column += kLanes) visit_block(column);
    visit_block(last);
  }
}

template <class T, class Make, class Visit>
[[gnu::always_inline]] inline void VisitListedColumns(const Plane plane, Make make, Visit visit) {
  const Term<T> term_slope = plane.term.by_column;
  const Term<T> phase_slope = plane.phase.by_column;
  for (std::uint64_t row = 0; row < plane.rows; ++row) {
    T* elements = reinterpret_cast<T*>(plane.data + row * plane.row_stride);
    const Term<T> term = plane.term.At(row, 0);
    const Term<T> phase = plane.phase.At(row, 0);
    for (std::uint64_t column = 0; column < plane.columns; ++column) {
      const auto index = static_cast<Term<T>>(plane.column_indices[column]);
      visit(0, elements[column],
            TopOf<T>(make(term + index * term_slope, phase + index * phase_slope)));
    }
  }
}

template <class T>
constexpr std::size_t kVectorLanes = 64 / sizeof(T);

template <class T, class Make, class Visit>
[[gnu::always_inline]] inline void VisitMade(const Plane& plane, Make make, Visit visit) {
  if (plane.column_indices != nullptr) return VisitListedColumns<T>(plane, make, visit);
  if (plane.columns >= kVectorLanes<T>) return VisitBlocks<T, kVectorLanes<T>>(plane, make, visit);
  VisitBlocks<T, 1>(plane, make, visit);
}

template <class T, class Visit>
[[gnu::always_inline]] inline void VisitAs(const Plane& plane, Visit visit) {
  if (plane.kind == ValueKind::kRamps) return VisitMade<T>(plane, Ramps(), visit);
  if (plane.kind == ValueKind::kNoise) return VisitMade<T>(plane, Noise(), visit);
  VisitMade<T>(plane, Ocean<T>{plane.kind == ValueKind::kLand ? Ocean<T>::kHighest / 3 : 0}, visit);
}

template <class T>
[[gnu::always_inline]] inline void FillAs(const Plane& plane, bool spoil) {
  const T flipped = spoil ? ~T{} : 0;
  VisitAs<T>(plane, [=](std::size_t /*lane*/, T& element, T right) { element = right ^ flipped; });
}

template <class T>
[[gnu::always_inline]] inline bool MatchesAs(const Plane& plane) {
  const auto tolerance = static_cast<T>(plane.tolerance);
  std::array<T, kVectorLanes<T>> most{};
  VisitAs<T>(plane, [&](std::size_t lane, T element, T expected) {
    most[lane] = std::max<T>(most[lane], element - expected + tolerance);
  });
  return std::ranges::max(most) <= 2 * tolerance;
}

SLUICE_VECTORISED void Fill(const Plane& plane, bool spoil) {
  if (plane.element_bytes == 8) return FillAs<std::uint64_t>(plane, spoil);
  if (plane.element_bytes == 4) return FillAs<std::uint32_t>(plane, spoil);
  return FillAs<std::uint8_t>(plane, spoil);
}

SLUICE_VECTORISED bool Matches(const Plane& plane) {
  if (plane.element_bytes == 8) return MatchesAs<std::uint64_t>(plane);
  if (plane.element_bytes == 4) return MatchesAs<std::uint32_t>(plane);
  return MatchesAs<std::uint8_t>(plane);
}

// How far the wave moves with each element. A row has a whole number of waves of up to 500 columns,
// and a little more, so that it is like the row before, and each tile gets its share of land.
std::uint64_t WaveSlope(const View& view, const Extents& shape) {
  const std::uint64_t row = shape.empty() ? 1 : shape.back();
  const std::uint64_t waves = row < 128 ? 0 : DivideUp(row, 500);
  const std::uint64_t slope = UINT64_MAX / row * waves + UINT64_MAX / row / 331;
  return view.element_bytes == 8 ? slope : slope >> 32U;
}

// Calls `visit` on each plane until it returns false. `position` counts along the axes before.
template <class Visit>
bool AllPlanes(const View& view, const Extents& shape, Pattern pattern, std::uint64_t wave,
               const Visit& visit, std::size_t axis = 0, std::uint64_t position = 0,
               std::int64_t offset = 0) {
  const auto& [start, count] = view.box;
  const std::size_t axes = shape.size();
  const auto indices = [&](std::size_t along) {
    return view.cells && view.axis == along ? view.cells->indices.data() : nullptr;
  };
  if (axes - axis > 2) {
    for (std::uint64_t i = 0; i < count[axis]; ++i) {
      const std::uint64_t index = indices(axis) != nullptr ? indices(axis)[i] : start[axis] + i;
      if (!AllPlanes(view, shape, pattern, wave, visit, axis + 1, position * shape[axis] + index,
                     offset + static_cast<std::int64_t>(i) * view.strides[axis])) {
        return false;
      }
    }
    return true;
  }
  for (; axis < axes; ++axis) position = position * shape[axis] + start[axis];
  Plane plane{
      .data = view.data + offset,
      .element_bytes = view.element_bytes,
      .kind = pattern.kind,
      .tolerance = pattern.tolerance,
      .term = {.first = pattern.offset + position * pattern.slope, .by_column = pattern.slope},
      .phase = {.first = pattern.offset + position * wave, .by_column = wave}};
  if (axes >= 1) {
    plane.columns = count.back();
    plane.column_indices = indices(axes - 1);
  }
  if (axes >= 2) {
    plane.rows = count[axes - 2];
    plane.row_stride = view.strides[axes - 2];
    plane.term.by_row = shape.back() * pattern.slope;
    plane.phase.by_row = shape.back() * wave;
    plane.row_indices = indices(axes - 2);
  }
  // One packed column is as well a row, which the kernels take in vectors.
  if (plane.columns == 1 && plane.column_indices == nullptr &&
      std::cmp_equal(plane.row_stride, plane.element_bytes)) {
    std::swap(plane.rows, plane.columns);
    std::swap(plane.row_indices, plane.column_indices);
    plane.term.by_column = plane.term.by_row;
    plane.phase.by_column = plane.phase.by_row;
  }
  return visit(plane);
}

void FillView(const View& view, const Extents& shape, Pattern pattern, bool spoil) {
  Extents fused;
  if (view.cells) {
    fused = shape;
    fused[view.axis] = Product(std::span(shape).subspan(view.axis, view.cells->axes));
    fused.erase(fused.begin() + view.axis + 1, fused.begin() + view.axis + view.cells->axes);
  }
  AllPlanes(view, view.cells ? fused : shape, pattern, WaveSlope(view, shape),
            [spoil](const Plane& plane) {
              Fill(plane, spoil);
              return true;
            });
}

}  // namespace

std::uint64_t Scramble(std::uint64_t value) {
  // SplitMix64.
  value += 0x9E3779B97F4A7C15;
  value = (value ^ (value >> 30U)) * 0xBF58476D1CE4E5B9;
  value = (value ^ (value >> 27U)) * 0x94D049BB133111EB;
  return value ^ (value >> 31U);
}

Pattern Pattern::OfData(ValueKind kind, std::uint64_t seed, Step step, std::size_t array) {
  // Odd, and irregular in both halves, so that no two nearby elements agree at any width.
  constexpr std::uint64_t kSlope = 0xD1B54A329E3779B1;
  return {.offset = Scramble(OfHoles(seed, array).offset + step), .slope = kSlope, .kind = kind};
}

Pattern Pattern::OfHoles(std::uint64_t seed, std::size_t array) {
  return {.offset = Scramble(Scramble(seed) + array), .slope = 0};
}

Pattern Pattern::For(const Array& array) const {
  Pattern pattern = *this;
  if (slope == 0) {
    if (array.as_float32)
      pattern.offset = std::bit_cast<std::uint64_t>(-1. - double(offset % 65536));
    return pattern;
  }
  if (array.as_float32 && kind != ValueKind::kLand) pattern.kind = ValueKind::kSea;
  const std::uint32_t kept = array.keep_bits > 0 ? array.keep_bits : MantissaBits(array.stored());
  pattern.tolerance = std::uint64_t{1} << (MantissaBits(array.dtype) - kept) >> 1U;
  // Then it is rounded twice.
  if (array.as_float32 && array.keep_bits > 0) pattern.tolerance += std::uint64_t{1} << 28U;
  return pattern;
}

View View::Part(const Box& inner) const {
  View part{.data = data, .element_bytes = element_bytes, .box = inner, .strides = strides};
  for (std::size_t axis = 0; axis < strides.size(); ++axis) {
    part.data += static_cast<std::int64_t>(inner.start[axis] - box.start[axis]) * strides[axis];
  }
  return part;
}

void Generate(const View& view, const Extents& shape, Pattern pattern) {
  FillView(view, shape, pattern, false);
}

void Spoil(const View& view, const Extents& shape, Pattern pattern) {
  FillView(view, shape, pattern, true);
}

std::optional<Extents> FindWrongValue(const View& view, const Extents& shape, Pattern pattern) {
  const auto is_right = [&](const View& part) {
    return AllPlanes(part, shape, pattern, WaveSlope(view, shape),
                     [](const Plane& plane) { return Matches(plane); });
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
