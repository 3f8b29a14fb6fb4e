#include "transfer/encoder.h"

#include <algorithm>

namespace sluice::transfer {
namespace {

SharedFragment CutData(const PutBytes& put, const Striping& striping, std::uint64_t fragment) {
  const std::uint32_t length = striping.Length(fragment);
  if (length == 0) return nullptr;
  const std::uint64_t before =
      fragment / striping.width() * striping.data + fragment % striping.width();
  return put.Cut(before * striping.fragment_bytes, length);
}

template <class T>
void Append(Bytes& bytes, const T& value) {
  std::ranges::copy(std::as_bytes(std::span(&value, 1)), std::back_inserter(bytes));
}

}  // namespace

Fragment::Fragment(ByteView contents, std::shared_ptr<const void> holder)
    : bytes(contents),
      scratch(std::move(holder)),
      sums(ChecksumBytes(contents.size()), boost::container::default_init) {
  WriteChecksums(bytes, {sums.data(), sums.size()});
}

PutBytes::PutBytes(std::span<const PutJob::Part> parts, ScratchPool& pool)
    : parts_(parts), pool_(pool) {
  ends_.reserve(parts.size());
  for (const PutJob::Part& part : parts) ends_.push_back(size() + part.pattern.bytes());
}

SharedFragment PutBytes::Cut(std::uint64_t offset, std::size_t length) const {
  std::size_t index = std::ranges::upper_bound(ends_, offset) - ends_.begin();
  std::uint64_t from = offset - (index == 0 ? 0 : ends_[index - 1]);
  if (const auto& [base, pattern] = parts_[index]; pattern.InOneRun(from, from + length)) {
    return std::make_shared<Fragment>(ByteView(base + pattern.OffsetOf(from), length));
  }
  Scratch scratch = pool_.Take(length);
  for (std::size_t done = 0; done < length; ++index, from = 0) {
    const std::size_t bytes = std::min(length - done, ends_[index] - offset - done);
    geometry::Gather(parts_[index].base, parts_[index].pattern, from,
                     scratch.bytes.subspan(done, bytes));
    done += bytes;
  }
  return std::make_shared<Fragment>(scratch.bytes, std::move(scratch.owner));
}

StripeEncoder::StripeEncoder(const PutBytes& put, const Striping& striping, std::uint64_t stripe,
                             ScratchPool& pool)
    : put_(put), striping_(striping), stripe_(stripe) {
  if (striping.data == 1) return;
  for (std::uint32_t row = 0; row < striping.parity; ++row) {
    const Scratch scratch = pool.Take(striping.Length(stripe * striping.width()));
    parity_.push_back({scratch, WeightedSum(scratch.bytes)});
  }
}

SharedFragment StripeEncoder::Next() {
  const std::uint32_t column = column_++;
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

SharedFragment EncodeFragment(const PutBytes& put, const Striping& striping, std::uint64_t fragment,
                              ScratchPool& pool) {
  const std::uint32_t column = fragment % striping.width();
  if (column < striping.data) return CutData(put, striping, fragment);
  StripeEncoder encoder(put, striping, fragment / striping.width(), pool);
  for (std::uint32_t skipped = 0; skipped < column; ++skipped) std::ignore = encoder.Next();
  return encoder.Next();
}

void Digester::Add(ByteView checksums) {
  constexpr std::size_t kChainBytes = 4 * kKiB;
  while (!checksums.empty()) {
    const ByteView taken =
        checksums.first(std::min(checksums.size(), kChainBytes - pending_.size()));
    pending_.insert(pending_.end(), taken.begin(), taken.end());
    checksums = checksums.subspan(taken.size());
    if (pending_.size() == kChainBytes) {
      const Digest so_far = DigestOf(pending_);
      pending_.clear();
      Append(pending_, so_far);
    }
  }
}

Digest Digester::Finish(std::uint64_t put_bytes) && {
  Append(pending_, put_bytes);
  return DigestOf(pending_);
}

}  // namespace sluice::transfer
