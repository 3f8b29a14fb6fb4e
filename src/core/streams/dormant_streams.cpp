#include "core/streams/dormant_streams.h"

#include <algorithm>
#include <span>

#include "base/checksum.h"

namespace sluice::core {
namespace {

std::uint64_t HashOfName(std::string_view name) {
  return DigestOf(std::as_bytes(std::span(name))).low;
}

auto Search(const std::deque<DormantStreams::Entry>& entries, std::string_view name) {
  return std::ranges::find(entries, HashOfName(name), &DormantStreams::Entry::name);
}

}  // namespace

const Bytes* DormantStreams::Find(std::string_view name) const {
  const auto entry = Search(entries, name);
  return entry != entries.end() ? &records[entry->record].encoded : nullptr;
}

void DormantStreams::Add(std::string_view name, const Bytes& encoded) {
  auto record = std::ranges::find(records, encoded, &Record::encoded);
  if (record == records.end()) {
    record = std::ranges::find(records, 0U, &Record::references);
    if (record == records.end()) record = records.emplace(record);
    encoded_bytes += encoded.size();
    record->encoded = encoded;
  }
  ++record->references;
  entries.push_back({HashOfName(name), static_cast<std::uint32_t>(record - records.begin())});
}

void DormantStreams::Remove(std::string_view name) {
  if (const auto entry = Search(entries, name); entry != entries.end()) Erase(entry);
}

void DormantStreams::Erase(const std::deque<Entry>::const_iterator& entry) {
  Record& record = records[entry->record];
  entries.erase(entry);
  if (--record.references > 0) return;
  encoded_bytes -= record.encoded.size();
  record = {};
  while (!records.empty() && records.back().references == 0) records.pop_back();
}

}  // namespace sluice::core
