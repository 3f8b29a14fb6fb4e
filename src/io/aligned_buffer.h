// Memory fit for direct I/O. It is not initialised, so it costs nothing until it is used.
#pragma once

#include <memory>
#include <new>

#include "io/directory.h"

namespace sluice::io {

class AlignedBuffer {
 public:
  explicit AlignedBuffer(std::size_t bytes)
      : memory_(static_cast<std::byte*>(::operator new(bytes, kAlignment))), bytes_(bytes) {}

  [[nodiscard]] ByteSpan bytes() const { return {memory_.get(), bytes_}; }

 private:
  static constexpr std::align_val_t kAlignment{kDirectAlignment};
  struct Delete {
    void operator()(std::byte* memory) const { ::operator delete(memory, kAlignment); }
  };

  std::unique_ptr<std::byte, Delete> memory_;
  std::size_t bytes_;
};

}  // namespace sluice::io
