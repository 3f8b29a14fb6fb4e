#include "archive/dormant.h"

#include <algorithm>
#include <ranges>

#include "archive/lineage.h"
#include "core/records/dormant_streams.h"
#include "core/streams/portable.h"

namespace sluice::archive {
namespace {

constexpr std::size_t kDormantBytesAtOnce = 32 * kKiB;

Index::Stream WithoutRecord(const Index::Dormant& dormant) {
  return {.cluster = dormant.cluster, .epoch = dormant.streams.epoch, .landmark = {.index = 1}};
}

std::set<core::NameHash> NamesOfOthers(const Index& index, const std::string& cluster) {
  std::set<core::NameHash> names;
  for (const auto& [name, saved] : index.streams) {
    if (saved.cluster != cluster) names.insert(core::HashOfName(name));
  }
  for (const Index::Dormant& dormant : index.dormant) {
    if (dormant.cluster != cluster)
      names.insert(dormant.streams.names.begin(), dormant.streams.names.end());
  }
  return names;
}

}  // namespace

Result<std::size_t> SaveDormant(const client::ArchiveCalls& calls, const std::string& cluster,
                                Timeout patience, Index& index) {
  const Result<wire::StreamImage> lists = calls.Read({}, patience);
  if (!lists) return Fail(lists.error());
  std::map<std::pair<core::Epoch, Bytes>, std::vector<core::NameHash>> by_record;
  for (const std::uint8_t number : lists->dormant_pages) {
    const Result<wire::StreamImage> page = calls.Read({.dormant_page = number}, patience);
    if (!page) return Fail(page.error());
    for (const core::DormantAlike& alike : page->dormant) {
      std::ranges::copy(alike.names, std::back_inserter(by_record[{alike.epoch, alike.record}]));
    }
  }
  std::erase_if(index.dormant, [&](const Index::Dormant& old) { return old.cluster == cluster; });
  const std::set<core::NameHash> claimed = NamesOfOthers(index, cluster);
  std::size_t left_out = 0;
  for (auto& [record, names] : by_record) {
    left_out +=
        std::erase_if(names, [&](const core::NameHash& name) { return claimed.contains(name); });
    if (names.empty()) continue;
    std::ranges::sort(names);
    index.dormant.push_back({cluster, {record.first, record.second, std::move(names)}});
  }
  return left_out;
}

std::optional<Index::Stream> FindDormant(const Index& index, const std::string& name) {
  const core::NameHash hash = core::HashOfName(name);
  for (const Index::Dormant& dormant : index.dormant) {
    if (!std::ranges::binary_search(dormant.streams.names, hash)) continue;
    Index::Stream saved = WithoutRecord(dormant);
    saved.record = core::OpenRecord(dormant.streams.record).value();
    return saved;
  }
  return std::nullopt;
}

std::vector<wire::ImportDormant> DormantToImport(const Index& index, const std::string& cluster) {
  std::set<core::NameHash> named;
  for (const std::string& name : std::views::keys(index.streams)) {
    named.insert(core::HashOfName(name));
  }
  std::vector<wire::ImportDormant> commands;
  std::size_t bytes = kDormantBytesAtOnce;
  for (const Index::Dormant& dormant : index.dormant) {
    core::DormantAlike* part = nullptr;
    for (const core::NameHash& name : dormant.streams.names) {
      if (dormant.cluster == cluster || named.contains(name)) continue;
      if (bytes >= kDormantBytesAtOnce) {
        commands.emplace_back();
        bytes = 0;
        part = nullptr;
      }
      if (part == nullptr) {
        part = &commands.back().streams.emplace_back(core::DormantAlike{
            dormant.streams.epoch, dormant.streams.record, {}, SourceOf(WithoutRecord(dormant))});
        bytes += part->record.size();
      }
      part->names.push_back(name);
      bytes += sizeof(name);
    }
  }
  return commands;
}

}  // namespace sluice::archive
