// Files of encoded items that are only appended to, and by one process.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/basics.h"
#include "base/codec.h"
#include "base/text.h"

namespace sluice::netcdf {

namespace fs = std::filesystem;

enum class Writing { kAppend, kReplace };

// A file that is open for appending ignores the offset. False leaves errno.
[[nodiscard]] bool WriteAt(int file, ByteView bytes, std::uint64_t offset);
// Creates the folder too. A replacement is seen whole or not at all.
[[nodiscard]] Status WriteBytes(const fs::path& path, ByteView bytes, Writing how);
// From that byte on. A missing file is empty.
[[nodiscard]] Result<Bytes> ReadBytes(const fs::path& path, std::uint64_t from = 0);
// Makes what has been written to it outlast a power cut, but not its name.
[[nodiscard]] Status SyncFile(const fs::path& path);

void AppendFrame(ByteView item, Bytes& to);
inline constexpr std::size_t kFrameHeadBytes = 16;
// Passes over whatever lies between them, such as one that a crash has cut short.
[[nodiscard]] std::vector<ByteView> FramesOf(ByteView bytes);

template <class Item>
[[nodiscard]] Status WriteItems(const fs::path& path, const std::vector<Item>& items, Writing how) {
  Bytes bytes;
  for (const Item& item : items) AppendFrame(Encode(item), bytes);
  return WriteBytes(path, bytes, how);
}

template <class Item>
[[nodiscard]] Result<std::vector<Item>> ReadItems(const fs::path& path) {
  const Result<Bytes> bytes = ReadBytes(path);
  if (!bytes) return Fail(bytes.error());
  std::vector<Item> items;
  for (const ByteView frame : FramesOf(*bytes)) {
    Result<Item> item = Decode<Item>(frame);
    if (!item) return Fail(Code::kSystem, "{} is of another release", Quoted(path.native()));
    items.push_back(std::move(*item));
  }
  return items;
}

// For an item from before T gained fields, which had only so many.
template <class T>
[[nodiscard]] Result<T> DecodeEarlier(ByteView item, std::size_t fields) {
  Bytes whole(item.begin(), item.end());
  const T defaults{};
  boost::pfr::for_each_field(defaults, [&](const auto& field, std::size_t place) {
    if (place >= fields) codec::Writer(whole).Write(field);
  });
  return Decode<T>(whole);
}

// Safe as a file's name, whatever `text` is.
[[nodiscard]] std::string FileNameFor(std::string_view text);

}  // namespace sluice::netcdf
