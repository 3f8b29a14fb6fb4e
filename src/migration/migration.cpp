#include "migration/migration.h"

#include <algorithm>

#include "core/steps/buffers.h"
#include "core/streams/streams.h"
#include "migration/v1/open.h"
#include "migration/v2/core/ledger.h"

namespace sluice::migration {
namespace {

// Apart from a stream's groups, version 3 has only added numbered fields to version 2's records.
template <class Record>
Record Reread(ByteView old) {
  Result<Record> record = Decode<Record>(old);
  Check(record.has_value(), "the records of version 2 decode as the present ones");
  return std::move(*record);
}

using Groups = std::map<std::string, core::Group>;

// Version 2 kept a place for every rank of a group that is behind.
Groups TakeGroups(v2::Stream& stream) {
  Groups groups;
  for (const auto& [name, old] : std::exchange(stream.groups, {})) {
    core::Group& group = groups[name] = {old.ranks, old.declared_at, old.reached};
    for (Rank rank = 0; rank < old.behind.size(); ++rank) {
      if (const auto& at = old.behind[rank]) {
        group.behind.Set(rank, rank + 1, core::Behind{at->heard, at->read, at->first});
      }
    }
    if (old.newcomers) group.newcomers = {old.newcomers->group_read, old.newcomers->heard};
  }
  return groups;
}

// Version 2 did not note whether a writer has gone on since a rewind over lost steps.
void AssumeRestore(core::Stream& stream) {
  stream.awaits_restore = stream.loss && stream.loss->resumed_at;
}

Bytes ConvertDormant(ByteView record) {
  auto old = Reread<v2::Stream>(record);
  Groups groups = TakeGroups(old);
  auto stream = Reread<core::Stream>(Encode(old));
  stream.groups = std::move(groups);
  AssumeRestore(stream);
  return Encode(stream);
}

core::State Convert(Bytes encoded) {
  std::map<std::string, Groups> groups;
  {
    auto old = Reread<v2::State>(std::exchange(encoded, {}));
    for (auto& [name, stream] : old.streams) groups[name] = TakeGroups(stream);
    encoded = Encode(old);
  }
  auto state = Reread<core::State>(encoded);
  core::RebuildLookups(state);
  core::RewriteDormant(state, ConvertDormant);
  for (auto& [name, stream] : state.streams) {
    stream.groups = std::move(groups.at(name));
    AssumeRestore(stream);
    const auto owed = [](const auto& group) { return group.second.IsOwedNews(); };
    if (std::ranges::any_of(stream.groups, owed)) core::ReckonStream(state, name, stream);
  }
  return state;
}

// It opens version 1 too, as release 0.2.0 did, so a log may have entries of both.
class Version2 final : public core::EarlierLedger {
 public:
  [[nodiscard]] Status Load(ByteView snapshot) { return ledger_.Replace(snapshot); }

  bool Apply(ByteView entry) override {
    const v2::Changes changes = ledger_.ApplyEntry(entry, {}).changes;
    return changes.nodes || changes.on_disk;
  }
  [[nodiscard]] Bytes Snapshot() const override { return ledger_.Snapshot(); }
  [[nodiscard]] core::Overview ConvertedOverview() const override {
    return Reread<core::State>(
        Encode(v2::State{static_cast<const v2::Overview&>(ledger_.state())}));
  }
  [[nodiscard]] core::State Converted() const override { return Convert(EncodedState(ledger_)); }

 private:
  v2::Ledger ledger_{OpenVersion1};
};

}  // namespace

Result<std::unique_ptr<core::EarlierLedger>> Open(ByteView snapshot) {
  auto ledger = std::make_unique<Version2>();
  if (Status loaded = ledger->Load(snapshot); !loaded) return Fail(loaded.error());
  return ledger;
}

}  // namespace sluice::migration
