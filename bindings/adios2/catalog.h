// How an ADIOS2 step lies in a Sluice step. Each variable is the array of its name: a local array
// is its blocks end to end, local values are a row by rank, and a string is its bytes. Two more
// arrays hold the rest. All axes here are in C order.
#pragma once

#include <adios2.h>

#include <stdexcept>
#include <string>
#include <vector>

#include "base/basics.h"
#include "ranks.h"
#include "sluice/model.h"

namespace sluice::adios {

// An encoded Header.
inline constexpr std::string_view kHeaderArray = "adios2:header:1";
// For each rank in turn, a length of 8 bytes and then that much of an encoded vector of Blocks.
inline constexpr std::string_view kBlocksArray = "adios2:blocks:1";

// Of the header. It tells the stream for which that was made.
inline constexpr std::string_view kOriginAttribute = "origin";
[[nodiscard]] sluice::Attribute OriginOf(const std::string& stream);

// The numbers never change.
enum class Kind : std::uint8_t { kGlobalArray, kGlobalValue, kLocalArray, kLocalValue };

struct Variable {
  std::string name;
  std::string type;  // ADIOS2's name for it.
  Kind kind{};
  Dims shape;  // For a local array, zeros.

  bool operator==(const Variable&) const = default;
  [[nodiscard]] bool IsString() const { return type == adios2::GetType<std::string>(); }
  [[nodiscard]] bool IsLongDouble() const { return type == adios2::GetType<long double>(); }
  [[nodiscard]] bool IsArray() const {
    return kind == Kind::kGlobalArray || kind == Kind::kLocalArray;
  }
  [[nodiscard]] bool IsLocal() const { return kind >= Kind::kLocalArray; }
};

struct Attribute {
  std::string name;
  std::string type;
  bool is_value = false;
  Bytes numbers{};
  std::vector<std::string> strings{};

  bool operator==(const Attribute&) const = default;
};

struct Catalog {
  std::vector<Variable> variables;
  std::vector<Attribute> attributes;
};

// Each holds an element, and then zeros.
struct Extremes {
  Bytes least = Bytes(sizeof(long double));
  Bytes most = Bytes(sizeof(long double));
};

struct Header {
  Catalog catalog;
  std::vector<Extremes> extremes;  // By variable.
};

struct Block {
  std::uint32_t variable = 0;
  Box box;  // A local one starts at 0.
  Extremes extremes;
};

// Returns `visit.operator()<T>()` for the type of this name.
template <class Visitor>
auto WithType(const std::string& type, Visitor visit) {
#define SLUICE_TRY_TYPE(T) \
  if (type == adios2::GetType<T>()) return visit.template operator()<T>();
  ADIOS2_FOREACH_STDTYPE_1ARG(SLUICE_TRY_TYPE)
#undef SLUICE_TRY_TYPE
  throw std::invalid_argument("sluice: the ADIOS2 type " + type + " is not supported");
}

template <class T>
T ElementOf(ByteView bytes) {
  T element{};
  if constexpr (!std::is_same_v<T, std::string>)
    std::memcpy(static_cast<void*>(&element), bytes.data(), sizeof element);
  return element;
}

// For long double, which Sluice lacks, it is only a type of the same size.
[[nodiscard]] DType DTypeFor(const std::string& type);
// Such an array is stored as bytes, with one more axis. Releases up to 0.4.0 did not do that.
[[nodiscard]] bool IsInBytes(DType dtype, const ArraySpec& array);
[[nodiscard]] Dims ShapeInElements(DType dtype, const ArraySpec& array);
// For a Source or a Target.
template <class Piece>
Piece FittedTo(const ArraySpec& array, Piece piece) {
  if (!IsInBytes(piece.dtype, array)) return piece;
  piece.dtype = array.dtype;
  piece.box.start.push_back(0);
  piece.box.count.push_back(array.shape.back());
  if (!piece.strides.empty()) piece.strides.push_back(1);
  return piece;
}

[[nodiscard]] std::uint64_t ElementsIn(const Dims& count);
// So that equal elements have equal bytes.
void ClearPadding(const std::string& type, Bytes& elements);

[[nodiscard]] std::vector<Attribute> AttributesOf(adios2::IO io);
void Define(const Attribute& attribute, adios2::IO io);

// The caller's memory for a box of `count`, within a larger array if the selection has one.
struct Memory {
  std::int64_t offset = 0;  // In bytes, as are the strides.
  std::vector<std::int64_t> strides;
};
[[nodiscard]] Memory MemoryOf(const Dims& count, const Box& larger, std::size_t element_bytes);

// Between ADIOS2's order of axes and C's.
[[nodiscard]] inline Dims Turned(Dims dims, bool column_major) {
  if (column_major) std::ranges::reverse(dims);
  return dims;
}

// ADIOS2 reports failure by exceptions, which its other languages' bindings catch.
template <class T>
T Must(Result<T> result) {
  if (!result) throw std::runtime_error("sluice: " + result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// Collective: every rank throws if any has failed.
template <class T>
void MustAll(const Ranks& ranks, const Result<T>& result) {
  const ByteView own = result ? ByteView() : std::as_bytes(std::span(result.error().message));
  for (const Bytes& why : ranks.AllGather({own.begin(), own.end()})) {
    if (why.empty()) continue;
    throw std::runtime_error("sluice: " +
                             std::string(reinterpret_cast<const char*>(why.data()), why.size()));
  }
}

// Collective: every rank throws if `part` has thrown on any.
template <class Part>
void Together(const Ranks& ranks, Part part) {
  constexpr std::string_view kPrefix = "sluice: ";
  Status done;
  try {
    part();
  } catch (const std::exception& failure) {
    if (ranks.size() == 1) throw;
    const std::string_view why = failure.what();
    done = Fail(Code::kSystem, "rank {}: {}", ranks.rank(),
                why.substr(why.starts_with(kPrefix) ? kPrefix.size() : 0));
  }
  MustAll(ranks, done);
}

template <class... Values>
[[noreturn]] void Refuse(fmt::format_string<Values...> why, Values&&... values) {
  throw std::invalid_argument("sluice: " + fmt::format(why, std::forward<Values>(values)...));
}

}  // namespace sluice::adios
