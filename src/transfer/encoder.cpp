#include "transfer/encoder.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace sluice::transfer {
namespace {

SharedFragment CutData(const PutBytes& put, const Striping& striping, std::uint64_t fragment) {
  const std::uint32_t length = striping.Length(fragment);
  if (length == 0) return nullptr;
  return put.Cut(striping.OffsetOf(fragment), length);
}

}  // namespace

Fragment::Fragment(ByteView contents, std::shared_ptr<const void> holder)
    : bytes(contents),
      scratch(std::move(holder)),
      sums(ChecksumBytes(contents.size()), boost::container::default_init) {
  WriteChecksums(bytes, {sums.data(), sums.size()});
}

Digest Fragment::DigestAt(std::uint64_t offset) const {
  Digest digest;
  for (std::size_t at = 0; at < sums.size(); at += sizeof(Checksum), offset += kBlockBytes) {
    std::array<std::uint64_t, 2> placed_sum{offset};
    std::memcpy(&placed_sum[1], &sums[at], sizeof(Checksum));
    digest = Combine(digest, DigestOf(std::as_bytes(std::span(placed_sum))));
  }
  return digest;
}

PutBytes::PutBytes(std::span<const PutJob::Part> parts, GrowingScratch& pool)
    : parts_(parts), pool_(pool) {
  ends_.reserve(parts.size());
  for (const PutJob::Part& part : parts) ends_.push_back(size() + part.pattern.bytes());
}

SharedFragment PutBytes::Cut(std::uint64_t offset, std::size_t length) const {
  std::size_t index = std::ranges::upper_bound(ends_, offset) - ends_.begin();
  std::uint64_t from = offset - (index == 0 ? 0 : ends_[index - 1]);
  if (const PutJob::Part& part = parts_[index]; part.Lends(from, from + length)) {
    return std::make_shared<Fragment>(ByteView(part.base + part.pattern.OffsetOf(from), length));
  }
  Scratch scratch = pool_.Take(length);
  for (std::size_t done = 0; done < length; ++index, from = 0) {
    const std::size_t bytes = std::min(length - done, ends_[index] - offset - done);
    parts_[index].Gather(from, scratch.bytes.subspan(done, bytes));
    done += bytes;
  }
  return std::make_shared<Fragment>(scratch.bytes, std::move(scratch.owner));
}

StripeEncoder::StripeEncoder(const PutBytes& put, const Striping& striping, std::uint64_t stripe,
                             GrowingScratch& pool, std::shared_ptr<const EncodedPut> ready)
    : put_(put), striping_(striping), stripe_(stripe) {
  if (ready && ready->striping == striping) ready_ = std::move(ready);
  if (ready_ || striping.data == 1) return;
  for (std::uint32_t row = 0; row < striping.parity; ++row) {
    const Scratch scratch = pool.Take(striping.Length(stripe * striping.width()));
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
