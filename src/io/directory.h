// The port for files. The daemon and the simulator each implement it.
#pragma once

#include <string>
#include <vector>

#include "base/basics.h"

namespace sluice::io {

// Offsets, lengths and addresses given to a direct directory are multiples of this.
inline constexpr std::size_t kDirectAlignment = 4096;

// A flat folder of files that only their owner can read. Calls block, and are thread-safe. A
// direct directory bypasses the page cache. Names are the caller's own, never a user's text.
class Directory {
 public:
  struct File {
    std::string name;
    std::uint64_t bytes = 0;
  };

  virtual ~Directory() = default;
  [[nodiscard]] virtual Result<std::vector<File>> List() = 0;
  // Creates or replaces the file, all or nothing, and syncs it and its name. A folder that was
  // deleted is created again, or with kDenied cannot be, since another user has taken its name.
  // Fails with kBackpressure if the file system or the quota is full.
  [[nodiscard]] virtual Status Write(const std::string& name, ByteView contents) = 0;
  // To a file that exists. Survives the process, but until Sync a power loss may leave any prefix,
  // or zeros. Not for direct ones.
  [[nodiscard]] virtual Status Append(const std::string& name, ByteView more) = 0;
  [[nodiscard]] virtual Status Sync(const std::string& name) = 0;
  // Both. Some file systems report a failed write only to the descriptor that made it.
  [[nodiscard]] virtual Status AppendAndSync(const std::string& name, ByteView more) {
    return Append(name, more).and_then([&] { return Sync(name); });
  }
  // Fills all of `into`, or fails: with kDataLost only if the file is proven deleted or too short.
  [[nodiscard]] virtual Status Read(const std::string& name, std::uint64_t offset,
                                    ByteSpan into) = 0;
  [[nodiscard]] virtual Status Remove(const std::string& name) = 0;
  // On the folder's file system, which others may share.
  [[nodiscard]] virtual Result<std::uint64_t> FreeBytes() = 0;
};

}  // namespace sluice::io
