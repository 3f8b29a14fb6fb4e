#include "transfer/stripes/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>

namespace sluice::transfer {
namespace {

// ISA-L takes no const pointers, even for what it only reads.
unsigned char* Raw(ByteView bytes) {
  return reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));  // NOLINT
}

}  // namespace

Weight WeightIn(std::uint32_t column, std::uint32_t source, std::uint32_t data) {
  if (column < data) return column == source ? 1 : 0;
  Weight weight = 1;
  for (std::uint32_t i = 0; i < (column - data) * source; ++i) weight = gf_mul(weight, 2);
  return weight;
}

Weights WeightsToRebuild(std::uint32_t target, std::span<const std::uint32_t> sources) {
  using Matrix = std::array<Weight, std::size_t{kMaxDataFragments} * kMaxDataFragments>;
  const std::size_t data = sources.size();
  Matrix sources_from_data{};
  for (std::size_t row = 0; row < data; ++row) {
    for (std::size_t i = 0; i < data; ++i) {
      sources_from_data[row * data + i] = WeightIn(sources[row], i, data);
    }
  }
  Matrix data_from_sources{};
  Check(gf_invert_matrix(sources_from_data.data(), data_from_sources.data(),
                         static_cast<int>(data)) == 0,
        "any `data` columns determine a stripe");
  Weights weights(data, 0);
  for (std::size_t row = 0; row < data; ++row) {
    const Weight in_target = WeightIn(target, row, data);
    for (std::size_t i = 0; i < data; ++i) {
      weights[i] ^= gf_mul(in_target, data_from_sources[row * data + i]);
    }
  }
  return weights;
}

void WeightedSum::Add(Weight weight, ByteView term) {
  term = term.first(std::min(term.size(), out_.size()));
  if (std::exchange(empty_, false)) {
    const ByteView copied = weight == 1 ? term : ByteView();
    std::copy_n(copied.data(), copied.size(), out_.data());  // With pointers, this is memmove.
    std::ranges::fill(out_.subspan(copied.size()), std::byte{0});
    if (weight == 1) return;
  }
  constexpr std::size_t kTableBytes = 32;
  std::array<unsigned char, kTableBytes> table{};
  ec_init_tables(1, 1, &weight, table.data());
  unsigned char* out = Raw(out_);
  ec_encode_data_update(static_cast<int>(term.size()), 1, 1, 0, table.data(), Raw(term), &out);
}

}  // namespace sluice::transfer
