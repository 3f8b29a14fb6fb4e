// How an array's elements, and its holes, stand in its chunks' files.
//
// Zarr has no holes, only a fill value, and readers such as xarray mask whatever equals that. So it
// must not be a value that is data. Integers have no NaN and may use every value of their type, so
// an integer array with holes is stored twice as wide, which leaves a value over to mark them.
// So is one of bool. Zarr lacks bfloat16, which is always stored as float32.
#pragma once

#include <functional>
#include <vector>

#include "archive/records.h"

namespace sluice::archive {

// 64-bit integers have no wider type. Their mark differs from step to step, so that data which
// holds one step's mark, perhaps from an export, does not hold the next one's.
[[nodiscard]] std::uint64_t DrawMark(std::uint64_t fingerprint);

// The type that readers give its elements. netCDF's `_Unsigned` may change an integer's sign.
[[nodiscard]] DType TypeAsRead(const ArraySpec& spec);

// Its attributes, with the marks of missing data as readers will find them among its elements.
[[nodiscard]] std::vector<Attribute> AttributesAsRead(const ArraySpec& spec);
// The same, but for a `_FillValue` that readers convert themselves. `fill` is Zarr's.
[[nodiscard]] std::vector<Attribute> StoredAttributes(const ArraySpec& spec, const Bytes& fill);

// For an integer array: an element that its `_FillValue` or `missing_value` names, or none.
[[nodiscard]] Bytes MarkInAttributes(const ArraySpec& spec);
// That, or else NumPy's "not a time" if it holds times. Data that equals it is missing anyway.
[[nodiscard]] Bytes OwnMark(const ArraySpec& spec);

// With zeros, if there is no element.
void FillWith(ByteView element, ByteSpan chunk);

class Storage {
 public:
  // `mark` is for the holes among 64-bit integers.
  Storage(const ArraySpec& spec, bool has_holes, std::uint64_t mark);
  Storage(const Manifest& manifest, std::size_t array);
  // For integers or bool that keep their width, with that element in their holes.
  Storage(const ArraySpec& spec, Bytes mark);

  [[nodiscard]] DType dtype() const { return stored_; }
  // One element. It is empty if the array has no holes and declares none but zero.
  [[nodiscard]] const Bytes& fill() const { return fill_; }

  // A chunk is saved in three moves: Prepare it, get its elements into its start, and Encode it.
  void Prepare(ByteSpan chunk) const;
  // `put` says, when called, which elements are no holes. False if one of those equals the holes'
  // mark, which only integers that are not widened can.
  [[nodiscard]] bool Encode(ByteSpan chunk, const std::function<std::vector<bool>()>& put) const;
  // Leaves the elements at the chunk's start again, in the array's own type.
  void Decode(ByteSpan chunk) const;

 private:
  DType declared_;
  DType stored_;
  Bytes fill_;
  bool marked_ = false;
  bool fill_is_reserved_ = false;  // No data may equal it, though the type has room for that.
  bool is_unsigned_ = false;
};

}  // namespace sluice::archive
