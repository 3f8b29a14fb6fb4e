// Telling memory that is gone from memory that is only out of sight, as it is in a container with a
// /dev/shm of its own.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace sluice::launch {

// Where a folder lies, or would be created. Nothing is known of one whose `boot` is empty.
struct MemorySite {
  std::string boot{};
  std::uint64_t device = 0;  // The kernel gives a number anew only once its file system has ended.
  std::string root{};        // As from MountRootOf.
  std::string holder{};      // As from HolderOfArena.

  [[nodiscard]] static MemorySite Of(const std::filesystem::path& folder);
  // Whether the host has kept its power since, and `folder` now lies elsewhere. An arena that had a
  // holder has ended with that.
  [[nodiscard]] bool IsHiddenFrom(const std::filesystem::path& folder) const;
};

}  // namespace sluice::launch
