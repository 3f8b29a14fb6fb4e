// Joins the summaries of an array's parts. Their order makes no difference, even to the last bit.
#pragma once

#include <array>
#include <map>
#include <utility>

#include "sluice/statistics.h"
#include "summary/partial.h"

namespace sluice::summary {

class Total {
 public:
  using Place = std::pair<PutId, std::int64_t>;  // An offset in a put.

  // The array is not complex.
  Total(const ArraySpec& array, bool skips_marks);

  [[nodiscard]] const Elements& elements() const { return elements_; }

  // A Partial of a part of the fragment that begins at `fragment`. Safe on any bytes of that size.
  void Add(ByteView encoded, const Part& part, Place fragment);
  // Whole elements, and no more than a fragment holds.
  void AddValues(ByteView values);
  [[nodiscard]] Statistics Finish() const;

 private:
  // An element that two fragments share.
  struct Divided {
    ElementBytes bytes{};
    std::size_t known = 0;
  };

  // The sum has a fixed point, so it is exact. Its digits have 32 bits, and room for their carries.
  static constexpr int kDigitBits = 32;
  static constexpr int kLeastExponent = -1152;
  static constexpr int kMostExponent = 1024;

  void AddShare(Place element, std::size_t offset, ByteView share);
  [[nodiscard]] long double Sum() const;

  Elements elements_;
  std::uint64_t count_ = 0;
  std::uint64_t least_ = Partial().least;
  std::uint64_t most_ = Partial().most;
  std::array<std::int64_t, (kMostExponent - kLeastExponent) / kDigitBits + 3> digits_{};
  std::map<Place, Divided> divided_;
};

}  // namespace sluice::summary
