// Streams that finished long ago, kept in a few bytes each so that none of their steps comes twice.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>
#include <vector>

#include "base/basics.h"

namespace sluice::core {

// Each is a name's hash and a record. The members of an ensemble end alike, so they share theirs.
// It is searched from end to end, which only the first use of a name pays for.
struct DormantStreams {
  struct Entry {
    std::uint64_t name = 0;
    std::uint32_t record = 0;
  };
  struct Record {
    Bytes encoded;
    std::uint32_t references = 0;  // With none, its place is free.
  };

  std::deque<Entry> entries;  // Oldest first.
  std::vector<Record> records;
  std::uint64_t encoded_bytes = 0;  // Of all the records.
  LogIndex added_at = 0;            // The last entry.

  [[nodiscard]] const Bytes* Find(std::string_view name) const;
  void Add(std::string_view name, const Bytes& encoded);
  void Remove(std::string_view name);
  void RemoveOldest() { Erase(entries.begin()); }

 private:
  void Erase(const std::deque<Entry>::const_iterator& entry);
};

}  // namespace sluice::core
