#include "core/records/batches.h"

#include <algorithm>

#include <boost/endian/conversion.hpp>

namespace sluice::core {

std::uint64_t SeriesContents(ByteView series, std::uint32_t member) {
  const std::byte* digest = &series[(member - 1) * sizeof(std::uint64_t)];
  return boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(digest));
}

Bytes LowHalves(std::span<const Digest> layouts) {
  Bytes halves(layouts.size() * sizeof(std::uint64_t));
  auto* to = reinterpret_cast<unsigned char*>(halves.data());
  for (const Digest& layout : layouts)
    boost::endian::store_little_u64(std::exchange(to, to + sizeof layout.low), layout.low);
  return halves;
}

Batches::Stored Batches::StoredAt(std::uint32_t put) const {
  const auto after = std::ranges::upper_bound(sharers, put, {}, &Stored::put);
  if (after == sharers.begin()) return {put, put};
  const Stored& last = *std::prev(after);
  return last.put == put ? last : Stored{put, last.placement + (put - last.put)};
}

const Batches::Series* Batches::FindSeries(std::uint32_t put) const {
  const auto found = std::ranges::lower_bound(series, put, {}, &Series::put);
  return found != series.end() && found->put == put ? &*found : nullptr;
}

std::uint64_t Batches::NumberAt(std::uint32_t put) const {
  const auto after = std::ranges::lower_bound(series, put, {}, &Series::put);
  if (after == series.begin()) return put;
  const Series& last = *std::prev(after);
  return last.first + last.puts() + (put - last.put - 1);
}

std::uint32_t Batches::PlaceOf(std::uint64_t number) const {
  const auto after = std::ranges::upper_bound(series, number, {}, &Series::first);
  if (after == series.begin()) return number;
  const Series& last = *std::prev(after);
  const std::uint64_t end = last.first + last.puts();
  return number < end ? last.put : last.put + 1 + (number - end);
}

}  // namespace sluice::core
