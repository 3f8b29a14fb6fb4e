// Indices along one axis that need not be consecutive.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/basics.h"

namespace sluice::geometry {

// An immutable list of numbers, each under 2^62 in size. Copies and slices share its memory.
class Picks {
 public:
  Picks() = default;
  explicit Picks(std::vector<std::int64_t> values);

  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::span<const std::int64_t> values() const { return {first_.get(), size_}; }
  [[nodiscard]] std::int64_t operator[](std::size_t at) const { return first_.get()[at]; }
  // Strictly. A slice of picks that do not ascend says that it does not either.
  [[nodiscard]] bool ascends() const { return ascends_; }
  [[nodiscard]] Picks Slice(std::size_t from, std::size_t count) const;
  // How many lie below `limit`. They must ascend.
  [[nodiscard]] std::size_t CountBelow(std::int64_t limit) const;

  // The form in which picks that ascend from 0 or more are stored and sent: the gaps between them.
  [[nodiscard]] Bytes Packed() const;
  // Nothing if the bytes are malformed. Safe on any input.
  [[nodiscard]] static std::optional<Picks> Unpack(ByteView packed);

 private:
  // Takes the values.
  Picks(std::vector<std::int64_t>& values, bool ascends);

  std::shared_ptr<const std::int64_t> first_;
  std::size_t size_ : 63 = 0;
  bool ascends_ : 1 = true;
};

// Which indices of an axis are taken, in which order: `count` of them, beginning with `first`.
// Without picks they are `step` apart, and with picks they are as far apart as those.
struct Choice {
  std::int64_t first = 0;
  std::uint64_t count = 0;
  Picks picks{};
  std::int64_t step = 1;

  // The picks, less `origin`.
  static Choice Of(Picks picks, std::int64_t origin = 0);
  [[nodiscard]] bool consecutive() const { return picks.empty() && step == 1; }
  [[nodiscard]] Choice Slice(std::uint64_t from, std::uint64_t length) const;
  [[nodiscard]] std::int64_t operator[](std::uint64_t at) const {
    return first + (picks.empty() ? static_cast<std::int64_t>(at) * step : picks[at] - picks[0]);
  }
  // How many lie below `limit`. They must ascend.
  [[nodiscard]] std::uint64_t CountBelow(std::int64_t limit) const;
};

// The indices that two ascending choices share, in ascending order, by their places in each.
struct SharedIndices {
  Choice in_first;
  Choice in_second;
};
// It takes a search if either is consecutive, and otherwise a walk.
[[nodiscard]] SharedIndices Meet(const Choice& first, const Choice& second);
// outer[inner[i]] for each i.
[[nodiscard]] Choice Compose(const Choice& outer, const Choice& inner);

}  // namespace sluice::geometry
