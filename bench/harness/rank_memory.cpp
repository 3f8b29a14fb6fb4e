#include "harness/rank_memory.h"

#include <array>

namespace sluice::bench {

Result<RankMemory> RankMemory::Allocate(const Workload& workload, std::vector<Tile> tiles,
                                        const Extents& halo) {
  constexpr std::uint64_t kAlignment = 64;
  constexpr std::uint64_t kMaxBytes = std::uint64_t{1} << 48U;
  std::vector<std::uint64_t> ends(Batches(workload));
  std::vector<std::uint64_t> offsets;
  for (auto& [array, view] : tiles) {
    const std::size_t axes = view.box.count.size();
    view.element_bytes = SizeOf(workload.arrays[array].dtype);
    view.strides.resize(axes);
    std::uint64_t bytes = view.element_bytes;
    const std::uint64_t start = ends[BatchOf(workload, array)];
    std::uint64_t offset = start;
    for (std::size_t axis = axes; axis-- > 0;) {
      const std::uint64_t padding = Along(halo, axis, axes, 0);
      view.strides[axis] = static_cast<std::int64_t>(bytes);
      offset += padding * bytes;
      bytes = Product(std::array{bytes, view.box.count[axis] + 2 * padding});
    }
    if (bytes > kMaxBytes - start) {
      return Fail(Code::kTooLarge, "its arrays take more than {}", FormatSize(kMaxBytes));
    }
    offsets.push_back(offset);
    ends[BatchOf(workload, array)] = start + RoundUp(bytes, kAlignment);
  }

  const std::uint64_t total = std::ranges::max(ends);
  Result<Mapping> mapping = MapMemory(total, MAP_PRIVATE);
  if (!mapping) return Fail(mapping.error());
  madvise(mapping->get(), total, MADV_HUGEPAGE);  // As the peers' drivers have. Only advice.
  std::fill_n(mapping->get(), total, kPoison);
  for (std::size_t i = 0; i < tiles.size(); ++i) tiles[i].view.data = mapping->get() + offsets[i];
  return RankMemory(*std::move(mapping), std::move(tiles));
}

}  // namespace sluice::bench
