// What records cost, as the release counted them when built with GCC's present library ABI.
#include <algorithm>
#include <ranges>

#include "migration/v1/rules.h"

namespace sluice::migration::v1 {
namespace {

constexpr std::uint64_t kShare = 164;
constexpr std::uint64_t kNote = 144;

std::uint64_t Cost(std::uint64_t heap, std::uint64_t encoded) { return heap + 5 * encoded; }

std::uint64_t Block(std::uint64_t bytes) {
  if (bytes >= 128 * kKiB) return bytes + 8 * kKiB;
  return bytes == 0 ? 0 : std::max<std::uint64_t>(RoundUp(bytes + 8, 16), 32);
}

std::uint64_t Vector(std::uint64_t items, std::uint64_t each) {
  return Block(items * each * (items > 4096 ? 2 : 1));
}

std::uint64_t Text(const std::string& text) {
  return text.size() > 15 ? Block(std::max<std::size_t>(text.size(), 30) + 1) : 0;
}

std::uint64_t Axes(const Dims& dims) { return dims.size() > 4 ? Block(8 * dims.size()) : 0; }
std::uint64_t Name(const std::string& name) { return Cost(Text(name), name.size() + 2); }
std::uint64_t Ranks(std::uint64_t ranks) { return Cost(112 + Block(ranks / 4 + 8), ranks + 8); }

}  // namespace

std::uint64_t CostOf(const Declaration& declaration) {
  std::uint64_t heap =
      Vector(declaration.arrays.size(), 144) + Vector(declaration.consumers.size(), 40);
  for (const ArraySpec& array : declaration.arrays) {
    heap += Text(array.name) + Vector(array.shape.size(), 8) + Vector(array.fill.size(), 1) +
            Vector(array.dims.size(), 32) + Text(array.units);
    for (const std::string& dim : array.dims) heap += Text(dim);
  }
  for (const ConsumerGroup& group : declaration.consumers) heap += Text(group.name);
  return 368 + Cost(heap, Encode(declaration).size());
}

std::uint64_t CostOf(const Layout& layout) {
  std::uint64_t heap = Vector(layout.size(), 120);
  for (const Patch& patch : layout) heap += Axes(patch.box.start) + Axes(patch.box.count);
  return 304 + Cost(heap, Encode(layout).size());
}

std::uint64_t CostOf(const Striping& put) {
  return kPutCost + 259 + Cost(4 * FragmentsOf(put), 2 * FragmentsOf(put) + put.data + put.parity);
}

std::uint64_t CostOf(const WriterLease& writer) { return 348 + Name(writer.host); }
std::uint64_t CostOf(const Predecessor& writer) { return 328 + Name(writer.lease.host); }

std::uint64_t CostOf(const Buffer& buffer) {
  std::uint64_t longest = 0;
  for (const ConsumerGroup& group : buffer.declaration().consumers) {
    longest = std::max(longest, Name(group.name));
  }
  return EmptyBufferCost(buffer.declaration()) + Name(buffer.stream) +
         buffer.shares.size() * kShare + buffer.fenced.size() * kNote +
         (buffer.pins.size() + buffer.unpinned_at.size()) * (348 + longest);
}

std::uint64_t CostOf(const Stream& stream, const std::string& name) {
  const std::size_t notes = stream.freed.intervals.size() + stream.given_up.size() +
                            stream.aborted.size() + stream.rewinds.size() + stream.lost.size() +
                            stream.missed.size() + stream.reopeners.size();
  std::uint64_t bytes =
      1616 + 3 * Name(name) + notes * kNote +
      (stream.retired.size() + stream.giving_up.size()) * (kNote + Cost(319, 255)) +
      stream.last_seals.size() * kSealMarkCost;
  for (const std::string& group : stream.groups) {
    bytes += (stream.loss ? 2 : 1) * (kNote + Name(group));
  }
  for (const RankSet& told : std::views::values(stream.giving_up)) {
    bytes += Ranks(told.members.size());
  }
  return bytes;
}

std::uint64_t EmptyBufferCost(const Declaration& declaration) {
  std::uint64_t bytes = 2160 + Ranks(declaration.participants);
  for (const ConsumerGroup& group : declaration.consumers) bytes += Ranks(group.ranks);
  return bytes;
}

std::uint64_t TiledCost(const Layout& layout, const Tiling& tiling) {
  return 291 + layout.size() * (24 + 36 * tiling.lookups->axes);
}

std::uint64_t FillingCost(const State& state, const Buffer& buffer) {
  const std::uint64_t puts = buffer.declaration().participants;
  const StripePolicy& policy = state.policy;
  const std::uint64_t bytes = std::max<std::uint64_t>(buffer.expected_bytes / puts, 1);
  Striping even{.bytes = bytes, .parity = policy.parity};
  even.data = std::clamp<std::uint64_t>(bytes / policy.min_fragment_bytes, 1, policy.data);
  const std::uint64_t stripes =
      DivideUp(bytes, std::uint64_t{policy.max_fragment_bytes} * even.data);
  even.fragment_bytes = RoundUp(DivideUp(bytes, stripes * even.data), 4096);
  return puts * CostOf(even) + state.nodes.size() * kShare;
}

std::uint64_t LeastCost(const Declaration& declaration) {
  return CostOf(declaration) + EmptyBufferCost(declaration) +
         std::uint64_t{declaration.participants} * 1756;
}

}  // namespace sluice::migration::v1
