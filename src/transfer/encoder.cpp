#include "transfer/encoder.h"

#include <algorithm>

namespace sluice::transfer {
namespace {

SharedFragment CutData(const PutBytes& put, const Striping& striping, std::uint64_t fragment) {
  const std::uint32_t length = striping.Span(fragment);
  if (length == 0) return nullptr;
  return put.Cut(striping.OffsetOf(fragment), length);
}

}  // namespace

StripeEncoder::StripeEncoder(const PutBytes& put, const Striping& striping, std::uint64_t stripe,
                             GrowingScratch& pool, std::shared_ptr<const EncodedPut> ready)
    : put_(put), striping_(striping), stripe_(stripe) {
  if (ready && ready->striping == striping) ready_ = std::move(ready);
  if (ready_ || striping.data == 1) return;
  for (std::uint32_t row = 0; row < striping.parity; ++row) {
    const Scratch scratch = pool.Take(striping.Span(stripe * striping.width()));
    parity_.push_back({scratch, WeightedSum(scratch.bytes)});
  }
}

SharedFragment StripeEncoder::Next() {
  const std::uint32_t column = column_++;
  if (ready_) return ready_->fragments[column];
  if (mirrored_) return mirrored_;
  if (column >= striping_.data) {
    Scratch& scratch = parity_[column - striping_.data].scratch;
    return std::make_shared<Fragment>(scratch.bytes, std::move(scratch.owner));
  }
  SharedFragment data = CutData(put_, striping_, stripe_ * striping_.width() + column);
  if (!data) return nullptr;
  if (striping_.data == 1) mirrored_ = data;
  for (std::uint32_t row = 0; row < parity_.size(); ++row) {
    parity_[row].sum.Add(WeightIn(striping_.data + row, column, striping_.data), data->bytes);
  }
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

SharedFragment EncodeFragment(const PutBytes& put, const Striping& striping, std::uint64_t fragment,
                              GrowingScratch& pool) {
  const std::uint32_t column = fragment % striping.width();
  if (column < striping.data) return CutData(put, striping, fragment);
  StripeEncoder encoder(put, striping, fragment / striping.width(), pool);
  for (std::uint32_t skipped = 0; skipped < column; ++skipped) std::ignore = encoder.Next();
  return encoder.Next();
}

}  // namespace sluice::transfer
