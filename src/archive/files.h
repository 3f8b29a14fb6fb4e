// Files that are on their disk, and have been read back from it, when the call returns.
#pragma once

#include <filesystem>

#include "base/basics.h"

namespace sluice::archive {

// Leaves a file alone that has these contents already. Another is replaced whole or not at all.
// Its name lasts once its folder is synced. Two processes may save the same contents at once.
[[nodiscard]] Status Save(const std::filesystem::path& path, ByteView contents);
[[nodiscard]] inline Status SaveText(const std::filesystem::path& path, std::string_view text) {
  return Save(path, as_bytes(std::span(text)));
}
[[nodiscard]] Status SyncFolder(const std::filesystem::path& folder);
// With those above it that are missing. The names of all these, and its own, last.
[[nodiscard]] Status CreateLastingFolder(const std::filesystem::path& folder);
// With all that is in it.
[[nodiscard]] Status Remove(const std::filesystem::path& path);

// A sign of life that other hosts can see.
void Touch(const std::filesystem::path& path);
// 0 if there is no such file.
[[nodiscard]] std::uint64_t LastTouched(const std::filesystem::path& path);

// All of the bytes, or false with the cause in errno.
[[nodiscard]] bool WriteAt(int file, ByteView bytes, std::size_t offset);
[[nodiscard]] bool ReadAt(int file, ByteSpan into, std::size_t offset);
// Where a file is written before it takes that name.
[[nodiscard]] std::filesystem::path DraftOf(const std::filesystem::path& path);

// kDataLost if it is missing.
[[nodiscard]] Result<Bytes> LoadAll(const std::filesystem::path& path);

}  // namespace sluice::archive
