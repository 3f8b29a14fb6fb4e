// What a step is made of. Shapes and boxes are in C order and count from 0.
#pragma once

#include <chrono>
#include <complex>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "sluice/attribute.h"
#include "sluice/dims.h"
#include "sluice/dtype.h"
#include "sluice/error.h"
#include "sluice/index_list.h"

namespace sluice {

using Step = std::uint64_t;
using Rank = std::uint32_t;
using Timeout = std::chrono::milliseconds;

// A minute in which nothing moves: it spares a put or a get whose bytes are on their way, or wait
// behind the host's others. Any other timeout bounds the whole call. The odd millisecond tells this
// one from a caller's own minute.
inline constexpr Timeout kDefaultTimeout{60'001};
inline constexpr Timeout kForever = Timeout::max();

inline constexpr std::size_t kMaxAxes = 8;
inline constexpr std::size_t kMaxNameBytes = 255;
inline constexpr std::size_t kMaxArrays = 65'536;            // in a step
inline constexpr std::size_t kMaxPieces = 262'144;           // in one put or get
inline constexpr std::size_t kMaxConsumerGroups = 64;        // in a step
inline constexpr std::size_t kMaxAttributeBytes = 1U << 20;  // in a step, names and values together
inline constexpr std::size_t kMaxSharedBytes = 8'192;        // in a step's shared arrays together
inline constexpr std::uint32_t kMaxRanks = 1U << 20;         // participants, or consumers in all
inline constexpr std::uint32_t kMaxOpenSteps = 65'536;       // in a declared window
inline constexpr Step kMaxStep = (Step{1} << 63U) - 1U;      // so that signed languages can name it

// The indices [start, start + count) along each axis. A scalar's box has no axes.
struct Box {
  Dims start;
  Dims count;
  bool operator==(const Box&) const = default;
};

// The bytes of one element, or none.
struct FillBytes : std::vector<std::byte> {
  using vector::vector;
  FillBytes(std::vector<std::byte> bytes) : vector(std::move(bytes)) {}  // NOLINT(*-explicit-*)

  std::optional<DType> given_as{};  // If known, it must be the array's type: nothing is converted.
};

struct ArraySpec {
  std::string name;
  DType dtype = DType::kUint8;
  std::vector<std::uint64_t> shape;
  FillBytes fill{};                 // One element that holes read as. Empty: a hole is an error.
  std::vector<std::string> dims{};  // A name for each axis, or none.
  std::string units{};
  std::vector<Attribute> attributes{};
  // Any number of ranks may put it, each of them whole and with the same bytes, as for the time.
  bool shared = false;
  // Puts and gets may use any type of real floats, whichever of those the array holds.
  bool convertible = false;
  // Puts round real floats to so many bits of mantissa, so that they pack smaller.
  // Each then errs by at most 2^-(keep_bits + 1) of itself. 0: they stay as they are.
  std::uint32_t keep_bits = 0;
  // It has the same values in every step until a rewind, as a grid has. A writer puts its part
  // once, and keeps a copy, which it adds to the seal of each later step. Other values are a
  // kConflict.
  bool fixed = false;
  bool operator==(const ArraySpec&) const = default;
};

// The most that ArraySpec::keep_bits may be. 0 unless the elements are real floats.
constexpr std::uint32_t MantissaBits(DType dtype) {
  if (dtype == DType::kBfloat16) return 7;
  if (dtype == DType::kFloat16) return 10;
  if (dtype == DType::kFloat32) return 23;
  return dtype == DType::kFloat64 ? 52 : 0;
}

// The bytes of `value`, for ArraySpec::fill.
template <class T>
FillBytes FillValue(T value) {
  FillBytes fill(sizeof value);
  std::memcpy(fill.data(), &value, sizeof value);
  fill.given_as = DTypeOf<T>();
  return fill;
}

struct ConsumerGroup {
  std::string name;
  std::uint32_t ranks = 1;
  bool operator==(const ConsumerGroup&) const = default;
};

// Everything that must be known of a step before its first put. Every rank may declare it: equal
// declarations agree, and an unequal one is a conflict.
struct Declaration {
  std::vector<ArraySpec> arrays;
  std::uint32_t participants = 1;
  // With none, the step is for its stream's subscribers, and waits for the first.
  std::vector<ConsumerGroup> consumers{};
  // Readers get kIncomplete once the step has had room but received nothing for this long, or a
  // missing rank's process has been silent for this long, as has one that began the step or closed.
  Timeout fill_timeout = std::chrono::seconds(30);
  // The most that all participants will put, where holes make that less than the arrays' size.
  std::optional<std::uint64_t> expected_bytes{};
  // Puts wait while this many older steps of the stream are not yet freed. 0: no limit.
  std::uint32_t queue_limit = 0;
  std::vector<Attribute> attributes{};
  // Once released, the step stays for observers until a later one is declared. It waits for no
  // subscriber.
  bool keep_newest = false;
  // The stream's window: memory for so many steps like this one is granted before the stream
  // starts, and no other stream takes it. Count those that a reader keeps open, and the one that
  // it waits for. 0: Sluice estimates it, usually as two.
  std::uint32_t open_steps = 0;
  // The most puts that one participant makes to the step. Small puts take more memory for each
  // byte. 0: Sluice reserves for one, and goes by what the stream's puts have taken so far.
  std::uint32_t puts_per_rank = 0;
  bool operator==(const Declaration&) const = default;
};

// A box of an array, and the caller's memory for it.
template <class Pointer>
struct Piece {
  std::string array;
  Box box;
  DType dtype = DType::kUint8;  // The declared type, unless the array is convertible.
  Pointer data = nullptr;       // The box's first element. May be null if the box is empty.
  // Bytes between neighbours along each axis, of any sign. Empty: packed in C order.
  std::vector<std::int64_t> strides{};
  // With a list, place i along `axis` holds the array's index list[i]. There the box starts at 0
  // and counts the list's entries. It has just that one axis for all that the list stands for.
  IndexList list{};
  std::uint32_t axis = 0;
  // The names of the memory's axes, if it has any. A declared name at another place is refused.
  std::vector<std::string> dims{};
  // Others may write to it during a put, as to a mapped file. Each fragment is then copied before
  // it is encoded, so that its checksums and its parity describe the same bytes.
  bool may_change = false;
  // For a get: place i along each axis holds the array's index start + i * every, so the box counts
  // only what is taken. Empty: 1 for every axis, as it must be for that of a list.
  std::vector<std::uint64_t> every{};
};
using Source = Piece<const void*>;
using Target = Piece<void*>;
// GCC 12 crashes if a nested braced list is the first to need these default initializers.
static_assert(sizeof(Source{}) == sizeof(Target{}));

}  // namespace sluice
