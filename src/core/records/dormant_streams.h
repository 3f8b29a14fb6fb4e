// Streams that finished long ago, kept in a few bytes each so that none of their steps comes twice.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>
#include <vector>

#include "protocol/import_commands.h"

namespace sluice::core {

[[nodiscard]] NameHash HashOfName(std::string_view name);

// Each is a name's hash and a record. The members of an ensemble end alike, so they share theirs.
struct DormantStreams {
  struct Entry {
    NameHash name;
    std::uint32_t record = 0;
  };
  struct Record {
    Bytes encoded;
    std::uint32_t references = 0;
  };

  // Each is sorted, and short enough to insert in. The key is one byte of the hash.
  std::map<std::uint8_t, std::vector<Entry>> pages;
  std::map<std::uint32_t, Record> records;  // By their checksum, or the next number that was free.
  std::uint64_t streams = 0;
  std::uint64_t encoded_bytes = 0;  // Of all the records.
  LogIndex added_at = 0;            // The last stream.
  LogIndex forgotten_at = 0;        // All that there were, by an operator.

  [[nodiscard]] const Bytes* Find(const NameHash& hash) const;
  [[nodiscard]] const Bytes* Find(std::string_view name) const { return Find(HashOfName(name)); }
  // The name must not be there yet.
  void Add(const NameHash& hash, const Bytes& encoded);
  // The name must be there.
  void Remove(const NameHash& hash);
};

}  // namespace sluice::core
