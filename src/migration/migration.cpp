#include "migration/migration.h"

#include "core/streams/portable.h"
#include "ledger3/core/ledger.h"
#include "ledger3/core/streams/portable.h"
#include "ledger3/migration/migration.h"
#include "migration/convert.h"

namespace sluice::migration {
namespace {

constexpr std::byte kSealedFormat{3};

tl::unexpected<Error> FailAs(const old::Error& error) {
  return Fail(Error{static_cast<Code>(error.code), error.message});
}

core::State ConvertWhole(const old::core::Ledger& ledger) {
  core::State state = Convert(ledger.state());
  if (state.withheld) state.withheld->ledger = ledger.Snapshot();
  return state;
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
    if (!began_earlier_) return ConvertWhole(ledger_);
    // Its own state may be behind, and to bring that up to date would end its migration.
    old::core::Ledger whole(old::migration::Open);
    Check(whole.Replace(Snapshot()).has_value(), "a ledger's own snapshot can be read");
    return ConvertWhole(whole);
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

Result<core::Stream> OpenEarlierRecord(ByteView record) {
  const old::Result<old::core::Stream> was = old::core::OpenRecord(record);
  if (!was) return FailAs(was.error());
  return core::OpenRecord(Encode(Convert(*was)));
}

}  // namespace sluice::migration
