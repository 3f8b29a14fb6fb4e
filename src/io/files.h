// Real files: folders, and the mapping behind an arena.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "io/descriptor.h"
#include "io/directory.h"
#include "io/pages.h"

namespace sluice::io {

// A file has this in front of its name until it is whole.
inline constexpr std::string_view kDraftPrefix = ".draft-";

enum class Caching { kBuffered, kDirect };

[[nodiscard]] bool LeadsTo(const std::filesystem::path& path, const Descriptor& open);
[[nodiscard]] bool WasDeleted(const Descriptor& open);
// Whether a reboot empties its file system, which is a tmpfs, a ramfs or on a RAM disk.
[[nodiscard]] bool IsInMemory(const std::filesystem::path& path);
// Also true on an overlay, as for a container's own files. That hides whether it writes to memory,
// and whether it syncs.
[[nodiscard]] bool MayNotOutlastReboot(const std::filesystem::path& path);
// For a file that was deleted, and that no thread uses any more. Moves its bytes to a new file, a
// piece at a time, so that they never take their room twice. `file` becomes the new one as soon as
// that exists, and a later failure leaves it what has been moved. On a full file system it calls
// `on_full` and tries again, without end.
[[nodiscard]] Status MoveDeletedFile(Descriptor& file, const std::filesystem::path& path,
                                     const std::function<void()>& on_full);

// Creates the folder, for its owner only, if it is missing. Another user's is refused, then or
// later. A buffered one is followed when it moves. A direct one can be read and written only while
// `path` leads to it.
[[nodiscard]] Result<std::unique_ptr<Directory>> OpenDirectory(const std::filesystem::path& path,
                                                               Caching caching);

// A shared mapping of a file. All but its Holes is allocated, so that using it cannot fail. A new
// file is all zeros. The file is locked: a second process gets an error.
class MappedFile : public Pages {
 public:
  // An existing file of another size is an error. Of one that was never used, all past the first
  // `allocated_bytes` is left a hole. One that is no larger is paged in too.
  [[nodiscard]] static Result<std::unique_ptr<MappedFile>> Open(
      const std::filesystem::path& path, std::uint64_t bytes, std::uint64_t allocated_bytes = kGiB);
  virtual ~MappedFile() = default;
  [[nodiscard]] virtual ByteSpan bytes() const = 0;
  [[nodiscard]] virtual int descriptor() const = 0;
  // How much of its file system CanSpare keeps free. It comes before any other thread's call.
  virtual void LeaveFree(std::uint64_t bytes) = 0;
};

}  // namespace sluice::io
