// Where a host's processes leave the bytes of their puts, for a neighbour to send from there.
//
// It is a ring, of which a process takes the next bytes whatever they hold, and keeps them until
// the ring has come round. So it writes to pages that it has mapped already, and nothing is locked
// or freed. Anybody may write anywhere at any time: a reader must check its own copy.
#pragma once

#include <atomic>
#include <optional>

#include "io/loop.h"

namespace sluice::transfer {

class Hold {
 public:
  struct Berth {
    std::uint64_t start = 0;  // In all that has ever been taken.
    std::uint64_t bytes = 0;
  };

  // It meets those who give the same name and size. That is a whole number of blocks, as are all
  // of its berths.
  Hold(io::Loop& loop, std::string_view name, std::size_t bytes);

  // This process's one berth, for no more than a small part of the ring.
  [[nodiscard]] Berth Take(std::uint64_t bytes);
  // Safe on any berth. Empty if it has been taken again, as far as the memory tells.
  [[nodiscard]] ByteSpan BytesOf(Berth berth) const;

 private:
  std::unique_ptr<io::Neighbours> neighbours_;
  std::atomic<std::uint64_t>& taken_;
  ByteSpan ring_;
  Berth own_;
};

}  // namespace sluice::transfer
