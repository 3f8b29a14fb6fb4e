#include "transfer/stripes/encoder.h"

#include <algorithm>

namespace sluice::transfer {

StripeEncoder::StripeEncoder(const PutBytes& put, const Striping& striping, std::uint64_t stripe,
                             GrowingScratch& pool, std::shared_ptr<const EncodedPut> ready)
    : put_(put), pool_(pool), striping_(striping), stripe_(stripe) {
  if (ready && ready->striping == striping) {
    ready_ = std::move(ready);
  } else {
    BeginParity();
  }
}

void StripeEncoder::BeginParity() {
  if (striping_.data == 1) return;
  for (std::uint32_t row = 0; row < striping_.parity; ++row) {
    const Scratch scratch = pool_.Take(striping_.Span(stripe_, 0));
    parity_.push_back({scratch, WeightedSum(scratch.bytes)});
  }
}

void StripeEncoder::AddToParity(std::uint32_t column, const SharedFragment& data) {
  if (striping_.data == 1) mirrored_ = data;
  longest_ = std::max(longest_, data->bytes.size());
  for (std::uint32_t row = 0; row < parity_.size(); ++row) {
    parity_[row].sum.Add(WeightIn(striping_.data + row, column, striping_.data), data->bytes);
  }
}

EncodedFragment StripeEncoder::Next(bool pack) {
  const std::uint32_t column = column_++;
  if (ready_ && (!pack || column >= striping_.data)) return ready_->fragments[column];
  if (mirrored_) return {mirrored_};
  if (column >= striping_.data) {
    Scratch& scratch = parity_[column - striping_.data].scratch;
    return {std::make_shared<Fragment>(scratch.bytes.first(longest_), std::move(scratch.owner))};
  }
  EncodedFragment data =
      EncodeData(put_, striping_, stripe_ * striping_.width() + column, pack, pool_);
  if (!data.stored) return data;
  if (ready_) {
    if (!data.packed()) return ready_->fragments[column];
    BeginParity();
    for (std::uint32_t raw = 0; raw < column; ++raw)
      AddToParity(raw, ready_->fragments[raw].stored);
    ready_.reset();
  }
  AddToParity(column, data.stored);
  return data;
}

std::shared_ptr<const EncodedPut> EncodeWhole(const PutJob::Part& whole, const Striping& striping,
                                              GrowingScratch& pool) {
  if (striping.stripes() != 1 || !whole.Lends(0, striping.bytes)) {
    return nullptr;
  }
  const PutBytes put(std::span(&whole, 1), pool);
  StripeEncoder encoder(put, striping, 0, pool);
  auto encoded = std::make_shared<EncodedPut>(striping);
  encoded->fragments.resize(striping.width());
  std::ranges::generate(encoded->fragments, [&] { return encoder.Next(); });
  return encoded;
}

SharedFragment EncodeFragment(const PutBytes& put, const Placement& placement,
                              std::uint64_t fragment, GrowingScratch& pool) {
  const Striping& striping = placement.striping;
  const std::uint32_t column = fragment % striping.width();
  if (column < striping.data) {
    return EncodeData(put, striping, fragment, placement.IsPacked(fragment), pool).stored;
  }
  StripeEncoder encoder(put, striping, fragment / striping.width(), pool);
  for (std::uint64_t before = fragment - column; before < fragment; ++before) {
    std::ignore = encoder.Next(placement.IsPacked(before));
  }
  return encoder.Next().stored;
}

}  // namespace sluice::transfer
