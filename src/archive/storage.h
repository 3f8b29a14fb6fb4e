// How an array's elements, and its holes, stand in its chunks' files.
#pragma once

#include <functional>
#include <vector>

#include "archive/records.h"

namespace sluice::archive {

// Its attributes, with the marks of missing data as readers will find them among its elements.
// `fill` is Zarr's.
[[nodiscard]] std::vector<Attribute> StoredAttributes(const ArraySpec& spec, const Bytes& fill);

// Its stored marks, and NumPy's "not a time" if it holds times. Data that equals one is missing.
[[nodiscard]] std::vector<Bytes> OwnMarks(const ArraySpec& spec);

// Whether the nodes can give those of its values that are no marks.
[[nodiscard]] bool HasStatistics(const ArraySpec& spec);

// With zeros, if there is no element.
void FillWith(ByteView element, ByteSpan chunk);

class Storage {
 public:
  Storage(const ArraySpec& spec, ZarrForm form);
  Storage(const Manifest& manifest, std::size_t array);

  [[nodiscard]] DType dtype() const { return stored_; }
  [[nodiscard]] const Bytes& fill() const { return fill_; }
  // One element of the array's own type, as it is stored.
  [[nodiscard]] Bytes Stored(Bytes element) const;

  // A chunk is saved in three moves: Prepare it, get its elements into its start, and Encode it.
  void Prepare(ByteSpan chunk) const;
  // `put` says, when called, which elements are no holes. False if one of those equals the holes'
  // mark, which only integers that are not widened can.
  [[nodiscard]] bool Encode(ByteSpan chunk, const std::function<std::vector<bool>()>& put) const;
  // Leaves the elements at the chunk's start again, in the array's own type.
  void Decode(ByteSpan chunk) const;

 private:
  void Widen(ByteSpan chunk, const std::vector<bool>& is_data) const;

  DType declared_;
  DType stored_;
  DType widened_from_;  // It has the sign by which integers are extended.
  Bytes fill_;
  bool fill_is_reserved_;  // No data may equal it, though the type has room for that.
};

}  // namespace sluice::archive
