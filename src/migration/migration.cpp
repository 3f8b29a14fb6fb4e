#include "migration/migration.h"

#include "core/streams/portable.h"
#include "ledger4/core/ledger.h"
#include "ledger4/core/streams/portable.h"
#include "ledger4/migration/migration.h"
#include "ledger4/migration/returned_disk.h"
#include "migration/convert.h"

namespace sluice::migration {
namespace {

constexpr std::byte kSealedFormat{4};

tl::unexpected<Error> FailAs(const old::Error& error) {
  return Fail(Error{static_cast<Code>(error.code), error.message});
}

// It opens the still earlier formats as its release did, so a log may have entries of them all.
class SealedLedger final : public core::EarlierLedger {
 public:
  [[nodiscard]] old::Status Load(ByteView snapshot) {
    began_earlier_ = snapshot.empty() || snapshot[0] != kSealedFormat;
    return ledger_.Replace(snapshot);
  }

  void Apply(ByteView entry, core::State& state) override {
    const old::core::Applied applied = ledger_.ApplyEntry(entry, {});
    CopyOverviewButNodes(ledger_.state(), state);
    // It tells nothing about an entry that it has passed on to a ledger before its own.
    const bool untold = began_earlier_ && !applied.had_commands;
    if (applied.changes.nodes || applied.changes.on_disk || untold) {
      CopyNodes(ledger_.state(), state);
    }
  }

  [[nodiscard]] Bytes Snapshot() const override { return ledger_.Snapshot(); }

  [[nodiscard]] core::State Converted() const override {
    if (!began_earlier_) return Convert(ledger_.state());
    // Its own state may be behind, and to bring that up to date would end its migration.
    old::core::Ledger whole(old::migration::Open);
    Check(whole.Replace(Snapshot()).has_value(), "a ledger's own snapshot can be read");
    return Convert(whole.state());
  }

 private:
  old::core::Ledger ledger_{old::migration::Open};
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
  const old::Result<old::core::Stream> was = format == kSealedFormat
                                                 ? old::core::OpenRecord(record)
                                                 : old::migration::OpenEarlierRecord(record);
  if (!was) return FailAs(was.error());
  return core::OpenRecord(Encode(Convert(*was)));
}

std::vector<Bytes> EntriesOfReturnedDisk(ByteView kept, ByteView copy, NodeId node,
                                         std::uint64_t disk) {
  return old::migration::EntriesOfReturnedDisk(kept, copy, node, disk);
}

}  // namespace sluice::migration
