#include "migration/migration.h"

#include "core/steps/buffers.h"
#include "migration/v1/open.h"
#include "migration/v2/core/ledger.h"

namespace sluice::migration {
namespace {

// Version 3 has only added numbered fields to version 2's records.
core::State Reread(ByteView old) {
  Result<core::State> state = Decode<core::State>(old);
  Check(state.has_value(), "the records of version 2 decode as the present ones");
  return std::move(*state);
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
    return Reread(Encode(v2::State{static_cast<const v2::Overview&>(ledger_.state())}));
  }
  [[nodiscard]] core::State Converted() const override {
    core::State state = Reread(ledger_.EncodedState());
    core::RebuildLookups(state);
    return state;
  }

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
