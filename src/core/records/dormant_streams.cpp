#include "core/records/dormant_streams.h"

#include <algorithm>
#include <span>

#include "base/checksum.h"
#include "base/growth.h"

namespace sluice::core {
namespace {

std::uint8_t PageOf(const NameHash& name) { return static_cast<std::uint8_t>(name.low); }

auto PlaceIn(const std::vector<DormantStreams::Entry>& page, const NameHash& name) {
  return std::ranges::lower_bound(page, name, {}, &DormantStreams::Entry::name);
}

}  // namespace

NameHash HashOfName(std::string_view name) {
  const Digest digest = DigestOf(std::as_bytes(std::span(name)));
  return {digest.low, static_cast<std::uint32_t>(digest.high)};
}

const Bytes* DormantStreams::Find(const NameHash& hash) const {
  const auto page = pages.find(PageOf(hash));
  if (page == pages.end()) return nullptr;
  const auto entry = PlaceIn(page->second, hash);
  if (entry == page->second.end() || entry->name != hash) return nullptr;
  return &records.at(entry->record).encoded;
}

void DormantStreams::Add(const NameHash& hash, const Bytes& encoded) {
  auto key = static_cast<std::uint32_t>(ChecksumOf(encoded));
  while (records.contains(key) && records.at(key).encoded != encoded) ++key;
  Record& record = records[key];
  if (record.references++ == 0) {
    record.encoded = encoded;
    encoded_bytes += encoded.size();
  }
  std::vector<Entry>& page = pages[PageOf(hash)];
  MakeRoomFor(1, page);
  page.insert(PlaceIn(page, hash), {hash, key});
  ++streams;
}

void DormantStreams::Remove(const NameHash& hash) {
  std::vector<Entry>& page = pages.at(PageOf(hash));
  const auto entry = PlaceIn(page, hash);
  const auto record = records.find(entry->record);
  page.erase(entry);
  if (page.size() < page.capacity() / 2) page.shrink_to_fit();
  if (page.empty()) pages.erase(PageOf(hash));
  --streams;
  if (--record->second.references > 0) return;
  encoded_bytes -= record->second.encoded.size();
  records.erase(record);
}

}  // namespace sluice::core
