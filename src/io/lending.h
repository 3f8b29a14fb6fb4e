// Puts bytes into a socket. Where it may, it lends the socket their pages instead of copying them.
// Internal to this layer.
#pragma once

#include "io/descriptor.h"
#include "io/files.h"
#include "io/send_queue.h"

namespace sluice::io {

// What memory is lent through. It opens on first use, and is empty between calls. Close it after a
// burst, or a machine's hundreds of ranks would use up their user's allowance of pipe buffers.
class Pipe {
 public:
  // Returns how many bytes the socket took. `more` says that others follow at once.
  [[nodiscard]] std::size_t Lend(const Descriptor& socket, iovec part, bool more);
  void Close() { *this = {}; }

 private:
  [[nodiscard]] bool Open();

  Descriptor inlet_;
  Descriptor outlet_;
};

// Lends the long segments that are marked as lendable, or lie in `lender`, which may be null.
// Returns how many bytes the socket took before it filled up or failed.
[[nodiscard]] std::size_t SendSome(const Descriptor& socket, Segments& segments,
                                   const MappedFile* lender, Pipe& pipe);

}  // namespace sluice::io
