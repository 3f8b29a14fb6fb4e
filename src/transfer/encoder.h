// Turns a put's parts into fragments: data and parity, each with its checksums.
#pragma once

#include <memory>
#include <vector>

#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>

#include "transfer/erasure_code.h"
#include "transfer/growing_scratch.h"
#include "transfer/transfer.h"

namespace sluice::transfer {

// Room for the checksums of a fragment of the usual size, without an allocation.
using Checksums = boost::container::small_vector<std::byte, ChecksumBytes(256 * kKiB)>;

struct Fragment {
  // Without a holder, the contents are in the caller's memory.
  explicit Fragment(ByteView contents, std::shared_ptr<const void> holder = {});
  [[nodiscard]] ByteView checksums() const { return {sums.data(), sums.size()}; }
  // Its share of the digest of a put in which it starts at `offset`, a whole number of blocks.
  [[nodiscard]] Digest DigestAt(std::uint64_t offset) const;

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
  // Copies only if the range is not one run of memory, or may change.
  [[nodiscard]] SharedFragment Cut(std::uint64_t offset, std::size_t length) const;

 private:
  std::span<const PutJob::Part> parts_;
  std::vector<std::uint64_t> ends_;
  GrowingScratch& pool_;
};

// All the fragments of a put that has one stripe.
struct EncodedPut {
  Striping striping;
  std::vector<SharedFragment> fragments;
};

// Makes one stripe's fragments, in order of column. Each data fragment goes into the parity as it
// is cut, while it is in cache.
class StripeEncoder {
 public:
  // It hands out the fragments of `ready` instead, if that has the same striping.
  StripeEncoder(const PutBytes& put, const Striping& striping, std::uint64_t stripe,
                GrowingScratch& pool, std::shared_ptr<const EncodedPut> ready = {});

  // Null for a fragment of length 0.
  [[nodiscard]] SharedFragment Next();

 private:
  struct Parity {
    Scratch scratch;
    WeightedSum sum;
  };

  const PutBytes& put_;
  Striping striping_;
  std::uint64_t stripe_;
  std::uint32_t column_ = 0;
  boost::container::static_vector<Parity, kMaxParityFragments> parity_;
  SharedFragment mirrored_;
  std::shared_ptr<const EncodedPut> ready_;
};

// Null unless that takes no more memory than one stripe's parity: one stripe, in one run.
[[nodiscard]] std::shared_ptr<const EncodedPut> EncodeWhole(const PutJob::Part& whole,
                                                            const Striping& striping,
                                                            GrowingScratch& pool);

// Any one fragment, made afresh.
[[nodiscard]] SharedFragment EncodeFragment(const PutBytes& put, const Striping& striping,
                                            std::uint64_t fragment, GrowingScratch& pool);

// A put's digest combines those of its fragments, in any order, and so does not depend on how it
// was striped, or on which thread cut what.
[[nodiscard]] constexpr Digest Combine(const Digest& a, const Digest& b) {
  return {a.low + b.low, a.high + b.high};
}

}  // namespace sluice::transfer
