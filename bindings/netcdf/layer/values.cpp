#include "layer/values.h"

#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "base/checksum.h"

namespace sluice::netcdf {
namespace {

template <class... Numbers, class Visit>
bool VisitOneOf(DType dtype, Visit visit) {
  return ((DTypeOf<Numbers>() == dtype && visit(Numbers{})) || ...);
}

template <class Visit>
bool VisitNumber(DType dtype, Visit visit) {
  return VisitOneOf<std::int8_t, std::uint8_t, std::int16_t, std::uint16_t, std::int32_t,
                    std::uint32_t, std::int64_t, std::uint64_t, float, double>(dtype, visit);
}

template <class To, class From>
bool Fits(From number) {
  using Limits = std::numeric_limits<To>;
  if constexpr (std::is_integral_v<From> && std::is_integral_v<To>) {
    return std::in_range<To>(number);
  } else if constexpr (std::is_integral_v<To>) {
    // The greatest 64-bit integer rounds up as a double.
    const double wide = number;
    constexpr auto kMost = static_cast<double>(Limits::max());
    return wide >= static_cast<double>(Limits::min()) &&
           (sizeof(To) == 8 ? wide < kMost : wide <= kMost);
  } else if constexpr (std::is_floating_point_v<From> && sizeof(From) > sizeof(To)) {
    const From size = std::abs(number);
    return !(size > Limits::max()) || size == std::numeric_limits<From>::infinity();
  } else {
    return true;
  }
}

}  // namespace

bool Convert(Memory<const std::byte> from, Memory<std::byte> to, std::size_t count,
             ByteView misfit) {
  if (from.dtype == to.dtype) {
    std::memcpy(to.data, from.data, count * SizeOf(to.dtype));
    return true;
  }
  return VisitNumber(from.dtype, [&]<class From>(From) {
    return VisitNumber(to.dtype, [&]<class To>(To instead) {
      if (!misfit.empty()) std::memcpy(&instead, misfit.data(), sizeof instead);
      const auto* const in = reinterpret_cast<const From*>(from.data);
      auto* const out = reinterpret_cast<To*>(to.data);
      unsigned misfits = 0;
      for (std::size_t i = 0; i < count; ++i) {
        const bool fits = Fits<To>(in[i]);
        out[i] = fits ? static_cast<To>(in[i]) : instead;  // NOLINT(*-signed-char-misuse)
        misfits |= fits ? 0U : 1U;
      }
      return misfits == 0;
    });
  });
}

void FillWith(ByteView element, ByteSpan all) {
  for (std::size_t at = 0; at < all.size(); at += element.size())
    std::ranges::copy(element, &all[at]);
}

const Portion& Values::Written() {
  if (portion_) return *portion_;
  std::vector<Run> runs;
  std::vector<std::uint64_t> blocks;
  boost::to_block_range(written_, std::back_inserter(blocks));
  blocks.push_back(0);  // So that the last run ends.
  std::uint64_t first = 0;
  for (std::uint64_t place = 0, before = 0; place < blocks.size();
       before = blocks[place++] >> 63U) {
    const std::uint64_t block = blocks[place];
    for (std::uint64_t edges = block ^ (block << 1U | before); edges != 0; edges &= edges - 1) {
      const auto bit = static_cast<unsigned>(std::countr_zero(edges));
      if ((block >> bit & 1U) == 0) runs.push_back({first, 64 * place + bit - first});
      first = 64 * place + bit;
    }
  }
  return portion_.emplace(Portion::Of(runs));
}

std::uint64_t Values::Pattern() const {
  if (whole_ || !touched_) return whole_ ? 1 : 0;
  if (!memory_) return HashOf(writes_);
  std::vector<decltype(written_)::block_type> blocks(written_.num_blocks());
  boost::to_block_range(written_, blocks.begin());
  return ChecksumOf(std::as_bytes(std::span(blocks)));
}

bool Values::Write(const Variable& variable, Slab slab, Memory<const std::byte> from) {
  Allocate(variable);
  portion_.reset();
  touched_ = true;
  whole_ = whole_ || slab.elements() == variable.elements();
  if (!whole_) written_.resize(variable.elements());
  const std::size_t width = SizeOf(variable.dtype);
  const std::size_t from_width = SizeOf(from.dtype);
  bool fits = true;
  ForEachRun(variable.shape, slab, [&](std::size_t at, std::size_t done, std::size_t run) {
    fits &= Convert({from.data + done * from_width, from.dtype},
                    {&memory_[at * width], variable.dtype}, run, variable.fill);
    if (!whole_) written_.set(at, run, true);
  });
  writes_ += slab.elements();
  whole_ = whole_ || (writes_ >= variable.elements() && written_.all());
  return fits;
}

bool Values::Read(const Variable& variable, Slab slab, Memory<std::byte> to) {
  const ByteView all = All(variable);
  const std::size_t width = SizeOf(variable.dtype);
  const std::size_t to_width = SizeOf(to.dtype);
  bool fits = true;
  ForEachRun(variable.shape, slab, [&](std::size_t at, std::size_t done, std::size_t run) {
    fits &= Convert({&all[at * width], variable.dtype}, {to.data + done * to_width, to.dtype}, run);
  });
  return fits;
}

bool Values::Has(const Variable& variable, Slab slab, Memory<const std::byte> from) {
  Bytes held(slab.elements() * SizeOf(variable.dtype));
  Bytes given(held.size());
  return Read(variable, slab, {held.data(), variable.dtype}) &&
         Convert(from, {given.data(), variable.dtype}, slab.elements()) && held == given;
}

ByteView Values::All(const Variable& variable) {
  Allocate(variable);
  if (!whole_ && !std::exchange(filled_, true)) {
    const std::size_t width = variable.fill.size();
    for (std::size_t i = 0, end = variable.elements(); i < end; ++i) {
      if (!touched_ || !written_[i]) std::memcpy(&memory_[i * width], variable.fill.data(), width);
    }
  }
  return {memory_.get(), variable.bytes()};
}

void Values::Load(const Variable& variable, ByteView all) {
  Clear();
  touched_ = whole_ = !std::ranges::equal(All(variable), all);
  std::ranges::copy(all, memory_.get());
}

void Values::Mark(std::uint64_t elements, bool is_whole) {
  writes_ = elements;
  touched_ = true;
  whole_ = is_whole;
}

void Values::Clear() {
  written_.clear();
  writes_ = 0;
  portion_.reset();
  prefilled_ = touched_ = whole_ = filled_ = false;
}

void Values::Allocate(const Variable& variable) {
  // NOLINTNEXTLINE(*-avoid-c-arrays)
  if (!memory_) memory_ = std::make_unique_for_overwrite<std::byte[]>(variable.bytes());
}

}  // namespace sluice::netcdf
