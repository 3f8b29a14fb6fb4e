// The passes over a section's values, compiled once for each instruction set. All give the same
// results. Values come in groups of 16, and each group has 16 bits that say which of them are wet,
// that is neither a fill value nor padding.
//
// The files of this folder call no inline function of another: the linker might pick their copy of
// it, with its wide instructions, for the whole program.
#pragma once

#include <cstddef>
#include <cstdint>

// NOLINTBEGIN(*-avoid-c-arrays): std::array has inline functions.
namespace sluice::packing {

inline constexpr std::size_t kGroup = 16;
inline constexpr unsigned kRowOrders = 3;     // Differences between rows are taken up to twice,
inline constexpr unsigned kColumnOrders = 4;  // and those along a row up to three times.

// A value of 64 bits has a half in each of two arrays. A shorter one has no `low`.
struct Values {
  std::uint32_t* high;
  std::uint32_t* low;
  std::uint16_t* wet;
  std::size_t groups;
};

// Of the wet values.
struct Survey {
  std::uint32_t any_high;  // The bits that any has.
  std::uint32_t any_low;
  std::uint32_t least;  // Of `high`, without the sign.
  std::uint32_t most;
};

// How a value is split into a head of 32 bits, which is predicted, and bits that are kept as they
// are.
struct Split {
  bool is_float;
  bool aligned;              // Heads are in fixed point, and what falls off them is a tail.
  std::uint32_t origin;      // Subtracted from each head.
  std::uint32_t least;       // Subtracted from `high`: the least exponent, in its place.
  unsigned zeros;            // Of 64 bits, those at the bottom that no value has,
  unsigned dropped;          // and with those that are left out of the heads.
  unsigned precision;        // What remains of the mantissa.
  unsigned top;              // The greatest exponent, less the least.
  unsigned whole_tail_bits;  // Of a value that is too small to leave a head.
};

// Bit fields of any length, in 16 interleaved streams that share one sequence of 32-bit words. It
// is a stack: what is pushed last is pulled first.
struct Lanes {
  std::uint32_t bits[kGroup];
  std::uint32_t counts[kGroup];  // Of the low `bits` that count, which are fewer than 32.
};
struct LaneWriter {
  Lanes lanes;
  std::byte* end;
};
struct LaneReader {
  Lanes lanes;
  const std::byte* words;  // 64 bytes after the last can be read.
  std::ptrdiff_t left;     // Negative once more have been pulled than there were.
};

struct Sampling {
  const std::uint16_t* groups;  // None so early that it lacks a neighbour.
  std::size_t count;
  std::size_t row;    // Or 0.
  std::size_t level;  // If not 0, the difference from that far back is taken first.
};
// In bits, for each number of differences.
struct Costs {
  std::uint32_t of[kRowOrders][kColumnOrders];
};

// A residual's width is told by its group's scale, and by its own excess over that.
struct Widths {
  std::uint8_t* scales;    // 0 for a group of zeros, which has no excesses.
  std::uint8_t* excesses;  // With room for all groups.
};

struct Kernels {
  const char* name;

  void (*match)(const Values&, std::uint64_t fill, std::uint16_t* places);  // Among the wet.
  void (*fill)(const Values&, std::uint64_t fill, const std::uint16_t* places);
  Survey (*survey)(const Values&);
  std::uint32_t (*head_of)(const Split&, std::uint64_t value);
  Costs (*estimate)(const Values&, const Split&, const Sampling&);

  void (*split)(const Values&, const Split&, std::uint32_t* heads, LaneWriter&);
  void (*join)(const Values&, const Split&, const std::uint32_t* heads, LaneReader&);

  // From each wet head, the last wet one that is a multiple of `lag` before it. So many zeros come
  // before the heads.
  void (*subtract)(const Values&, std::size_t lag, std::uint32_t* heads);
  void (*add)(const Values&, std::size_t lag, std::uint32_t* heads);

  void (*keep_wet)(const Values&, std::uint32_t* heads);
  void (*spread)(const Values&, const std::uint32_t* kept, std::uint32_t* heads);

  // Takes differences between neighbours `order` times. Returns the number of excesses.
  std::size_t (*push_residuals)(std::uint32_t* heads, std::size_t count, unsigned order,
                                const Widths&, LaneWriter&);
  void (*pull_residuals)(std::uint32_t* heads, std::size_t count, unsigned order, const Widths&,
                         LaneReader&);

  // Each as so many zeros and a one. None is over 64. Returns the end, and may touch 8 bytes more.
  std::byte* (*write_unary)(const std::uint8_t* numbers, std::size_t count, std::byte* out);
};

extern const Kernels kPlainKernels;
#ifdef __x86_64__
extern const Kernels kAvx2Kernels;
extern const Kernels kAvx512Kernels;
#endif

}  // namespace sluice::packing
// NOLINTEND(*-avoid-c-arrays)
