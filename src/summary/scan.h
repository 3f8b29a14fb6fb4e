// Summarizes parts of one fragment. Nodes do that, and so does a reader that has had to rebuild it.
#pragma once

#include <span>
#include <vector>

#include "packing/plain_arithmetic.h"
#include "summary/partial.h"

namespace sluice::summary {

// Safe on any values.
[[nodiscard]] bool CanScan(const Elements& elements);

class Scan {
 public:
  // It borrows both. Each part lies within the fragment, and has elements that can be scanned.
  Scan(std::span<const Part> parts, std::span<const Elements> elements);

  // The fragment's unpacked bytes from `origin` on. The calls cover all the parts, in order.
  void Take(std::int64_t origin, ByteView bytes);
  // A Partial for each part.
  void Write(ByteSpan out) const;

 private:
  struct Running {
    Partial partial;
    long double sum = 0;
    std::size_t tail_bytes = 0;
  };

  std::span<const Part> parts_;
  std::span<const Elements> elements_;
  std::vector<Running> running_;
  PlainArithmetic arithmetic_;
};

}  // namespace sluice::summary
