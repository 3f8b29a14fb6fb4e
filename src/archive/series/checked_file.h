// A value in a file of its own, with a checksum. It is written in place, since a network file
// system may hide a new name from other hosts for many seconds, but not new contents.
#pragma once

#include <filesystem>

#include "base/codec.h"

namespace sluice::archive {

// The contents are on the disk when this returns. A new name lasts once its folder is synced.
[[nodiscard]] Status WriteCheckedBytes(const std::filesystem::path& path, ByteView contents);
// kDataLost if it is missing, damaged or half written.
[[nodiscard]] Result<Bytes> ReadCheckedBytes(const std::filesystem::path& path);

[[nodiscard]] Status WriteChecked(const std::filesystem::path& path, const auto& value) {
  return WriteCheckedBytes(path, Encode(value));
}

template <class T>
[[nodiscard]] Result<T> ReadChecked(const std::filesystem::path& path) {
  return ReadCheckedBytes(path).and_then([](const Bytes& bytes) { return Decode<T>(bytes); });
}

}  // namespace sluice::archive
