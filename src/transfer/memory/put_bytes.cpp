#include "transfer/memory/put_bytes.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "transfer/memory/packed_copy.h"

namespace sluice::transfer {

Fragment::Fragment(ByteView contents, std::shared_ptr<const void> holder)
    : bytes(contents),
      scratch(std::move(holder)),
      sums(ChecksumBytes(contents.size()), boost::container::default_init) {
  WriteChecksums(bytes, {sums.data(), sums.size()});
}

Digest DigestOfBlocks(ByteView sums, std::uint64_t offset) {
  Digest digest;
  for (std::size_t at = 0; at < sums.size(); at += sizeof(Checksum), offset += kBlockBytes) {
    std::array<std::uint64_t, 2> placed_sum{offset};
    std::memcpy(&placed_sum[1], &sums[at], sizeof(Checksum));
    digest = Combine(digest, DigestOf(std::as_bytes(std::span(placed_sum))));
  }
  return digest;
}

PutBytes::PutBytes(std::span<const PutJob::Part> parts, GrowingScratch& pool)
    : parts_(parts), pool_(&pool) {
  ends_.reserve(parts.size());
  for (const PutJob::Part& part : parts) ends_.push_back(size() + part.pattern.bytes());
}

std::size_t PutBytes::PartAt(std::uint64_t offset) const {
  return std::ranges::upper_bound(ends_, offset) - ends_.begin();
}

ByteView PutBytes::Borrow(std::uint64_t offset, std::size_t length) const {
  const std::size_t index = PartAt(offset);
  const std::uint64_t from = offset - StartOf(index);
  const PutJob::Part& part = parts_[index];
  if (!part.Lends(from, from + length)) return {};
  return {part.base + part.pattern.OffsetOf(from), length};
}

SharedFragment PutBytes::Cut(std::uint64_t offset, std::size_t length) const {
  const ByteView borrowed = Borrow(offset, length);
  return borrowed.empty() ? Copy(offset, length) : std::make_shared<Fragment>(borrowed);
}

SharedFragment PutBytes::Copy(std::uint64_t offset, std::size_t length) const {
  Scratch scratch = pool_->Take(length);
  Gather(offset, scratch.bytes);
  return std::make_shared<Fragment>(scratch.bytes, std::move(scratch.owner));
}

void PutBytes::Gather(std::uint64_t offset, ByteSpan out) const {
  // Part by part, a block would be unpacked again for each small one in it.
  if (const PackedCopy* copy = whole_copy()) return copy->Gather(offset, out);
  std::size_t index = PartAt(offset);
  std::uint64_t from = offset - StartOf(index);
  for (std::size_t done = 0; done < out.size(); ++index, from = 0) {
    const std::size_t bytes = std::min(out.size() - done, ends_[index] - offset - done);
    parts_[index].Gather(from, out.subspan(done, bytes));
    done += bytes;
  }
}

const PackedCopy* PutBytes::whole_copy() const {
  if (parts_.empty() || parts_.front().converted) return nullptr;
  const PackedCopy* copy = parts_.front().copy.get();
  const bool all = copy != nullptr && copy == parts_.back().copy.get() && copy->size() == size();
  return all ? copy : nullptr;
}

}  // namespace sluice::transfer
