// The indices that a rank owns or wants along an axis, in the order in which its memory has them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "sluice/error.h"

namespace sluice {

namespace client {
struct SortedList;
}

inline constexpr std::size_t kMaxListEntries = std::size_t{1} << 30U;

// Make one once, and use it for any arrays, steps and streams. It never changes, so threads may
// share it, and a copy costs a pointer. A default-constructed one is no list.
class SLUICE_API IndexList {
 public:
  // An entry whose elements are neither put nor written to, such as a halo cell.
  static constexpr std::int64_t kSkip = -1;

  IndexList() = default;

  // Copies `indices`, which count from 0 and come in any order. A get may repeat one; a put may
  // not. With `axes` above 1, they number the points of that many neighbouring axes in C order, as
  // `row * columns + column` does.
  [[nodiscard]] static Result<IndexList> Of(std::span<const std::int64_t> indices,
                                            std::uint32_t axes = 1);

  explicit operator bool() const { return sorted_ != nullptr; }
  // Its entries, with those that are skipped.
  [[nodiscard]] std::size_t size() const;

  // For the library's own use.
  [[nodiscard]] const client::SortedList& sorted() const { return *sorted_; }

 private:
  std::shared_ptr<const client::SortedList> sorted_;
};

}  // namespace sluice
