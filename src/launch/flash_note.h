// The small file in which a flash folder says whose spill files it has. See docs/formats.md.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>

#include "node/upkeep/flash_history.h"

namespace sluice::launch {

inline constexpr const char* kFlashNoteName = "history";

struct FlashNote {
  FoundingId founding = 0;   // The last to use the folder.
  std::uint64_t starts = 0;  // As in NodeRecord::flash_starts.
  std::vector<node::FlashHistory> histories{};

  // Without a sound note, what an earlier release has left in the folder's extended attributes.
  [[nodiscard]] static FlashNote In(const std::filesystem::path& folder);
  // Durable on return. Only the first needs room on the disk.
  [[nodiscard]] Status WriteTo(const std::filesystem::path& folder) const;
};

// Before the spill files of `from` go to `into`.
[[nodiscard]] Status BringHistories(const std::filesystem::path& from,
                                    const std::filesystem::path& into);

// The note of a running node's folder, for any thread. A disk that hangs holds up only Write.
class KeptFlashNote {
 public:
  [[nodiscard]] FlashNote Get() const;
  void Change(const std::function<void(FlashNote&)>& change);
  [[nodiscard]] bool HasChanged() const { return changed_; }  // Since it was written.
  [[nodiscard]] Status Write(const std::filesystem::path& folder);
  // Writes only what has changed, so that it seldom gets in the way of one who clears the folder.
  void WriteChanges(const std::filesystem::path& folder);

 private:
  mutable std::mutex mutex_;
  FlashNote note_;
  std::mutex writing_;
  std::atomic<bool> changed_ = false;
};

}  // namespace sluice::launch
