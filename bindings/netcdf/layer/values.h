// One variable's values in one record, as the program writes them, piece by piece.
#pragma once

#include <memory>
#include <span>

#include <boost/dynamic_bitset.hpp>

#include "layer/coverage.h"
#include "layer/header.h"
#include "layer/slab.h"

namespace sluice::netcdf {

// The program's memory for a slab, which is packed.
template <class Byte>
struct Memory {
  Byte* data;
  DType dtype;
};

// As a cast would. Gives false if some number does not fit. That one becomes `misfit`, or 0.
[[nodiscard]] bool Convert(Memory<const std::byte> from, Memory<std::byte> to, std::size_t count,
                           ByteView misfit = {});

// Repeats one element.
void FillWith(ByteView element, ByteSpan all);

// Every call takes the same variable. Its slabs must lie within that.
class Values {
 public:
  [[nodiscard]] bool touched() const { return touched_; }
  [[nodiscard]] bool whole() const { return whole_; }
  // Whether the program has asked for the fill value in all of it, as before it writes a part.
  [[nodiscard]] bool prefilled() const { return prefilled_; }
  void NotePrefilled() { prefilled_ = true; }
  // These two tell which elements have been written. The second is as 0.6.0 noted it.
  [[nodiscard]] const Portion& Written();
  [[nodiscard]] std::uint64_t Pattern() const;

  // These give false if some number is out of the other type's range.
  [[nodiscard]] bool Write(const Variable& variable, Slab slab, Memory<const std::byte> from);
  [[nodiscard]] bool Read(const Variable& variable, Slab slab, Memory<std::byte> to);
  // Whether Write would leave every byte as it is.
  [[nodiscard]] bool Has(const Variable& variable, Slab slab, Memory<const std::byte> from);

  // All elements, with the fill value for those that are not written. They stay where they are.
  [[nodiscard]] ByteView All(const Variable& variable);
  // Takes all elements. If they are only the fill value, they count as not written.
  void Load(const Variable& variable, ByteView all);
  // For a variable whose values stay with the ranks that wrote them. It then holds none.
  void Mark(std::uint64_t elements, bool is_whole);
  // Keeps its memory for the next record.
  void Clear();

 private:
  void Allocate(const Variable& variable);

  std::unique_ptr<std::byte[]> memory_;  // NOLINT(*-avoid-c-arrays): it is not initialised.
  boost::dynamic_bitset<> written_;      // Only while it is written in part.
  std::uint64_t writes_ = 0;             // Elements, counting repeats.
  std::optional<Portion> portion_;       // Once it has been asked for.
  bool prefilled_ = false;
  bool touched_ = false;
  bool whole_ = false;
  bool filled_ = false;
};

}  // namespace sluice::netcdf
