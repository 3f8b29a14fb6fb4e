// Memory that the process can do without for a while.
#pragma once

#include <vector>

#include "base/basics.h"

namespace sluice::io {

class Pages {
 public:
  // Returns the whole pages among `bytes` to the system. They must not be touched,
  virtual void GiveUp(ByteSpan bytes) = 0;
  // until this has succeeded.
  [[nodiscard]] virtual bool TakeBack(ByteSpan bytes) = 0;
  // Whether the system would still have enough for other needs, if so many more were taken.
  [[nodiscard]] virtual bool CanSpare(std::uint64_t bytes) const = 0;
  // Those that are with the system now, such as an earlier process may have given up.
  [[nodiscard]] virtual std::vector<ByteSpan> Holes() const = 0;

 protected:
  ~Pages() = default;
};

}  // namespace sluice::io
