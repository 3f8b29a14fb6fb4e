#include "migration/migration.h"

#include <algorithm>

#include "core/streams/portable.h"
#include "ledger6/core/ledger.h"
#include "ledger6/migration/migration.h"
#include "migration/convert.h"

namespace sluice::migration {
namespace {

constexpr std::byte kSealedFormat{6};

tl::unexpected<Error> FailAs(const old::Error& error) {
  return Fail(Error{static_cast<Code>(error.code), error.message});
}

// Without its lookups, which may take several times as much as all the rest.
old::core::State RecordsIn(ByteView snapshot) {
  old::codec::Reader head(snapshot);
  std::ignore = head.Next<std::pair<std::byte, std::pair<LogIndex, std::uint64_t>>>();
  return old::Decode<old::core::State>(head.rest()).value();
}

// It opens the still earlier formats as its release did, so a log may have entries of them all.
//
// The ledger's loan pays for one state. So while a converted one exists, this is only a snapshot.
class SealedLedger final : public core::EarlierLedger {
 public:
  [[nodiscard]] old::Status Load(ByteView snapshot) {
    began_earlier_ = snapshot.empty() || snapshot[0] != kSealedFormat;
    return ledger_.emplace(old::migration::Open).Replace(snapshot);
  }

  void Apply(ByteView entry, core::State& state) override {
    old::core::Ledger& ledger = Unpacked();
    const old::core::Applied applied = ledger.ApplyEntry(entry, {});
    CopyOverviewButNodes(ledger.state(), state);
    // It tells nothing about an entry that it has passed on to a ledger before its own.
    const bool untold = began_earlier_ && !applied.had_commands;
    if (applied.changes.nodes || applied.changes.on_disk || untold) {
      CopyNodes(ledger.state(), state);
    }
  }

  [[nodiscard]] Bytes Snapshot() const override { return ledger_ ? ledger_->Snapshot() : packed_; }

  [[nodiscard]] core::State Converted() override {
    if (ledger_) packed_ = ledger_->Snapshot();
    // Its own state may be behind, and to bring that up to date ends its migration.
    Bytes whole;
    if (packed_.at(0) != kSealedFormat) {
      if (!ledger_) Reload();
      ledger_.value().EndMigration();
      whole = ledger_.value().Snapshot();
    }
    ledger_.reset();
    return Convert(RecordsIn(whole.empty() ? packed_ : whole));
  }

 private:
  void Reload() { Check(Load(packed_).has_value(), "a ledger's own snapshot can be read"); }

  old::core::Ledger& Unpacked() {
    if (!ledger_) Reload();
    packed_ = Bytes();
    return ledger_.value();
  }

  std::optional<old::core::Ledger> ledger_;
  Bytes packed_;  // While there is no ledger.
  bool began_earlier_ = false;
};

}  // namespace

Result<std::unique_ptr<core::EarlierLedger>> Open(ByteView snapshot) {
  auto ledger = std::make_unique<SealedLedger>();
  if (const old::Status loaded = ledger->Load(snapshot); !loaded) return FailAs(loaded.error());
  return ledger;
}

Result<core::Stream> OpenRecord(std::byte format, ByteView record) {
  if (format > kSealedFormat) return core::OpenRecord(record);
  const old::Result<old::core::Stream> was = old::migration::OpenRecord(format, record);
  if (!was) return FailAs(was.error());
  return core::OpenRecord(Encode(Convert(*was)));
}

std::vector<Bytes> EntriesOfReturnedDisk(ByteView kept, ByteView copy, NodeId node,
                                         std::uint64_t disk) {
  return old::migration::EntriesOfReturnedDisk(kept, copy, node, disk);
}

}  // namespace sluice::migration
