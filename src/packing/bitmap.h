// A bit for each of a section's values, and its short form.
#pragma once

#include <array>

#include "base/basics.h"
#include "packing/kernels/kernels.h"
#include "packing/unaligned.h"

namespace sluice::packing {

inline constexpr std::size_t kMaxSectionValues = 16'384;

// Each call is told how many bits count. The rest of the last 64 are 0.
class Bitmap {
 public:
  [[nodiscard]] std::uint16_t* groups() { return groups_.data(); }
  [[nodiscard]] const std::uint16_t* groups() const { return groups_.data(); }
  [[nodiscard]] bool Has(std::size_t at) const { return (Word(at / 64) >> at % 64 & 1U) != 0; }
  [[nodiscard]] std::uint64_t Word(std::size_t word) const {
    return Load<std::uint64_t>(&groups_[4 * word]);
  }
  [[nodiscard]] std::size_t CountSet(std::size_t count) const;

  void SetAll(std::size_t count);
  void Invert(std::size_t count);
  void Remove(const Bitmap& other, std::size_t count);

  // The short form has what differs from the bits `row` before, if that is not 0 and helps.
  [[nodiscard]] std::byte* Write(std::size_t count, std::size_t row, std::byte* out) const;
  // Takes it from the start of `in`. Safe on any bytes.
  [[nodiscard]] bool Read(std::size_t count, std::size_t row, ByteView& in);

 private:
  void SetWord(std::size_t word, std::uint64_t bits) { Store(&groups_[4 * word], bits); }
  void Trim(std::size_t count);
  // The bits that lie `lag` before those of the word, as far as they are in earlier words.
  [[nodiscard]] std::uint64_t Before(std::size_t word, std::size_t lag) const;
  // Returns how many of the changes' bytes are not 0.
  std::size_t FindChanges(std::size_t count, std::size_t lag, Bitmap& changes) const;

  std::array<std::uint16_t, kMaxSectionValues / kGroup + 4> groups_;
};

}  // namespace sluice::packing
