// Turns a put's parts into fragments: data and parity, each with its checksums.
#pragma once

#include <memory>
#include <vector>

#include <boost/container/static_vector.hpp>

#include "transfer/memory/packer.h"
#include "transfer/stripes/erasure_code.h"

namespace sluice::transfer {

// All the fragments of a put that has one stripe, raw.
struct EncodedPut {
  Striping striping;
  std::vector<EncodedFragment> fragments;
};

// Makes one stripe's fragments, in order of column. Each data fragment goes into the parity as it
// is cut, while it is in cache.
class StripeEncoder {
 public:
  // It hands out the fragments of `ready` instead, if that has the same striping, until one is
  // packed.
  StripeEncoder(const PutBytes& put, const Striping& striping, std::uint64_t stripe,
                GrowingScratch& pool, std::shared_ptr<const EncodedPut> ready = {});

  // `pack` is as for EncodeData, and means nothing for parity.
  [[nodiscard]] EncodedFragment Next(bool pack = false);

 private:
  struct Parity {
    Scratch scratch;
    WeightedSum sum;
  };

  void BeginParity();
  void AddToParity(std::uint32_t column, const SharedFragment& data);

  const PutBytes& put_;
  GrowingScratch& pool_;
  Striping striping_;
  std::uint64_t stripe_;
  std::uint32_t column_ = 0;
  std::size_t longest_ = 0;
  boost::container::static_vector<Parity, kMaxParityFragments> parity_;
  SharedFragment mirrored_;
  std::shared_ptr<const EncodedPut> ready_;
};

// Null unless that takes no more memory than one stripe's parity: one stripe, in one run.
[[nodiscard]] std::shared_ptr<const EncodedPut> EncodeWhole(const PutJob::Part& whole,
                                                            const Striping& striping,
                                                            GrowingScratch& pool);

// Any one fragment, made afresh as it was for this placement.
[[nodiscard]] SharedFragment EncodeFragment(const PutBytes& put, const Placement& placement,
                                            std::uint64_t fragment, GrowingScratch& pool);

}  // namespace sluice::transfer
