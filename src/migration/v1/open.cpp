#include "migration/v1/open.h"

#include "migration/v1/convert.h"
#include "migration/v1/rules.h"

namespace sluice::migration {
namespace {

constexpr std::byte kVersion1{1};

bool IsVersion1(ByteView snapshot) { return !snapshot.empty() && snapshot[0] == kVersion1; }

Result<v1::State> Read(ByteView snapshot) {
  Result<v1::State> state = Decode<v1::State>(snapshot.subspan(1));
  if (state) v1::RebuildLookups(*state);
  return state;
}

class Version1 final : public v2::EarlierLedger {
 public:
  explicit Version1(v1::State state) : state_(std::move(state)) {}

  bool Apply(ByteView entry) override {
    v1::ApplyEntry(state_, entry);
    return state_.changes->nodes;
  }
  [[nodiscard]] Bytes Snapshot() const override {
    Bytes snapshot{kVersion1};
    codec::Writer(snapshot).Write(state_);
    return snapshot;
  }
  [[nodiscard]] v2::State Converted() const override { return Convert(state_); }

 private:
  v1::State state_;
};

}  // namespace

Result<std::unique_ptr<v2::EarlierLedger>> OpenVersion1(ByteView snapshot) {
  if (!IsVersion1(snapshot)) return v2::NoMigration(snapshot);
  Result<v1::State> state = Read(snapshot);
  if (!state) return Fail(state.error());
  return std::make_unique<Version1>(std::move(*state));
}

Bytes EncodedState(const v2::Ledger& ledger) {
  if (const Bytes snapshot = ledger.Snapshot(); IsVersion1(snapshot)) {
    return Encode(ConvertWithFreedSteps(Read(snapshot).value()));
  }
  return ledger.EncodedState();
}

}  // namespace sluice::migration
