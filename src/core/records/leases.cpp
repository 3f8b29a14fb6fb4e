#include "core/records/leases.h"

#include <algorithm>

#include "base/growth.h"
#include "core/records/metadata.h"

namespace sluice::core {
namespace {

using Entry = Leases::Entry;

template <class Entries>
auto PlaceOfRank(Entries& entries, Rank rank) {
  return std::ranges::lower_bound(entries, rank % Leases::kPageRanks, {}, &Entry::place);
}

Rank FirstOfPage(Rank rank) { return rank - rank % Leases::kPageRanks; }

// These two return what the value adds to the page's cost, or took from it.
template <class T>
std::uint64_t ReferToValue(std::vector<T>& values, const T& value, std::uint8_t& index) {
  index = std::ranges::find(values, value) - values.begin();
  return index < values.size() ? 0 : LeasedMetadata(PushBack(values, value));
}

template <class T>
std::uint64_t DropValue(std::vector<T>& values, std::uint8_t index, std::vector<Entry>& entries,
                        std::uint8_t Entry::*field) {
  if (std::ranges::find(entries, index, field) != entries.end()) return 0;
  const std::uint64_t cost = LeasedMetadata(values[index]);
  values.erase(values.begin() + index);
  values.shrink_to_fit();
  for (Entry& entry : entries) entry.*field -= entry.*field > index ? 1 : 0;
  return cost;
}

}  // namespace

std::pair<const Leases::Page*, const Entry*> Leases::Locate(Rank rank) const {
  const auto page = pages.find(FirstOfPage(rank));
  if (page == pages.end()) return {};
  const std::vector<Entry>& entries = page->second.entries;
  const std::size_t place = rank % kPageRanks;
  // Most pages are full, and every commit comes here.
  if (place < entries.size() && entries[place].place == place) {
    return {&page->second, &entries[place]};
  }
  const auto entry = PlaceOfRank(entries, rank);
  if (entry == entries.end() || entry->place != place) return {};
  return {&page->second, &*entry};
}

std::optional<WriterLease> Leases::Find(Rank rank) const {
  const auto [page, entry] = Locate(rank);
  return entry != nullptr ? std::optional(page->LeaseOf(*entry)) : std::nullopt;
}

std::size_t Leases::CountBelow(Rank end) const {
  std::size_t count = 0;
  for (auto page = pages.begin(); page != pages.lower_bound(end); ++page) {
    const std::vector<Entry>& entries = page->second.entries;
    count += page->first == FirstOfPage(end) ? PlaceOfRank(entries, end) - entries.begin()
                                             : std::ssize(entries);
  }
  return count;
}

std::map<Rank, WriterLease> Leases::All() const {
  std::map<Rank, WriterLease> all;
  for (const auto& [first, page] : pages) {
    for (const Entry& entry : page.entries) all[first + entry.place] = page.LeaseOf(entry);
  }
  return all;
}

void Leases::Set(Rank rank, const WriterLease& lease) {
  Erase(rank);
  const auto [found, added] = pages.try_emplace(FirstOfPage(rank));
  Page& page = found->second;
  Entry entry{lease.token, lease.opened_at, static_cast<std::uint8_t>(rank % kPageRanks)};
  entry.state = lease.state;
  entry.tenure = lease.tenure;
  entry.process = lease.process;
  entry.replaced = lease.replaced;
  metadata_bytes += (added ? kLeasePageMetadata : 0) + LeasedMetadata(entry) +
                    ReferToValue(page.sessions, lease.session, entry.session) +
                    ReferToValue(page.hosts, lease.host, entry.host) +
                    ReferToValue(page.runs, lease.run, entry.run);
  MakeRoomFor(1, page.entries);
  page.entries.insert(PlaceOfRank(page.entries, rank), entry);
  ++leases;
}

void Leases::Erase(Rank rank) {
  const auto found = pages.find(FirstOfPage(rank));
  if (found == pages.end()) return;
  auto& [entries, sessions, hosts, runs] = found->second;
  const auto place = PlaceOfRank(entries, rank);
  if (place == entries.end() || place->place != rank % kPageRanks) return;
  const Entry entry = *place;
  entries.erase(place);
  if (entries.size() < entries.capacity() / 2) entries.shrink_to_fit();
  --leases;
  metadata_bytes -= LeasedMetadata(entry) +
                    DropValue(sessions, entry.session, entries, &Entry::session) +
                    DropValue(hosts, entry.host, entries, &Entry::host) +
                    DropValue(runs, entry.run, entries, &Entry::run);
  if (!entries.empty()) return;
  pages.erase(found);
  metadata_bytes -= kLeasePageMetadata;
}

}  // namespace sluice::core
