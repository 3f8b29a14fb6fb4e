// A put's parts as one string of bytes.
#pragma once

#include <memory>
#include <vector>

#include <boost/container/small_vector.hpp>

#include "transfer/jobs/transfer.h"
#include "transfer/memory/growing_scratch.h"

namespace sluice::transfer {

// Room for the checksums of a fragment of the usual size, without an allocation.
using Checksums = boost::container::small_vector<std::byte, ChecksumBytes(256 * kKiB)>;

// The share of a put's digest that the blocks with these checksums have, from `offset` on.
[[nodiscard]] Digest DigestOfBlocks(ByteView sums, std::uint64_t offset);

struct Fragment {
  // Without a holder, the contents are in the caller's memory.
  explicit Fragment(ByteView contents, std::shared_ptr<const void> holder = {});
  [[nodiscard]] ByteView checksums() const { return {sums.data(), sums.size()}; }
  // Its share of the digest of a put in which it starts at `offset`, a whole number of blocks.
  [[nodiscard]] Digest DigestAt(std::uint64_t offset) const {
    return DigestOfBlocks(checksums(), offset);
  }

  ByteView bytes;
  std::shared_ptr<const void> scratch;
  Checksums sums;
};
using SharedFragment = std::shared_ptr<const Fragment>;

// The parts of a put, as one string of bytes.
class PutBytes {
 public:
  // The parts must outlive this.
  PutBytes(std::span<const PutJob::Part> parts, GrowingScratch& pool);

  [[nodiscard]] std::uint64_t size() const { return ends_.empty() ? 0 : ends_.back(); }
  // Empty if the range is not one run of memory, or may change.
  [[nodiscard]] ByteView Borrow(std::uint64_t offset, std::size_t length) const;
  // Copies only what it cannot borrow.
  [[nodiscard]] SharedFragment Cut(std::uint64_t offset, std::size_t length) const;
  // Always copies, so the caller cannot change the fragment.
  [[nodiscard]] SharedFragment Copy(std::uint64_t offset, std::size_t length) const;
  // Takes nothing from the pool, so any thread may call it.
  void Gather(std::uint64_t offset, ByteSpan out) const;
  // Null unless the parts are all of one copy, from its start to its end.
  [[nodiscard]] const PackedCopy* whole_copy() const;

  [[nodiscard]] std::span<const PutJob::Part> parts() const { return parts_; }
  // The part that has the byte at `offset`.
  [[nodiscard]] std::size_t PartAt(std::uint64_t offset) const;
  [[nodiscard]] std::uint64_t StartOf(std::size_t part) const {
    return part == 0 ? 0 : ends_[part - 1];
  }
  [[nodiscard]] std::uint64_t EndOf(std::size_t part) const { return ends_[part]; }

 private:
  std::span<const PutJob::Part> parts_;
  std::vector<std::uint64_t> ends_;
  GrowingScratch* pool_;
};

// A put's digest combines those of its fragments, in any order, and so does not depend on how it
// was striped, or on which thread cut what.
[[nodiscard]] constexpr Digest Combine(const Digest& a, const Digest& b) {
  return {a.low + b.low, a.high + b.high};
}

}  // namespace sluice::transfer
