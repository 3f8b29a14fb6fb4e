#include "core/rules/dormant_moves.h"

#include <ranges>

#include "core/budget/dormancy.h"
#include "core/rules/imports.h"
#include "core/streams/portable.h"

namespace sluice::core {

std::vector<std::string> NamedDormant(const State& state) {
  std::vector<std::string> names;
  for (const DormantStreams::Record& record : std::views::values(state.dormant.records)) {
    std::string name = Decode<Stream>(record.encoded).value().dormancy.name;
    if (!name.empty()) names.push_back(std::move(name));
  }
  return names;
}

std::vector<DormantAlike> UnnamedDormant(const State& state, std::uint8_t page) {
  if (!state.dormant.pages.contains(page)) return {};
  std::map<std::uint32_t, std::vector<NameHash>> by_record;
  for (const auto& [name, record] : state.dormant.pages.at(page)) by_record[record].push_back(name);
  std::vector<DormantAlike> all;
  for (auto& [record, names] : by_record) {
    const Bytes& encoded = state.dormant.records.at(record).encoded;
    if (!Decode<Stream>(encoded).value().dormancy.name.empty()) continue;
    const Stream stream = Recall(state, names.front());
    all.push_back({stream.epoch(), PortableRecord(stream), std::move(names)});
  }
  return all;
}

Status Apply(State& state, const ImportDormant& import) {
  std::set<NameHash> passed;
  for (const std::string& name : std::views::keys(state.streams)) passed.insert(HashOfName(name));
  std::size_t rewound = 0;
  for (const DormantAlike& alike : import.streams) {
    const Result<Stream> record = OpenRecord(alike.record);
    if (!record) return Fail(record.error());
    std::vector<NameHash> fresh;
    for (const NameHash& name : alike.names) {
      if (!passed.insert(name).second) continue;
      const Stream here = Recall(state, name);
      if (state.dormant.Find(name) == nullptr) fresh.push_back(name);
      if (!here.origin && !here.news.learnt_from && here.epochs.attempt > 0) ++rewound;
    }
    if (fresh.empty()) continue;
    Stream stream = Recall(state, fresh.front());
    TakeRecord(state, stream, *record, {alike.source, {}, {}});
    if (record->closed()) stream.ending.Close();
    if (Status added = AddDormant(state, std::move(stream), fresh); !added) return added;
  }
  if (rewound == 0 || import.may_drop_news) return {};
  return Fail(Code::kConflict,
              "some were rewound here before the import, so their groups would not be told to "
              "discard what they have read; import them where they are new, before any rewind, or "
              "give --skip-gaps to accept that");
}

}  // namespace sluice::core
